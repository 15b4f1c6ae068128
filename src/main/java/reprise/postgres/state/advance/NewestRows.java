package reprise.postgres.state.advance;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.SessionPool;
import reprise.postgres.state.scan.ScanSession;
import tools.jackson.core.type.TypeReference;

/**
 * A sample of a clone's logged tables, for each table and each of the last transactions that wrote
 * it.
 */
final class NewestRows {
  private static final int CHARACTERS = 64;

  /**
   * Once IDs have wrapped around, an old transaction's rows may show the same 32 bits. So this many
   * are taken from each end of the table, in place of one.
   */
  private static final int ROWS_AFTER_WRAPAROUND = 4;

  /** Row changes have null for a virtual column. */
  private static final String TABLES =
      """
      SELECT format('%%I.%%I', nspname, relname), (%s)::text, to_json(ARRAY(SELECT attname FROM pg_attribute
        WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'))
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind = 'r' AND relpersistence = 'p' AND relam = 2 AND c.oid >= 16384
        AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT') AND NOT row_security_active(c.oid)
      ORDER BY relpages DESC
      """
          .formatted(CloneQuarantine.LEFT_ALONE);

  private static final TypeReference<Map<String, @Nullable String>> CELLS =
      new TypeReference<>() {};

  /**
   * @param xid its writer's, which may be a subtransaction
   * @param ofUsers false in an extension's table, or a scheduler's list of jobs
   * @param cells the start of each value
   */
  record Row(String table, long xid, boolean ofUsers, Map<String, @Nullable String> cells) {
    boolean hasAll(Map<String, @Nullable String> values) {
      return cells.entrySet().stream()
          .filter(it -> values.containsKey(it.getKey()))
          .allMatch(it -> Objects.equals(it.getValue(), start(values.get(it.getKey()))));
    }
  }

  private final RowKeys keys;
  private final Map<List<Object>, List<Row>> byKey = new HashMap<>();
  private final Map<String, List<Row>> byTable = new HashMap<>();

  /** It scans each table once, for the IDs from {@code from} on. */
  NewestRows(Database clone, History history, long from) {
    keys = history.keys;
    long count = clone.number("SELECT pg_snapshot_xmax(pg_current_snapshot())") - from;
    SessionPool.of(clone)
        .map(
            clone.rows(TABLES),
            (session, table) -> scan(session, history.spelt(table.getFirst()), table, from, count))
        .stream()
        .flatMap(List::stream)
        .forEach(
            row -> {
              byKey.computeIfAbsent(key(row.table, row.cells), _ -> new ArrayList<>(1)).add(row);
              byTable.computeIfAbsent(row.table, _ -> new ArrayList<>()).add(row);
            });
  }

  /** Those that look as if this transaction had written them. */
  Stream<Row> leftBy(long xid, List<RowChange> changes) {
    return changes.stream().flatMap(this::like).filter(row -> row.xid >= xid);
  }

  /** An update leaves out the large values that it kept, unless its old row has them. */
  private Stream<Row> like(RowChange change) {
    List<Row> all = byTable.getOrDefault(change.table(), List.of());
    var values = new HashMap<String, @Nullable String>(change.before());
    values.putAll(change.after());
    if (change.kind() == RowChange.Kind.DELETE || values.isEmpty() || all.isEmpty()) {
      return Stream.empty();
    }
    boolean hasKey =
        keys.isUnique(change.table()) || values.keySet().containsAll(all.getFirst().cells.keySet());
    return (hasKey ? byKey.getOrDefault(key(change.table(), values), List.of()) : all)
        .stream().filter(row -> row.hasAll(values));
  }

  /** Those in users' tables with a higher ID. */
  Set<Row> after(long xid) {
    return byKey.values().stream()
        .flatMap(List::stream)
        .filter(row -> row.ofUsers && row.xid > xid)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private List<Object> key(String table, Map<String, @Nullable String> row) {
    var cells = new HashMap<String, @Nullable String>();
    (keys.isUnique(table) ? keys.of(table, row) : row)
        .forEach((name, value) -> cells.put(name, start(value)));
    cells.values().removeIf(Objects::isNull);
    return List.of(table, cells);
  }

  private static @Nullable String start(@Nullable String value) {
    return value == null || value.codePointCount(0, value.length()) <= CHARACTERS
        ? value
        : value.substring(0, value.offsetByCodePoints(0, CHARACTERS));
  }

  private static List<Row> scan(
      Database session, String spelt, List<String> table, long from, long count) {
    String name = table.get(0);
    List<String> columns = List.of(Json.MAPPER.readValue(table.get(2), String[].class));
    String query =
        """
        SELECT place, cells FROM (
          SELECT place, cells, row_number() OVER (PARTITION BY place ORDER BY at) AS n, count(*) OVER (PARTITION BY place) AS total
          FROM (
            SELECT (xmin::text::bigint - %1$d) & 4294967295, ctid, pg_catalog.json_object(ARRAY[%2$s]::text[], ARRAY[%3$s]::text[])
            FROM ONLY %4$s WHERE (xmin::text::bigint - %1$d) & 4294967295 < %5$d) AS newest (place, at, cells)) AS numbered
        WHERE n = 1::bigint OR least(n, total - n + 1::bigint) <= %6$d::bigint
        """
            .formatted(
                from,
                columns.stream().map(Database::literal).collect(joining(", ")),
                columns.stream().map(NewestRows::startOf).collect(joining(", ")),
                name,
                count,
                from + count < 1L << 32 ? 0 : ROWS_AFTER_WRAPAROUND);
    ScanSession scan = ScanSession.of(session);
    scan.open("ONLY " + name);
    return scan.plan(name, _ -> query, session::rows).stream()
        .map(
            row ->
                new Row(
                    spelt,
                    from + Long.parseLong(row.get(0)),
                    table.get(1).equals("true"),
                    Json.MAPPER.readValue(row.get(1), CELLS)))
        .toList();
  }

  private static String startOf(String column) {
    return "pg_catalog.left(%s, %d)".formatted(printed(column), CHARACTERS);
  }

  /** SQL for a column's value as row changes have it. */
  static String printed(String column) {
    return "CASE pg_catalog.num_nulls(%s) WHEN 0 THEN pg_catalog.concat(%<s) COLLATE \"C\" END"
        .formatted(Database.quote(column));
  }
}
