package reprise.postgres.cuts;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.postgres.rows.RowChange;
import reprise.postgres.rows.RowIndex;
import reprise.postgres.rows.RowKeys;
import reprise.postgres.server.Database;

/**
 * What some commits do to one table: the rows that they replace or delete, and the last version of
 * each that they leave. The table must have a unique key, or else get only inserts.
 */
public final class NetChanges {

  /**
   * @param origin the number of the replaced row, from 1, or 0 for a new one. It has the large
   *     values that no change gave.
   */
  record Row(int origin, Map<String, @Nullable String> cells) {}

  private final String table;
  private final RowKeys keys;
  private final List<Map<String, @Nullable String>> gone = new ArrayList<>();
  private final Map<Object, Row> left = new LinkedHashMap<>();

  public NetChanges(String table, RowKeys keys) {
    this.table = table;
    this.keys = keys;
  }

  /** Refused unless they can be made again. */
  public static List<RowChange> changesOf(long xid, RowIndex rows) {
    RowIndex.Commit commit =
        rows.find(xid)
            .orElseThrow(
                () ->
                    noCut(
                        "transaction "
                            + xid
                            + " made row changes of over 128 MiB, or in an unknown form"));
    for (RowChange change : commit.changes()) {
      String obstacle = rows.keys.obstacle(change.table(), change.kind());
      if (!obstacle.isEmpty()) {
        throw noCut(commit.describe() + " " + obstacle);
      }
    }
    return commit.changes();
  }

  public static Failure noCut(String why) {
    return Failure.refused("the capture can only be replayed whole: " + why);
  }

  public void add(RowChange change) {
    Row row = change.kind() == RowChange.Kind.INSERT ? null : left.remove(keys.before(change));
    if (row == null && change.kind() == RowChange.Kind.INSERT) {
      row = new Row(0, new HashMap<>());
    } else if (row == null) {
      gone.add(keys.before(change));
      row = new Row(gone.size(), new HashMap<>());
    }
    if (change.kind() != RowChange.Kind.DELETE) {
      row.cells.putAll(change.after());
      left.put(keys.isUnique(table) ? keys.after(change) : left.size(), row);
    }
  }

  /**
   * The session must have triggers and foreign keys off, and the database Reprise's functions for
   * rows.
   */
  public void applyTo(Database database) {
    var types = new LinkedHashMap<String, String>();
    var baseTypes = new HashMap<String, String>();
    var stored = new ArrayList<String>();
    for (List<String> column :
        database.rows(
            "SELECT attname, format_type(atttypid, atttypmod), attgenerated,"
                + " reprise.base_type(attrelid, attname::text) FROM pg_attribute"
                + " WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped",
            table)) {
      types.put(column.get(0), column.get(1));
      baseTypes.put(column.get(0), column.get(3));
      if (column.get(2).isEmpty()) {
        stored.add(column.get(0));
      }
    }
    String match =
        Objects.requireNonNull(keys.tables().get(table)).columns().stream()
            .map(it -> fill("t.%1$s::%3$s = (reprise_key->>%2$s)::%3$s", it, baseTypes))
            .reduce((one, other) -> one + " AND " + other)
            .orElse("false");
    String cell =
        "CASE WHEN jsonb_exists(reprise_row->'cells', %2$s) THEN"
            + " (reprise_row->'cells'->>%2$s)::%3$s ELSE gone.%1$s END";
    // A published table with no replica identity refuses even a delete of no rows.
    String delete =
        gone.isEmpty()
            ? "SELECT t.*, reprise_number FROM ONLY %s AS t, reprise_keys WHERE false"
                .formatted(table)
            : "DELETE FROM ONLY %s AS t USING reprise_keys WHERE %s RETURNING t.*, reprise_number"
                .formatted(table, match);
    // The count in the WHERE clause makes all the deletes come before the first insert.
    long found =
        database.number(
            """
            WITH reprise_keys (reprise_key, reprise_number) AS (
              SELECT * FROM jsonb_array_elements(?::jsonb) WITH ORDINALITY),
            gone AS (%2$s),
            made AS (
              INSERT INTO %1$s (%3$s) OVERRIDING SYSTEM VALUE SELECT %4$s
              FROM jsonb_array_elements(?::jsonb) AS r (reprise_row)
                LEFT JOIN gone ON reprise_number = (reprise_row->>'origin')::bigint
              WHERE (SELECT count(*) FROM gone) >= 0)
            SELECT count(*) FROM gone
            """
                .formatted(
                    table,
                    delete,
                    stored.stream().map(Database::quote).collect(joining(", ")),
                    stored.stream().map(it -> fill(cell, it, types)).collect(joining(", "))),
            Json.MAPPER.writeValueAsString(gone),
            Json.MAPPER.writeValueAsString(left.values()));
    if (found != gone.size()) {
      throw Failure.failed("the capture's row changes are of rows that " + table + " lacks");
    }
  }

  private static String fill(String template, String column, Map<String, String> types) {
    return template.formatted(Database.quote(column), Database.literal(column), types.get(column));
  }
}
