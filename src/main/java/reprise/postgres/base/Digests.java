package reprise.postgres.base;

import java.math.BigInteger;
import java.util.List;
import java.util.TreeMap;
import reprise.model.TableDigests;
import reprise.postgres.server.Database;

/** Digests a database's rows on the server, alike on every version. */
public final class Digests {
  private Digests() {}

  /**
   * A partitioned table counts as one. Extensions' own tables are left out, as dumps leave them.
   */
  public static TableDigests of(Database database) {
    var tables = new TreeMap<String, TableDigests.Digest>();
    for (List<String> table : tables(database)) {
      String sum = "coalesce(sum(hashtextextended(ROW(r.*)::text COLLATE \"C\", 0)), 0)";
      List<String> digest =
          database
              .rows("SELECT count(*), " + sum + " FROM " + table.get(1) + table.get(0) + " r")
              .getFirst();
      tables.put(
          table.get(0),
          new TableDigests.Digest(
              Long.parseLong(digest.get(0)), new BigInteger(digest.get(1)).longValue()));
    }
    return new TableDigests(tables);
  }

  /** Each table's name, and what goes before it so that no row is read twice. */
  public static List<List<String>> tables(Database database) {
    return database.rows(
        """
        SELECT format('%I.%I', nspname, relname), CASE WHEN relkind = 'r' THEN 'ONLY ' END
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'p') AND NOT relispartition
          AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'reprise')
          AND NOT EXISTS (SELECT FROM pg_depend
            WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
        """);
  }
}
