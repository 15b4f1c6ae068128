package reprise.postgres.capture.production;

import static java.util.stream.Collectors.groupingBy;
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
import java.util.stream.Stream;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.gateway.probe.ProbeQuery;
import reprise.postgres.raw.Exposure;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.base.Passwords;
import reprise.postgres.state.describe.CustomSettings;

/** Works out a database's {@link Hazards}. It goes by names alone, and errs towards more. */
public final class HazardFinder {
  /** Words that may change a session's state wherever they stand. */
  private static final Set<String> STATEFUL =
      Tokens.words("set_config set_limit pg_settings query_to_xml temp temporary pg_temp");

  private static final Set<String> STATEFUL_COMMANDS =
      Tokens.words("set reset prepare deallocate discard close drop do");
  private static final Set<String> KNOWN_LANGUAGES =
      Tokens.words("sql plpgsql aggregate c internal");

  private static final String ANSWERING =
      "SELECT convert_from(name, 'UTF8') FROM (%s) AS names".formatted(Hazards.ANSWERING);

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
        AND has_table_privilege('public', 'pg_proc', 'SELECT')
        AND EXISTS (SELECT FROM pg_language
          WHERE lanname = 'plpgsql' AND lanpltrusted AND has_language_privilege('public', oid, 'USAGE')))::text
      """;

  private static final String REVOKED =
      """
      SELECT DISTINCT proname FROM pg_proc
      WHERE pronamespace = 'pg_catalog'::regnamespace AND proname = ANY (string_to_array(?, ','))
        AND NOT (has_function_privilege('public', oid, 'EXECUTE')
          AND has_schema_privilege('public', pronamespace, 'USAGE'))
      """;

  private static final String SERIALS =
      """
      SELECT c.relname, c.oid, a.attname, (SELECT count(*) FROM pg_attribute
          WHERE attrelid = c.oid AND attnum BETWEEN 1 AND a.attnum AND NOT attisdropped), seqrelid
      FROM (
        SELECT refobjid, refobjsubid, objid FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'i'
        UNION ALL
        SELECT adrelid, adnum, refobjid FROM pg_attrdef d JOIN pg_depend
          ON classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_class'::regclass
        WHERE pg_get_expr(adbin, adrelid) = format('nextval(%L::regclass)', refobjid::regclass)
      ) AS fills (relation, attribute, sequence)
      JOIN pg_sequence ON seqrelid = sequence JOIN pg_class c ON c.oid = relation
      JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = attribute
      WHERE c.relkind IN ('r', 'p') AND NOT c.relhasrules
      """;

  private static final String POSITIONS =
      """
      SELECT seqrelid, CASE WHEN has_sequence_privilege(seqrelid, 'SELECT, USAGE')
          THEN pg_sequence_last_value(seqrelid) END, seqincrement
      FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid WHERE relpersistence <> 't'
      """;

  private static final int FEW_NAMESAKES = 8;

  private HazardFinder() {}

  public static Hazards find(Database database, Catalog catalog, Hints hints) {
    requireRights(database);
    Map<String, Set<String>> users = users(catalog);
    boolean anyoneMayAsk = database.text(ANYONE_MAY_ASK).equals("true");

    var drawOnInsert = new HashSet<>(hints.sequences().keySet());
    drawOnInsert.retainAll(catalog.relations().stream().map(it -> it.name()).collect(toSet()));
    catalog.routines().forEach(routine -> drawOnInsert.remove(routine.name()));
    for (Catalog.Relation table : catalog.relations()) {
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
    Map<String, List<Hazards.Serial>> serials = serials(database);
    return new Hazards(
        stateful(catalog, users),
        leadingTo(users, routines(catalog, HazardFinder::namesReadingSetting)),
        quoting(catalog, users),
        new Hazards.Sequences(
            revoked(database, ProbeQuery.functions(true)).isEmpty(),
            leadingTo(users, routines(catalog, body -> Hazards.unsettles(Tokens.of(body)))),
            drawingColumns(catalog, hints, drawOnInsert),
            serials,
            namesakes(catalog, users, serials),
            positions(database)),
        Set.copyOf(database.column(ANSWERING)),
        exposing(catalog, users),
        Passwords.keptBy(database),
        ofObjects(catalog, users),
        database.column(CALLED_UNNAMED).stream().anyMatch(hints.deallocating()::contains),
        database.isPooled(),
        anyoneMayAsk ? database.number(Hazards.PLANNED) : 0,
        anyoneMayAsk ? database.number(Hazards.COMMITTING) : 0,
        CustomSettings.of(database, catalog, List.of()));
  }

  /** Probes run with each client's rights. */
  public static void requireRights(Database database) {
    List<String> revoked = revoked(database, ProbeQuery.functions(false));
    if (!revoked.isEmpty()) {
      throw Failure.refused(
          "a capture needs every user to be able to run %s: grant that to PUBLIC"
              .formatted(String.join(", ", revoked)));
    }
  }

  private static List<String> revoked(Database database, Set<String> functions) {
    return database.column(REVOKED, String.join(",", functions));
  }

  private static Map<String, List<Hazards.Serial>> serials(Database database) {
    var found = new HashMap<String, List<Hazards.Serial>>();
    for (List<String> row : database.rows(SERIALS)) {
      var column = new Hazards.Drawing(row.get(2), Integer.parseInt(row.get(3)));
      found
          .computeIfAbsent(row.get(0), _ -> new ArrayList<>())
          .add(new Hazards.Serial(Long.parseLong(row.get(1)), column, Long.parseLong(row.get(4))));
    }
    return found;
  }

  private static Map<String, Set<Long>> namesakes(
      Catalog catalog, Map<String, Set<String>> users, Map<String, List<Hazards.Serial>> serials) {
    var names = new HashMap<Long, String>();
    catalog.sequences().stream()
        .filter(it -> !it.cached())
        .forEach(it -> names.put(it.oid(), it.name()));
    var code = new HashSet<>(routines(catalog, _ -> true));
    catalog.relations().stream()
        .filter(it -> it.hasRules() || !it.kind().matches("[rp]"))
        .forEach(it -> code.add(it.name()));
    Set<String> dynamic =
        leadingTo(users, routines(catalog, body -> Tokens.of(body).has("execute")));
    var found = new HashMap<String, Set<Long>>();
    serials.forEach(
        (table, all) ->
            all.stream()
                .map(Hazards.Serial::sequence)
                .filter(names::containsKey)
                .collect(groupingBy(names::get, toSet()))
                .forEach(
                    (name, group) -> {
                      if (group.size() > FEW_NAMESAKES
                          && !code.contains(table)
                          && !dynamic.contains(table)) {
                        List<String> naming =
                            Stream.of(table, name)
                                .flatMap(it -> users.getOrDefault(it, Set.of()).stream())
                                .filter(code::contains)
                                .toList();
                        if (!leadingTo(users, naming).contains(table)) {
                          found.computeIfAbsent(table, _ -> new HashSet<>()).addAll(group);
                        }
                      }
                    }));
    return found;
  }

  private static Map<Long, Hazards.Position> positions(Database database) {
    var found = new HashMap<Long, Hazards.Position>();
    for (List<String> row : database.rows(POSITIONS)) {
      long last = row.get(1).isEmpty() ? Long.MIN_VALUE : Long.parseLong(row.get(1));
      found.put(Long.valueOf(row.get(0)), new Hazards.Position(last, Long.parseLong(row.get(2))));
    }
    return found;
  }

  private static boolean namesReadingSetting(String body) {
    return Hazards.READING_SETTINGS.matcher(Tokens.of(body).canonical()).find();
  }

  /** The server processes that hold advisory locks. This holds up every session for a moment. */
  public static Set<Integer> advisoryLockers(Database database) {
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

  private static Set<String> stateful(Catalog catalog, Map<String, Set<String>> users) {
    var sources = new ArrayList<>(STATEFUL);
    sources.addAll(routines(catalog, HazardFinder::hasStatefulCommand));
    catalog.routines().stream()
        .filter(routine -> !KNOWN_LANGUAGES.contains(routine.language()))
        .forEach(routine -> sources.add(nameOf(routine)));
    catalog.relations().stream()
        .filter(Catalog.Relation::hasRules)
        .forEach(table -> sources.add(table.name()));
    return leadingTo(users, sources);
  }

  private static Hazards.Quoting quoting(Catalog catalog, Map<String, Set<String>> users) {
    var sources = new ArrayList<>(routines(catalog, Hazards.Quoting::isIn));
    sources.add("current_query");
    Set<String> readers = leadingTo(users, sources);
    return new Hazards.Quoting(
        readers,
        catalog.relations().stream()
            .flatMap(it -> it.triggers().stream())
            .anyMatch(HazardFinder::isDeferrable),
        quotingAtCommit(catalog, users, readers));
  }

  private static Set<String> quotingAtCommit(
      Catalog catalog, Map<String, Set<String>> users, Set<String> quoting) {
    List<String> tables =
        catalog.relations().stream()
            .filter(
                table ->
                    table.triggers().stream()
                        .anyMatch(it -> quoting.contains(it.routine()) && isDeferrable(it)))
            .map(Catalog.Relation::name)
            .toList();
    if (tables.isEmpty()) {
      return Set.of();
    }
    // A routine that only reads a table fires none of its triggers.
    var readers = new HashSet<>(routines(catalog, _ -> true));
    routines(catalog, body -> Tokens.of(body).hasAny(Verb.CHANGES)).forEach(readers::remove);
    var writers = new HashMap<>(users);
    for (Catalog.Relation table : catalog.relations()) {
      writers.computeIfPresent(
          table.name(),
          (_, all) -> all.stream().filter(it -> !readers.contains(it)).collect(toSet()));
    }
    // Dynamic SQL may write to any of them.
    var firing = new ArrayList<>(routines(catalog, body -> Tokens.of(body).has("execute")));
    firing.addAll(tables);
    return leadingTo(writers, firing);
  }

  private static boolean isDeferrable(Catalog.Trigger trigger) {
    Tokens definition = Tokens.of(trigger.definition());
    return definition.has("deferrable") && !definition.has("not", "deferrable");
  }

  private static Map<String, Exposure> exposing(Catalog catalog, Map<String, Set<String>> users) {
    var found = new HashMap<String, Exposure>();
    for (Exposure kind : List.of(Exposure.IN_TEXT, Exposure.COMPUTED, Exposure.BARE)) {
      var sources = new ArrayList<>(routines(catalog, body -> Exposure.of(body) == kind));
      catalog.relations().stream()
          .filter(view -> Exposure.of(view.onAccess()) == kind)
          .forEach(view -> sources.add(view.name()));
      leadingTo(users, sources).forEach(name -> found.put(name, kind));
    }
    return found;
  }

  private static Map<String, Set<String>> ofObjects(
      Catalog catalog, Map<String, Set<String>> users) {
    var names = new HashSet<>(routines(catalog, _ -> true));
    catalog.relations().forEach(it -> names.add(it.name()));
    var found = new HashMap<>(users);
    found.keySet().retainAll(names);
    return found;
  }

  private static List<String> routines(Catalog catalog, Predicate<String> body) {
    return catalog.routines().stream()
        .filter(routine -> body.test(routine.body()))
        .map(HazardFinder::nameOf)
        .toList();
  }

  private static String nameOf(Catalog.Routine routine) {
    return routine.name().replaceFirst("^::", "");
  }

  /** For each name, the routines and tables whose code has it. */
  private static Map<String, Set<String>> users(Catalog catalog) {
    var users = new HashMap<String, Set<String>>();
    catalog.routines().forEach(it -> link(users, nameOf(it), mentioned(it.body())));
    for (Catalog.Relation table : catalog.relations()) {
      List<String> self = List.of(table.name());
      link(users, table.name(), mentioned(table.onAccess() + ";" + table.checks()));
      table.columns().forEach(column -> link(users, table.name(), mentioned(column.fill())));
      table.triggers().forEach(it -> link(users, table.name(), mentioned(it.definition())));
      table.ancestors().forEach(ancestor -> link(users, ancestor, self));
      table.foreignKeys().stream()
          .filter(Catalog.ForeignKey::acts)
          .forEach(key -> link(users, key.parent(), self));
    }
    return users;
  }

  private static Set<String> leadingTo(Map<String, Set<String>> users, List<String> sources) {
    var due = new ArrayDeque<>(sources);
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
