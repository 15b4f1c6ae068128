package reprise.postgres.state.base;

import org.slf4j.Logger;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.connection.SessionPool;

/** Vacuums and analyzes a restored database. */
final class Statistics {
  private static final Logger LOG = RelayedLog.logger(Statistics.class);
  private static final String LARGE =
      """
      SELECT oid::regclass FROM pg_class, pg_table_size(oid) AS size
      WHERE relkind IN ('r', 'm') AND size > 8 << 20 ORDER BY size DESC
      """;

  private Statistics() {}

  /** Large tables are vacuumed side by side first, which leaves the last pass little to do. */
  static void gather(Database database) {
    SessionPool.of(database)
        .forEach(database.column(LARGE), (session, table) -> session.execute("VACUUM " + table));
    analyze(database);
  }

  /** A table's statistics may need code or a foreign partition that is cut off. */
  private static void analyze(Database database) {
    try {
      database.execute("VACUUM (ANALYZE)");
    } catch (Failure mayQuoteARow) {
      database.execute("VACUUM");
      for (String table :
          database.column("SELECT oid::regclass FROM pg_class WHERE relkind IN ('r', 'p', 'm')")) {
        try {
          database.execute("ANALYZE " + table);
        } catch (Failure mayQuoteOneToo) {
          LOG.warn("{} could not be analyzed", table);
        }
      }
    }
  }
}
