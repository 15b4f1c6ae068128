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
import reprise.postgres.base.SearchPaths;
import reprise.postgres.rows.RowChange;
import reprise.postgres.rows.RowIndex;
import reprise.postgres.rows.RowKeys;
import reprise.postgres.server.Database;

/**
 * What some commits do to one table: the rows that they replace or delete, and the last version of
 * each that they leave. The table must have a unique key, or else get only inserts.
 */
public final class NetChanges {
  private static final String COLUMNS =
      """
      SELECT attname, type, type::regtype::oid, reprise.equality(type::regtype), attgenerated
      FROM pg_attribute, reprise.base_type(attrelid, attname::text) AS type
      WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
      """;

  /** {@code type} is the one under its domains. */
  private record Column(
      String name, String type, boolean builtIn, String equality, boolean stored) {
    static Column of(List<String> row) {
      return new Column(
          row.get(0),
          row.get(1),
          Long.parseLong(row.get(2)) < 16384,
          row.get(3),
          row.get(4).isEmpty());
    }

    String fill(String template) {
      return template.formatted(
          Database.quote(name), Database.literal(name), type, builtIn ? "text" : type, equality);
    }
  }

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
    List<Column> columns = database.rows(COLUMNS, table).stream().map(Column::of).toList();
    List<Column> stored = columns.stream().filter(Column::stored).toList();
    List<String> names = Objects.requireNonNull(keys.tables().get(table)).columns();
    List<Column> key = columns.stream().filter(it -> names.contains(it.name)).toList();
    String match =
        key.stream()
            .map(it -> it.fill("t.%1$s::%3$s %5$s k.%1$s::%3$s"))
            .reduce((one, other) -> one + " AND " + other)
            .orElse("false");
    String cell =
        "CASE WHEN jsonb_exists(r.cells, %2$s::text) THEN given.%1$s::%3$s ELSE gone.%1$s END";
    // A published table with no replica identity refuses even a delete of no rows.
    String delete =
        gone.isEmpty()
            ? "SELECT t.*, reprise_number FROM ONLY %s AS t, reprise_keys WHERE false"
                .formatted(table)
            : "DELETE FROM ONLY %s AS t USING reprise_keys, %s WHERE %s RETURNING t.*, reprise_number"
                .formatted(table, parsed("reprise_key", "k", key), match);
    // The table's own code may use bare names. So the command gives every argument's exact type.
    database.execute(
        "SELECT set_config('search_path', concat_ws(', ', 'pg_catalog', %s), false)"
            .formatted(SearchPaths.EVERY_SCHEMA));
    // The count in the WHERE clause makes all the deletes come before the first insert.
    long found =
        database.number(
            """
            WITH reprise_keys (reprise_key, reprise_number) AS (
              SELECT * FROM jsonb_array_elements(?::jsonb) WITH ORDINALITY),
            gone AS (%2$s),
            made AS (
              INSERT INTO %1$s (%3$s) OVERRIDING SYSTEM VALUE SELECT %4$s
              FROM jsonb_to_recordset(?::jsonb) AS r (origin bigint, cells jsonb)
                LEFT JOIN gone ON reprise_number = r.origin, %5$s
              WHERE (SELECT count(*) FROM gone) >= 0)
            SELECT count(*) FROM gone
            """
                .formatted(
                    table,
                    delete,
                    stored.stream().map(it -> Database.quote(it.name)).collect(joining(", ")),
                    stored.stream().map(it -> it.fill(cell)).collect(joining(", ")),
                    parsed("r.cells", "given", stored)),
            Json.MAPPER.writeValueAsString(gone),
            Json.MAPPER.writeValueAsString(left.values()));
    database.execute("SET search_path = pg_catalog");
    if (found != gone.size()) {
      throw Failure.failed("the capture's row changes are of rows that " + table + " lacks");
    }
  }

  /** A FROM item with an object's cells. A cast to a user's type may be that user's code. */
  private static String parsed(String object, String alias, List<Column> columns) {
    return columns.isEmpty()
        ? "(SELECT) AS " + alias
        : "jsonb_to_record(%s) AS %s (%s)"
            .formatted(
                object,
                alias,
                columns.stream().map(it -> it.fill("%1$s %4$s")).collect(joining(", ")));
  }
}
