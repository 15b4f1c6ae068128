package reprise.postgres.analysis.window;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.sql.parse.Clause;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Parser;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.TemporaryRoutine;
import reprise.postgres.sql.text.Tokens;

/**
 * The temporary routines that a capture's statements define, which an ORM may do for every row. A
 * call that {@link SessionRoutines} cannot resolve may mean any version.
 */
public final class TemporaryVersions {
  private static final int MAX_VERSIONS = 64;
  private static final Set<String> MAY_DEFINE = Tokens.words("create alter execute");

  private final Map<String, Set<Catalog.Routine>> byName = new HashMap<>();
  private final Parser parser;

  public TemporaryVersions(Parser parser) {
    this.parser = parser;
  }

  /** Whether it defines such a routine. One with definitions in it is left to the catalog. */
  public static boolean isOne(Tokens sql) {
    return TemporaryRoutine.definedBy(sql).isPresent()
        && IntStream.range(0, sql.size())
            .noneMatch(
                i -> Repeatable.isBody(sql, i) && Tokens.of(sql.string(i)).hasAny(MAY_DEFINE));
  }

  /** What a definition makes, or code that may do anything if it cannot be read. */
  public static Catalog.Routine read(String name, String definition, Parser parser) {
    return parser.statements(definition).steps().stream()
        .flatMap(
            it ->
                it.command() instanceof Command.Definition made
                    ? made.clauses().stream()
                    : Stream.empty())
        .filter(Clause.Routine.class::isInstance)
        .map(it -> WindowCatalog.routine((Clause.Routine) it))
        .findFirst()
        .orElseGet(() -> unknown(name));
  }

  /** Tells whether the statement is such a definition. */
  public boolean take(String statement) {
    if (!WindowCatalog.mayDefine(statement)) {
      return false;
    }
    Tokens sql = Tokens.of(statement);
    if (!isOne(sql)) {
      return false;
    }
    String name = TemporaryRoutine.definedBy(sql).orElseThrow().name();
    Set<Catalog.Routine> versions = byName.computeIfAbsent(name, _ -> new LinkedHashSet<>());
    versions.add(versions.size() < MAX_VERSIONS ? read(name, statement, parser) : unknown(name));
    return true;
  }

  public Map<String, List<Catalog.Routine>> byName() {
    var all = new HashMap<String, List<Catalog.Routine>>();
    byName.forEach((name, versions) -> all.put(name, List.copyOf(versions)));
    return all;
  }

  private static Catalog.Routine unknown(String name) {
    return new Catalog.Routine(name, "plpgsql", "v", false, "BEGIN EXECUTE code; END", List.of());
  }
}
