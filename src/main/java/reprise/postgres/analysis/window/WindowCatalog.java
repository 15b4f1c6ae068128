package reprise.postgres.analysis.window;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.sql.parse.Clause;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Parser;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.SqlShape;

/**
 * Everything that a database had at any time in a capture: what its catalogs show at both ends, and
 * what the capture's own statements defined in between. That covers temporary objects, and those
 * that were dropped or replaced again. Their order does not matter, since each only adds effects.
 */
public final class WindowCatalog {
  private static final Pattern MAY_DEFINE = Pattern.compile("(?i)\\b(create|alter)\\s");
  private static final Pattern SELECTS_INTO =
      Pattern.compile("(?is)^(?!\\s*(insert|merge)\\b).*?\\binto\\b");
  private static final Pattern ALTERS_STEPS =
      Pattern.compile("(?i)\\balter\\s+sequence\\s[^;]*\\b(cache|increment)\\b");
  private static final int MAX_VERSIONS = 64;
  private static final Map<String, Integer> TRIGGER_BITS =
      Map.of(
          "row", Catalog.Trigger.ROW,
          "before", Catalog.Trigger.BEFORE,
          "insert", Catalog.Trigger.INSERT,
          "delete", Catalog.Trigger.DELETE,
          "update", Catalog.Trigger.UPDATE,
          "truncate", Catalog.Trigger.TRUNCATE,
          "instead", Catalog.Trigger.INSTEAD);

  /** The text of each definition that it has taken in. */
  public final Set<String> learned = new HashSet<>();

  private final Catalog ends;
  private final Parser parser;

  /** The names of the tables that were there throughout. */
  private final Set<String> lasting = new HashSet<>();

  private final List<Catalog.Relation> relations = new ArrayList<>();
  private final List<Catalog.Routine> routines = new ArrayList<>();
  private final List<Catalog.Sequence> sequences = new ArrayList<>();
  private final Map<String, Integer> versions = new HashMap<>();
  private final List<Catalog.RoutineTypes> routineTypes = new ArrayList<>();
  private final DefinedTableCode tableCode = new DefinedTableCode();
  private final KeyChanges keyChanges;
  private final UnspelledFills unspelled;

  /** {@code statements} are those that it {@link #mayLearnFrom}. */
  public WindowCatalog(Catalog start, Catalog end, Set<String> statements) {
    ends = start.union(end);
    parser = ends.parser();
    unspelled = new UnspelledFills(start, end);
    Map<String, Set<Long>> before = oidsByName(start);
    keyChanges = new KeyChanges(before.keySet(), oidsByName(end).keySet());
    oidsByName(end)
        .forEach(
            (name, oids) ->
                lasting.addAll(oids.equals(before.get(name)) ? Set.of(name) : Set.of()));
    ends.routines().forEach(this::readBody);
    statements.forEach(this::readStatement);
    relations.addAll(unspelled.beside(relations));
  }

  public Catalog catalog() {
    Stream<Catalog.Routine> all = Stream.concat(ends.routines().stream(), routines.stream());
    return ends.with(
        relations, routines, sequences, tableCode.beside(ends.tableCode(), all), routineTypes);
  }

  public static boolean mayLearnFrom(String statement) {
    return mayDefine(statement) || SELECTS_INTO.matcher(statement).find();
  }

  static boolean mayDefine(String code) {
    return MAY_DEFINE.matcher(code).find();
  }

  static Catalog.Routine routine(Clause.Routine routine) {
    boolean firstRow = routine.language().equals("sql") && !routine.returnsSet();
    return new Catalog.Routine(
        routine.name(),
        routine.language(),
        routine.volatility(),
        firstRow,
        routine.body(),
        routine.parameters());
  }

  private static Map<String, Set<Long>> oidsByName(Catalog catalog) {
    return catalog.relations().stream()
        .collect(
            Collectors.groupingBy(
                Catalog.Relation::name,
                Collectors.mapping(Catalog.Relation::oid, Collectors.toSet())));
  }

  private void readStatement(String text) {
    Code code = parser.statements(text);
    read(code);
    code.steps().forEach(step -> learnTarget(step.command(), text));
    ALTERS_STEPS
        .matcher(text)
        .results()
        .map(command -> Tokens.of(command.group()))
        .forEach(
            sql ->
                ends.sequences().stream()
                    .filter(
                        it -> sql.list().stream().anyMatch(word -> word.name().equals(it.name())))
                    .forEach(it -> sequences.add(it.uncountable())));
  }

  /** Takes in the table that a SELECT INTO makes. */
  private void learnTarget(Command command, String text) {
    switch (command instanceof Command.Query query ? query.body() : null) {
      case Command.Combination both -> learnTarget(both.left(), text);
      case Command.Select select when !select.into().isEmpty() ->
          relations.addAll(keyChanges.ofQueryInto(select.into(), isTemporary(Tokens.of(text))));
      case null, default -> {}
    }
  }

  private static boolean isTemporary(Tokens sql) {
    return TemporaryObjects.areMadeBy(sql) || sql.has("pg_temp", ".");
  }

  private void readBody(Catalog.Routine routine) {
    if (routine.isReadable() && mayDefine(routine.body())) {
      read(routine.parse(parser));
    }
  }

  private void read(Code code) {
    for (Code.Step step : code.steps()) {
      switch (step.command()) {
        case Command.Block block -> read(parser.plPgSql(block.body()));
        case Command.Definition definition -> learn(definition);
        case Command.Dynamic dynamic ->
            DynamicSql.in(code, "", null).commandOf(dynamic.text()).ifPresent(this::learnKeys);
        default -> {}
      }
    }
  }

  private void learnKeys(String command) {
    for (Code.Step step : parser.statements(command).steps()) {
      learnTarget(step.command(), command);
      if (step.command() instanceof Command.Definition definition) {
        relations.addAll(keyChanges.of(definition));
        tableCode.note(definition);
      }
    }
  }

  private void learn(Command.Definition definition) {
    Tokens sql = definition.words();
    for (Clause.Routine routine : clauses(definition, Clause.Routine.class, it -> it)) {
      if (versions.merge(routine.name(), 1, Integer::sum) > MAX_VERSIONS) {
        return;
      }
      routines.add(routine(routine));
      routineTypes.add(
          new Catalog.RoutineTypes(
              routine.name(), routine.returnsSet(), routine.floats(), routine.decimals()));
      readBody(routines.getLast());
    }
    tableCode.note(definition);
    relations.addAll(keyChanges.of(definition));
    if (!learned.add(SqlShape.key(sql.text())) || definition.tables().isEmpty()) {
      return;
    }
    String table = definition.tables().getFirst();
    boolean temporary = isTemporary(sql);
    if (sql.is(0, "create", "table", "if", "not", "exists")
        && !temporary
        && lasting.contains(table)) {
      return;
    }
    unspelled.note(table, temporary, clauses(definition, Clause.Copy.class, it -> it));
    if (temporary || !definition.clauses().stream().allMatch(Clause.Copy.class::isInstance)) {
      relations.add(relation(table, temporary, definition));
    }
    for (Clause.Parent link : clauses(definition, Clause.Parent.class, it -> it)) {
      relations.add(Catalog.Relation.heir(link.child(), link.parent()));
    }
  }

  private static Catalog.Relation relation(
      String name, boolean temporary, Command.Definition definition) {
    Tokens sql = definition.words();
    List<String> query = clauses(definition, Clause.View.class, Clause.View::query);
    boolean materialized = sql.is(1, "materialized");
    var onAccess =
        new ArrayList<>(clauses(definition, Clause.Policy.class, Clause.Policy::expression));
    var checks = new ArrayList<>(clauses(definition, Clause.Check.class, Clause.Check::expression));
    (materialized ? checks : onAccess).addAll(query);
    var columns =
        new ArrayList<>(
            clauses(definition, Clause.Column.class, it -> column(it.name(), "", false)));
    columns.addAll(
        clauses(
            definition,
            Clause.Fill.class,
            it -> column(it.column(), it.expression(), it.derived())));
    return new Catalog.Relation(
        Catalog.Relation.DEFINED_IN_WINDOW,
        name,
        name,
        query.isEmpty() ? (temporary ? Catalog.Relation.TEMPORARY : "") : materialized ? "m" : "v",
        List.of(),
        columns,
        List.of(),
        List.of(),
        clauses(
            definition,
            Clause.Reference.class,
            it ->
                new Catalog.ForeignKey(
                    it.parent(), it.columns(), List.of(), it.acts(), it.setsDefault())),
        clauses(
            definition,
            Clause.Trigger.class,
            it ->
                new Catalog.Trigger(
                    it.routine(),
                    it.timing().stream().mapToInt(TRIGGER_BITS::get).sum(),
                    sql.text())),
        String.join("\n;", onAccess),
        String.join("\n;", checks),
        definition.clauses().contains(new Clause.Deferrable()),
        false);
  }

  static Catalog.Column column(String name, String fill, boolean derived) {
    return new Catalog.Column(name, 0, 0, true, fill, derived, false, false, null, false);
  }

  private static <C, T> List<T> clauses(
      Command.Definition definition, Class<C> kind, Function<C, T> convert) {
    return definition.clauses().stream()
        .filter(kind::isInstance)
        .map(kind::cast)
        .map(convert)
        .toList();
  }
}
