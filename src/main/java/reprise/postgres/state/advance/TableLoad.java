package reprise.postgres.state.advance;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.TableDigests.Digest;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.SearchPaths;

/**
 * Writes net changes to one table or partition, through a temporary table.
 *
 * <p>The table's own code may use bare names, so users' schemas are on the path. Each statement
 * therefore gives every argument's exact type, and has no cast that a user could define.
 */
@SuppressWarnings("InlineFormatString") // The statements are too long to read inline.
final class TableLoad {
  private static final String TABLE =
      """
      SELECT t.oid, t.oid::regclass, c.oid::regclass, EXISTS (SELECT FROM pg_constraint WHERE confrelid = t.oid)::int,
        (SELECT count(*) FROM pg_index WHERE indrelid = t.oid AND (indisunique OR indisexclusion))
      FROM pg_class t JOIN pg_class c ON c.oid = coalesce(pg_partition_root(t.oid), t.oid)
      WHERE t.oid = to_regclass(?) AND t.relkind = 'r'
      """;

  /** In the order of the partitioned table, each with the type under its domains. */
  private static final String COLUMNS =
      """
      WITH RECURSIVE typed AS (
        SELECT attnum, attname, attgenerated, t.oid, typbasetype
        FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
        UNION ALL
        SELECT attnum, attname, attgenerated, t.oid, t.typbasetype FROM typed JOIN pg_type t ON t.oid = typed.typbasetype)
      SELECT attname, format_type(oid, -1), coalesce((
          SELECT oprnamespace::regnamespace::text FROM pg_operator o JOIN pg_amop ON amopopr = o.oid
          WHERE oprname = '=' AND oprleft = typed.oid AND oprright = typed.oid LIMIT 1), 'pg_catalog'), attgenerated
      FROM typed WHERE typbasetype = 0 ORDER BY attnum
      """;

  /**
   * The first count makes all deletes come before any insert. The second puts the usual path back
   * once all is written, and before any value is printed.
   */
  private static final String WRITE =
      """
      WITH gone AS (%1$s),
        made AS (
          INSERT INTO %2$s AS t %3$s OVERRIDING SYSTEM VALUE
          SELECT %4$s WHERE s.leaves AND (SELECT count(*) FROM gone) >= 0 RETURNING %5$s),
        path AS MATERIALIZED (SELECT pg_catalog.set_config('search_path', 'pg_catalog', count(*) < 0) FROM made)
      SELECT * FROM
        (SELECT count(*), %6$s FROM gone WHERE (TABLE path) IS NOT NULL) AS replaced,
        (SELECT count(*), %6$s FROM made WHERE (TABLE path) IS NOT NULL) AS written
      """;

  private static final String MOVE =
      """
      WITH moved AS (
        DELETE FROM ONLY %1$s AS t WHERE EXISTS (SELECT FROM %2$s AS s WHERE s.replaces AND %3$s) RETURNING t.*)
      INSERT INTO %4$s (%5$s) SELECT %5$s FROM moved
      """;

  /** Of equal rows it finds as many as are to go. */
  private static final String BY_WHOLE_ROWS =
      """
      WHERE t.ctid IN (
        SELECT place FROM (
          SELECT o.ctid AS place, wanted, row_number() OVER (PARTITION BY sought.cells) AS n
          FROM (SELECT ctid, ROW(%2$s)::text COLLATE "C" AS cells FROM ONLY %1$s) AS o
            JOIN (SELECT ROW(%3$s)::text COLLATE "C" AS cells, count(*) AS wanted FROM %4$s WHERE replaces GROUP BY 1)
              AS sought USING (cells)) AS found
        WHERE n <= wanted)
      """;

  /**
   * {@code equality} is the schema of the operator that the type's indexes use, and {@code
   * generated} is as in {@code pg_attribute}.
   */
  private record Column(int number, String name, String type, String equality, String generated) {
    String fill(String template) {
      return template.formatted(number, Database.quote(name), type, equality);
    }
  }

  /** As row changes have it. */
  final String name;

  /** That of the digest that its rows count in. */
  final String digestName;

  /** Whether only their keys can make two rows conflict. */
  final boolean hasIndependentRows;

  private final String table;
  private final String stage;
  private final boolean referenced;
  private final boolean unique;
  private final List<Column> columns = new ArrayList<>();
  private final List<Column> digested;
  private final List<Column> stored;
  private final List<Column> plain;
  private final List<Column> key;
  private final List<String> storedNames;
  private final List<String> keyNames;

  /** Empty if the database has no such table. */
  static Optional<TableLoad> of(
      Database database, String name, RowKeys keys, Function<String, List<String>> order) {
    return database.rows(TABLE, name).stream()
        .findAny()
        .map(found -> new TableLoad(database, name, found, keys, order.apply(found.get(2))));
  }

  private TableLoad(
      Database database, String name, List<String> found, RowKeys keys, List<String> order) {
    this.name = name;
    stage = "pg_temp.reprise_rows_" + found.get(0);
    table = found.get(1);
    digestName = found.get(2);
    referenced = found.get(3).equals("1");
    unique = keys.isUnique(name);
    hasIndependentRows = unique && found.get(4).equals("1");
    for (List<String> row : database.rows(COLUMNS, digestName)) {
      columns.add(new Column(columns.size(), row.get(0), row.get(1), row.get(2), row.get(3)));
    }
    digested =
        columns.stream().sorted(Comparator.comparingInt(it -> order.indexOf(it.name))).toList();
    stored = columns.stream().filter(it -> !it.generated.equals("v")).toList();
    plain = columns.stream().filter(it -> it.generated.isEmpty()).toList();
    key = columns.stream().filter(it -> keys.of(name, Map.of()).containsKey(it.name)).toList();
    storedNames = stored.stream().map(Column::name).toList();
    keyNames = key.stream().map(Column::name).toList();
  }

  /** With no unique key the old row is always given, and is empty if it is all nulls. */
  RowEdit editOf(RowChange change) {
    Map<String, @Nullable String> before = change.before();
    Map<String, @Nullable String> after = change.after();
    boolean leaves = change.kind() != RowChange.Kind.DELETE;
    String newKey =
        leaves && !key.isEmpty() ? RowEdit.join(keyNames, after, before, RowEdit.NULL) : null;
    String oldKey =
        change.kind() == RowChange.Kind.INSERT
            ? null
            : unique && before.isEmpty()
                ? newKey
                : RowEdit.join(keyNames, before, before, RowEdit.NULL);
    return new RowEdit(
        this,
        oldKey,
        newKey,
        leaves ? RowEdit.join(storedNames, after, before, RowEdit.KEPT) : null);
  }

  /** Adds to the rows that {@link #digestOfMarked} takes: each edit's old one, and its new one. */
  void mark(Database session, List<RowEdit> edits) {
    session.execute(
        "CREATE TEMPORARY TABLE IF NOT EXISTS %s (unused text %s)"
            .formatted(stage, each(key.isEmpty() ? stored : key, ", k%1$d %3$s", "")));
    session.copyIn(
        "COPY " + stage + " FROM STDIN",
        edits.stream()
            .flatMap(
                it ->
                    key.isEmpty()
                        ? Stream.ofNullable(it.cells())
                        : Stream.concat(
                            Stream.ofNullable(it.oldKey()), Stream.ofNullable(it.newKey())))
            .distinct()
            .map(line -> (line + "\n").getBytes(StandardCharsets.UTF_8)));
  }

  Digest digestOfMarked(Database session) {
    return ContentDigests.ofColumns(
        session,
        "(SELECT * FROM ONLY %s AS t WHERE EXISTS (SELECT FROM %s AS s WHERE %s))"
            .formatted(table, stage, sameRow()),
        digested.stream().map(Column::name).toList());
  }

  /** The columns that tell its rows apart. */
  private List<Column> telling() {
    return key.isEmpty() ? plain : key;
  }

  private String sameRow() {
    return unique
        ? sameKey()
        : "ROW(%s)::text COLLATE \"C\" = ROW(%s)::text"
            .formatted(each(telling(), "t.%2$s", ", "), each(telling(), "s.k%1$d", ", "));
  }

  private String sameKey() {
    return each(key, "t.%2$s::%3$s OPERATOR(%4$s.=) s.k%1$d", " AND ");
  }

  /** Returns what that adds to the digest. The session must have triggers and foreign keys off. */
  Digest write(Database session, NetChanges changes) {
    return write(session, changes, table, plain);
  }

  /**
   * The same for a transaction that will be rolled back. The server would compute stored generated
   * columns itself, so such rows move to a temporary table that takes production's values.
   */
  Digest forecast(Database session, NetChanges changes) {
    if (plain.size() == stored.size()) {
      return write(session, changes);
    }
    String shadow = stage + "_shadow";
    List<Column> generated = stored.stream().filter(it -> !plain.contains(it)).toList();
    session.execute(
        "CREATE TEMPORARY TABLE IF NOT EXISTS %1$s (LIKE %2$s INCLUDING GENERATED); ALTER TABLE %1$s %3$s"
            .formatted(
                shadow, table, each(generated, "ALTER %2$s DROP EXPRESSION IF EXISTS", ", ")));
    return write(session, changes, shadow, stored);
  }

  private Digest write(Database session, NetChanges changes, String target, List<Column> given) {
    session.execute(
        "CREATE TEMPORARY TABLE IF NOT EXISTS %1$s (replaces bool, leaves bool, kept text %2$s%3$s); TRUNCATE %1$s"
            .formatted(stage, each(key, ", k%1$d %3$s", ""), each(stored, ", c%1$d %3$s", "")));
    Digest emptied = changes.empties ? empty(session, table) : ContentDigests.EMPTY;
    if (changes.empties && !target.equals(table)) {
      emptied = emptied.plus(empty(session, target));
    }
    SearchPaths.widen(session);
    session.copyIn("COPY " + stage + " FROM STDIN", changes.lines(key.size(), stored.size()));
    if (changes.replaced > 0 && !target.equals(table)) {
      session.execute(MOVE.formatted(table, stage, sameRow(), target, each(given, "%2$s", ", ")));
    }
    List<String> sums = session.rows(statement(changes, target, given)).getFirst();
    Digest gone = ContentDigests.parse(sums.subList(0, 2));
    if (gone.rows() != changes.replaced) {
      throw Failure.failed("the capture's row changes are of rows that " + table + " lacks");
    }
    Digest lost = gone.plus(emptied);
    return ContentDigests.parse(sums.subList(2, 4)).plus(new Digest(-lost.rows(), -lost.sum()));
  }

  /** A published table with no replica identity refuses a delete. */
  private Digest empty(Database session, String target) {
    Digest all =
        ContentDigests.ofColumns(
            session, "ONLY " + target, digested.stream().map(Column::name).toList());
    SearchPaths.widen(session);
    session.execute((referenced ? "DELETE FROM ONLY " : "TRUNCATE ONLY ") + target);
    session.execute("SET search_path = pg_catalog");
    return all;
  }

  private String statement(NetChanges changes, String target, List<Column> given) {
    String returned = each(columns, ", t.%2$s AS c%1$d", "");
    String values =
        changes.lacksValues()
            ? given.stream().map(this::newOrKept).collect(Collectors.joining(", "))
                + " FROM %s AS s LEFT JOIN gone ON place = s.ctid".formatted(stage)
            : each(given, "s.c%1$d", ", ") + " FROM %s AS s".formatted(stage);
    return WRITE.formatted(
        delete(changes, target, returned),
        target,
        given.isEmpty() ? "" : "(" + each(given, "%2$s", ", ") + ")",
        values,
        "true" + returned,
        ContentDigests.sumOf("ROW(" + each(digested, "c%1$d", ", ") + ")::text"));
  }

  private String newOrKept(Column column) {
    return "CASE pg_catalog.substr(s.kept, %d, 1)".formatted(stored.indexOf(column) + 1)
        + column.fill(" WHEN 'k'::text THEN gone.c%1$d ELSE s.c%1$d END");
  }

  private String delete(NetChanges changes, String target, String returned) {
    if (changes.replaced == 0) {
      return "SELECT t.ctid AS place%s FROM ONLY %s AS t WHERE false".formatted(returned, target);
    } else if (unique) {
      return "DELETE FROM ONLY %s AS t USING %s AS s WHERE s.replaces AND %s RETURNING s.ctid AS place%s"
          .formatted(target, stage, sameKey(), returned);
    }
    return "DELETE FROM ONLY %s AS t %s RETURNING t.ctid AS place%s"
        .formatted(
            target,
            BY_WHOLE_ROWS.formatted(
                target, each(key, "%2$s", ", "), each(key, "k%1$d", ", "), stage),
            returned);
  }

  private static String each(List<Column> some, String template, String between) {
    return some.stream().map(it -> it.fill(template)).collect(Collectors.joining(between));
  }
}
