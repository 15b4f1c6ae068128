package reprise.postgres.state.base;

import java.util.ArrayList;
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

  /**
   * The server plans for ten pages in a table that it has never looked at, and for none in one that
   * it has found empty. Such a plan scans the table, and may be kept while that fills.
   */
  private static final String NOT_EMPTY =
      """
      SELECT oid::regclass FROM pg_class
      WHERE relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND NOT relispartition
        AND (relhassubclass OR pg_relation_size(oid) > 0)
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
    var tables = new ArrayList<>(database.column(NOT_EMPTY));
    try {
      database.execute("VACUUM (ANALYZE) " + String.join(", ", tables));
    } catch (Failure mayQuoteARow) {
      database.execute("VACUUM " + String.join(", ", tables));
      tables.addAll(
          database.column(
              "SELECT oid::regclass FROM pg_class WHERE relispartition AND relkind IN ('r', 'p')"));
      for (String table : tables) {
        try {
          database.execute("ANALYZE " + table);
        } catch (Failure mayQuoteOneToo) {
          LOG.warn("{} could not be analyzed", table);
        }
      }
    }
  }
}
