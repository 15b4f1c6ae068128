package reprise.postgres.source;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import reprise.postgres.objects.Catalog;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.postgres.server.Database;
import reprise.postgres.text.Tokens;

/** Works out a database's {@link Hazards}. It goes by names alone, and errs towards more. */
final class HazardFinder {
  /** Words that may change a session's state wherever they stand. */
  private static final Set<String> STATEFUL =
      Tokens.words("set_config set_limit pg_settings query_to_xml temp temporary pg_temp");

  private static final Set<String> STATEFUL_COMMANDS =
      Tokens.words("set reset prepare deallocate discard close drop do");
  private static final Set<String> KNOWN_LANGUAGES =
      Tokens.words("sql plpgsql aggregate c internal");

  private static final String ANSWERING =
      """
      WITH RECURSIVE answering AS (
        SELECT ev_class FROM pg_rewrite WHERE ev_type <> '1'
          AND pg_get_ruledef(oid) ~ '(\\mDO( +INSTEAD)?|;)[\\s(]*(SELECT|VALUES|WITH)\\M'
        UNION
        SELECT r.ev_class FROM answering a JOIN pg_depend ON refobjid = a.ev_class
          JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND r.oid = objid)
      SELECT relname FROM answering JOIN pg_class ON oid = ev_class
      WHERE relnamespace <> 'pg_catalog'::regnamespace
      """;

  /** The routines that a trigger, view, default, operator or any other object calls. */
  private static final String CALLED_UNNAMED =
      """
      SELECT DISTINCT proname FROM pg_depend JOIN pg_proc ON oid = refobjid
      WHERE refclassid = 'pg_proc'::regclass AND classid NOT IN (0, refclassid)
      """;

  private static final String ANYONE_MAY_ASK =
      """
      SELECT (has_table_privilege('public', 'pg_inherits', 'SELECT')
        AND has_table_privilege('public', 'pg_class', 'SELECT')
        AND has_table_privilege('public', 'pg_proc', 'SELECT'))::text
      """;

  private HazardFinder() {}

  static Hazards find(Database database, Catalog catalog, Hints hints) {
    var columns = new HashMap<String, Set<String>>();
    var drawOnInsert = new HashSet<>(hints.sequences().keySet());
    drawOnInsert.retainAll(catalog.relations().stream().map(it -> it.name()).collect(toSet()));
    catalog.routines().forEach(routine -> drawOnInsert.remove(routine.name()));
    for (Catalog.Relation table : catalog.relations()) {
      var names = new HashSet<>(table.columns().stream().map(Catalog.Column::name).toList());
      if (hints.keys().containsKey(table.name())) {
        columns.computeIfAbsent(table.name(), _ -> names).retainAll(names);
      }
      if (!table.triggers().isEmpty()
          || table.hasRules()
          || !table.onAccess().isEmpty()
          || mentioned(table.checks()).stream().anyMatch(hints.changing()::contains)) {
        drawOnInsert.remove(table.name());
        table.ancestors().forEach(drawOnInsert::remove);
      }
      table.foreignKeys().stream()
          .filter(Catalog.ForeignKey::acts)
          .forEach(key -> drawOnInsert.remove(key.parent()));
    }
    return new Hazards(
        stateful(catalog),
        columns,
        drawingColumns(catalog, hints, drawOnInsert),
        Set.copyOf(database.column(ANSWERING)),
        database.column(CALLED_UNNAMED).stream().anyMatch(hints.deallocating()::contains),
        database.text(ANYONE_MAY_ASK).equals("true") ? database.number(Hazards.PLANNED) : 0);
  }

  /** The server processes that hold advisory locks. This holds up every session for a moment. */
  static Set<Integer> advisoryLockers(Database database) {
    return database
        .column("SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND pid IS NOT NULL")
        .stream()
        .map(Integer::valueOf)
        .collect(toSet());
  }

  private static Map<String, List<Hazards.Drawing>> drawingColumns(
      Catalog catalog, Hints hints, Set<String> tables) {
    Predicate<String> mayDraw =
        name ->
            name.equals("nextval")
                || hints.sequences().containsKey(name)
                || hints.changing().contains(name);
    var found = new HashMap<String, List<Hazards.Drawing>>();
    for (Catalog.Relation table : catalog.relations()) {
      for (int i = 0; i < table.columns().size() && tables.contains(table.name()); i++) {
        Catalog.Column column = table.columns().get(i);
        if (mentioned(column.fill()).stream().anyMatch(mayDraw)) {
          found
              .computeIfAbsent(table.name(), _ -> new ArrayList<>())
              .add(new Hazards.Drawing(column.name(), i + 1));
        }
      }
    }
    return found;
  }

  private static Set<String> stateful(Catalog catalog) {
    var due = new ArrayDeque<>(STATEFUL);
    var users = new HashMap<String, Set<String>>();
    for (Catalog.Routine routine : catalog.routines()) {
      String name = routine.name().replaceFirst("^::", "");
      link(users, name, mentioned(routine.body()));
      if (!KNOWN_LANGUAGES.contains(routine.language()) || hasStatefulCommand(routine.body())) {
        due.add(name);
      }
    }
    for (Catalog.Relation table : catalog.relations()) {
      List<String> self = List.of(table.name());
      link(users, table.name(), mentioned(table.onAccess() + ";" + table.checks()));
      table.columns().forEach(column -> link(users, table.name(), mentioned(column.fill())));
      table.triggers().forEach(it -> link(users, table.name(), mentioned(it.definition())));
      table.ancestors().forEach(ancestor -> link(users, ancestor, self));
      table.foreignKeys().stream()
          .filter(Catalog.ForeignKey::acts)
          .forEach(key -> link(users, key.parent(), self));
      if (table.hasRules()) {
        due.add(table.name());
      }
    }
    var found = new HashSet<String>();
    while (!due.isEmpty()) {
      String name = due.remove();
      if (found.add(name)) {
        due.addAll(users.getOrDefault(name, Set.of()));
      }
    }
    return found;
  }

  private static void link(Map<String, Set<String>> users, String user, List<String> used) {
    used.forEach(name -> users.computeIfAbsent(name, _ -> new HashSet<>()).add(user));
  }

  private static List<String> mentioned(String code) {
    return Tokens.of(code).list().stream().map(token -> token.name()).toList();
  }

  /** Dynamic SQL may be any command. */
  private static boolean hasStatefulCommand(String body) {
    Tokens code = Tokens.of(body);
    return code.has("execute")
        || code.has("with", "hold")
        || IntStream.range(0, code.size())
            .anyMatch(
                i ->
                    code.isAny(i, STATEFUL_COMMANDS)
                        && (i == 0 || code.isAny(i - 1, Tokens.BEFORE_COMMAND)));
  }
}
