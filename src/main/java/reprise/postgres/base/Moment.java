package reprise.postgres.base;

import java.util.List;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.objects.Catalog;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.server.Database;
import reprise.postgres.server.ServerUrl;

/**
 * One end of a capture.
 *
 * @param snapshot with a clock from just before it was taken
 * @param chores how often the server had vacuumed or analysed a table by itself. Each time may take
 *     a transaction ID.
 */
public record Moment(Snapshot snapshot, Catalog catalog, long chores) {
  /** Opens a transaction that keeps seeing the database as it is now. */
  public static Snapshot freeze(Database database) {
    long clock = database.number("SELECT (extract(epoch FROM clock_timestamp()) * 1e6)::bigint");
    database.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    return Snapshot.parse(database.text("SELECT pg_current_snapshot()"), clock);
  }

  /** Counts in every database that Reprise's user may enter, since they share transaction IDs. */
  public static long chores(ServerUrl url) {
    List<String> names;
    try (var own = new Database(url)) {
      names =
          own.column(
              "SELECT datname FROM pg_database"
                  + " WHERE datallowconn AND has_database_privilege(oid, 'CONNECT')");
    }
    long total = 0;
    for (String name : names) {
      try (var database = new Database(url.withDatabase(name))) {
        total +=
            database.number(
                "SELECT coalesce(sum(autoanalyze_count + autovacuum_count), 0) FROM"
                    + " pg_stat_all_tables");
      } catch (Failure shutOut) {
        LoggerFactory.getLogger(Moment.class).debug("not counted: {}", shutOut.getMessage());
      }
    }
    return total;
  }
}
