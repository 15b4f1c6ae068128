package reprise.postgres.base;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.server.Database;
import reprise.postgres.server.ServerUrl;

/**
 * What autovacuum had done by some moment, which explains transaction IDs that no client took. An
 * analysis takes one if its table has rows, and a vacuum only if it shortens its table.
 */
public record Upkeep(Map<String, Counts> tables) {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
  private static final Counts NEW_TABLE = new Counts(0, 0, 0, 0);
  private static final String QUERY =
      """
      SELECT current_database() || '/' || relid,
        autoanalyze_count - coalesce((last_autoanalyze > at)::int, 0),
        autovacuum_count - coalesce((last_autovacuum > at)::int, 0),
        coalesce(pg_relation_size(relid), 0),
        CASE WHEN schemaname = 'pg_catalog' THEN 0 ELSE n_tup_upd + n_tup_del END
      FROM pg_stat_all_tables, to_timestamp(?::bigint / 1e6) AS at
      """;

  /**
   * {@code removed} counts the row versions that were updated or deleted, but not in the catalog,
   * which analyses update.
   */
  public record Counts(long analyses, long vacuums, long bytes, long removed) {}

  /**
   * As of a reading of the server's clock, made just now. It covers every database that Reprise's
   * user may enter, since they share transaction IDs.
   */
  public static Upkeep at(ServerUrl url, long clock) {
    List<String> names;
    try (var own = new Database(url)) {
      names =
          own.column(
              "SELECT datname FROM pg_database"
                  + " WHERE datallowconn AND has_database_privilege(oid, 'CONNECT')");
    }
    var tables = new TreeMap<String, Counts>();
    for (String name : names) {
      try (var database = new Database(url.withDatabase(name))) {
        for (List<String> row : database.rows(QUERY, clock)) {
          long[] n = row.stream().skip(1).mapToLong(Long::parseLong).toArray();
          tables.put(row.getFirst(), new Counts(n[0], n[1], n[2], n[3]));
        }
      } catch (Failure shutOut) {
        LOG.debug("not counted: {}", shutOut.getMessage());
      }
    }
    return new Upkeep(tables);
  }

  /** The most transaction IDs that autovacuum can have taken since an earlier moment. */
  public long xidsSince(Upkeep earlier) {
    long xids = 0;
    for (Map.Entry<String, Counts> table : tables.entrySet()) {
      Counts then = earlier.tables.getOrDefault(table.getKey(), NEW_TABLE);
      Counts now = table.getValue();
      boolean mayHaveShrunk = now.bytes < then.bytes || now.removed > then.removed;
      xids += now.bytes > 0 || mayHaveShrunk ? now.analyses - then.analyses : 0;
      xids += mayHaveShrunk ? now.vacuums - then.vacuums : 0;
    }
    return xids;
  }
}
