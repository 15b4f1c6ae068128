package reprise.postgres.replay.prepare;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import reprise.postgres.connection.Database;
import reprise.postgres.state.scan.ContentDigests;

/** The tables on which the test URL's user may put no trigger that notes other people's writes. */
final class UnguardedTables {
  /** Each with its file and its count of deleted rows, and whether all its rows can be read. */
  private static final String ALL =
      """
      SELECT c.oid::regclass, (relfilenode, pg_stat_get_tuples_deleted(c.oid)), (pg_stat_get_tuples_inserted(c.oid),
          pg_stat_get_tuples_updated(c.oid)),
        (has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE') AND NOT row_security_active(c.oid))::text
      FROM pg_class c WHERE relkind = 'r' AND relpersistence <> 't' AND oid >= 16384
        AND relnamespace <> 'reprise'::regnamespace
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'reprise_guard')
      """;

  private UnguardedTables() {}

  static boolean existIn(Database database) {
    return !database.rows(ALL).isEmpty();
  }

  /** For each, what changes with any write. The server's counters lag, so rows come first. */
  static Map<String, String> versionsIn(Database database, Predicate<String> wanted) {
    var versions = new TreeMap<String, String>();
    for (List<String> table : database.rows(ALL)) {
      String name = table.getFirst();
      if (!wanted.test(name)) {
        continue;
      }
      versions.put(
          name,
          table.get(1)
              + (table.get(3).equals("true")
                  ? ContentDigests.ofColumns(database, "ONLY " + name, List.of("xmin", "ctid"))
                  : table.get(2)));
    }
    return versions;
  }
}
