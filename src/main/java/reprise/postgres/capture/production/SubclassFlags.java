package reprise.postgres.capture.production;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.connection.Database;

/**
 * An ANALYZE, autovacuum's too, clears {@code relhassubclass} of a table that has lost its heirs.
 * In the WAL that looks like a GRANT, so the table's row at both ends of a capture decides.
 *
 * @param clearedBy the low 32 bits of each transaction that did just that to {@code pg_class}
 * @param unexplained whether a table lost the flag, and its row has changed in other ways too
 */
public record SubclassFlags(Set<Long> clearedBy, boolean unexplained) {
  public static final SubclassFlags NONE = new SubclassFlags(Set.of(), false);

  /** Of a row, without what a vacuum keeps up to date. */
  private static final String HASH =
      """
      encode(sha256(convert_to((to_jsonb(c) - '{relhassubclass, relpages, reltuples, relallvisible,
        relallfrozen, relfrozenxid, relminmxid, relhasindex, relhasrules, relhastriggers}'::text[]
        )::text, getdatabaseencoding())), 'hex')
      """;

  /** The hash of each table that has the flag, by its OID. */
  public static Map<Long, String> parents(Database database) {
    var parents = new HashMap<Long, String>();
    database
        .rows("SELECT oid, " + HASH + " FROM pg_class c WHERE relhassubclass AND relkind <> 'I'")
        .forEach(row -> parents.put(Long.parseLong(row.get(0)), row.get(1)));
    return parents;
  }

  public static SubclassFlags since(Map<Long, String> parents, Database database) {
    var lost = new HashMap<>(parents);
    lost.keySet().removeAll(parents(database).keySet());
    if (lost.isEmpty()) {
      return NONE;
    }
    var clearers = new HashSet<Long>();
    var others = new HashSet<Long>();
    String query =
        "SELECT oid, xmin, "
            + HASH
            + " FROM pg_class c WHERE xmin = ANY (ARRAY(SELECT xmin FROM pg_class"
            + " WHERE oid = ANY (?::bigint[]::oid[])))";
    long[] oids = lost.keySet().stream().mapToLong(Long::longValue).toArray();
    for (List<String> row : database.rows(query, oids)) {
      boolean cleared = lost.remove(Long.parseLong(row.get(0)), row.get(2));
      (cleared ? clearers : others).add(Long.parseLong(row.get(1)));
    }
    clearers.removeAll(others);
    return new SubclassFlags(clearers, !lost.isEmpty());
  }
}
