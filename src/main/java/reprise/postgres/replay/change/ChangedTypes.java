package reprise.postgres.replay.change;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.Operands;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/**
 * The changes to a test database from which a parameter can get another type.
 *
 * @param code the names of routines, types and views, and of all that use them or a changed row
 *     type
 * @param tables those with one of the columns
 * @param columns the names of those that are new, gone or of another type
 * @param retyped the tables that are new or have one that is not, so that a position can mean it
 * @param positions the columns of those, in their order
 */
public record ChangedTypes(
    Set<String> code,
    Set<String> tables,
    Set<String> columns,
    Set<String> retyped,
    Map<String, List<String>> positions) {
  private static final Set<String> IMPLY_COLUMNS = Tokens.words("natural table merge row");
  private static final Set<String> QUERIES = Tokens.words("select values with (");
  private static final Set<String> SET_OPERATIONS = Tokens.words("union intersect except");
  private static final Pattern MODIFIER = Pattern.compile("\\([-0-9,]+\\)");
  private static final Set<String> NO_ALIAS = Tokens.words("where on using set join");
  private static final String COLUMNS =
      """
      SELECT attname FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid = attrelid
      WHERE relname = ? AND attnum > 0 AND NOT attisdropped ORDER BY attrelid, attnum
      """;

  /** A run that an earlier release began has no positions. */
  public ChangedTypes {
    positions = Objects.requireNonNullElse(positions, Map.of());
  }

  /** Both hold only the kinds of definitions that inference consults. */
  static ChangedTypes between(RestoredCode restored, RestoredCode now) {
    RestoredCode before = signatures(restored);
    RestoredCode after = signatures(now);
    List<Definition> gone = before.without(after);
    var changed = new ArrayList<>(after.without(before));
    changed.addAll(gone);
    Set<String> relations =
        before.only("column").all().stream()
            .map(ChangedTypes::relationOf)
            .collect(Collectors.toSet());
    var code = new TreeSet<String>();
    var tables = new TreeSet<String>();
    var columns = new TreeSet<String>();
    var retyped = new TreeSet<String>();
    for (Definition it : changed) {
      (isColumn(it) ? tables : code).add(it.name());
      if (isColumn(it)) {
        columns.add(Tokens.of(it.id()).lastName());
        if (!relations.contains(relationOf(it))) {
          retyped.add(it.name());
        }
      }
    }
    gone.stream().filter(ChangedTypes::isColumn).forEach(it -> retyped.add(it.name()));
    // A view or an heir has columns of its own.
    RestoredCode users = after.only("(?!rule$|parent$).*");
    users.all().stream().filter(it -> it.mayUse(tables)).forEach(it -> code.add(it.name()));
    return new ChangedTypes(users.withUsers(code), tables, columns, retyped, Map.of());
  }

  ChangedTypes withPositionsIn(Database test) {
    var found = new TreeMap<String, List<String>>();
    for (String table : retyped) {
      found.put(table, test.rows(COLUMNS, table).stream().map(List::getFirst).toList());
    }
    return new ChangedTypes(code, tables, columns, retyped, found);
  }

  public boolean reach(String statement) {
    if (names(statement, code) || (names(statement, tables) && names(statement, columns))) {
      return true;
    }
    if (retyped.isEmpty()) {
      return false;
    }
    Tokens sql = Tokens.of(statement);
    return IntStream.range(0, sql.size())
        .anyMatch(i -> retyped.contains(sql.name(i)) && impliesColumns(sql, i));
  }

  /** The numbers of the parameters that stand beside no changed column, routine or type. */
  public Set<Integer> spare(String statement) {
    Map<Integer, String> operands = Operands.ofParameters(Tokens.of(statement), positions);
    operands.values().removeIf(name -> code.contains(name) || columns.contains(name));
    return operands.keySet();
  }

  private static boolean names(String statement, Set<String> any) {
    return ChangedCode.usedBy(statement, any).isPresent();
  }

  /** Whether it may use columns of the table at this index without naming them. */
  private static boolean impliesColumns(Tokens sql, int table) {
    int lead = sql.lead(table);
    int alias = table + (sql.is(table + 1, "as") ? 2 : 1);
    boolean listed = sql.is(table + 1, "(") && !sql.isAny(table + 2, QUERIES);
    return sql.hasAny(IMPLY_COLUMNS)
        || IntStream.range(0, sql.find(0, Set.of("returning")))
            .anyMatch(i -> i > 1 && sql.is(i, "*") && !sql.is(i - 1, "("))
        || (sql.is(1, "*") && sql.hasAny(SET_OPERATIONS))
        || (sql.is(lead, "into") && !listed)
        || sql.is(lead, "::")
        || sql.is(lead, "as")
        || (!sql.name(alias).isEmpty() && !sql.isAny(alias, NO_ALIAS) && sql.is(alias + 1, "("));
  }

  /** Without routines' bodies, and without columns' lengths and precisions. */
  private static RestoredCode signatures(RestoredCode definitions) {
    return new RestoredCode(
        definitions.all().stream()
            .map(it -> new Definition(it.kind(), it.id(), it.name(), signature(it)))
            .toList());
  }

  private static String signature(Definition it) {
    return switch (it.kind()) {
      case "column" -> MODIFIER.matcher(it.text()).replaceFirst("");
      case "routine" -> it.text().split("\n LANGUAGE ", 2)[0];
      default -> it.text();
    };
  }

  private static String relationOf(Definition column) {
    return column.id().substring(0, column.id().lastIndexOf('.'));
  }

  private static boolean isColumn(Definition it) {
    return it.kind().equals("column");
  }
}
