package reprise.postgres.base;

import java.math.BigInteger;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.model.TableDigests.Digest;
import reprise.postgres.objects.Table;
import reprise.postgres.server.Database;

/** Digests a database's contents on the server, alike on every version. */
public final class Digests {
  /** What comes before the name of a materialized view. */
  public static final String VIEW = Table.MATERIALIZED;

  /** What comes before the name of a sequence, whose digest is its increment. */
  public static final String SEQUENCE = "sequence ";

  /** Of a relation that was rewritten after the snapshot, as by TRUNCATE or REFRESH. */
  public static final Digest UNKNOWN = new Digest(-1, 0);

  private static final String USERS_OWN =
      """
      nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'reprise')
        AND NOT EXISTS (SELECT FROM pg_depend
          WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
      """;

  private static final String LARGE_OBJECTS =
      """
      (WITH RECURSIVE piece AS (
         SELECT oid, -1::bigint AS n, NULL::bytea AS hash FROM pg_largeobject_metadata
         UNION ALL
         SELECT oid, n + 1, sha256(lo_get(oid, (n + 1) << 20, 1 << 20)) FROM piece
         WHERE hash IS DISTINCT FROM sha256(''))
       TABLE piece)
      """;

  private Digests() {}

  public static TableDigests of(Database database) {
    SortedMap<String, Digest> all = ofTables(database);
    all.putAll(ofOthers(database));
    rewritten(database).forEach(name -> all.replace(name, UNKNOWN));
    return new TableDigests(all);
  }

  /** Fails if the dump, which read the same snapshot, may have missed a table's rows. */
  public static TableDigests ofBase(Database database) {
    TableDigests digests = of(database);
    digests
        .tables()
        .forEach(
            (name, digest) -> {
              if (digest.equals(UNKNOWN) && !name.startsWith(VIEW)) {
                throw Failure.failed(
                    name
                        + " was truncated or rewritten while the base was copied: start the capture"
                        + " again");
              }
            });
    return digests;
  }

  /** A partitioned table counts as one. */
  private static SortedMap<String, Digest> ofTables(Database database) {
    var digests = new TreeMap<String, Digest>();
    for (List<String> table : tables(database)) {
      digests.put(table.get(0), digest(database, table.get(1) + table.get(0)));
    }
    return digests;
  }

  /** As if the table or view had just these columns, in this order. */
  public static Digest ofColumns(Database database, String source, List<String> columns) {
    String list = String.join(", ", columns.stream().map(Database::quote).toList());
    return digest(database, "(SELECT %s FROM %s)".formatted(list, source));
  }

  /** Materialized views, sequences, large objects, and the users' rows in extensions' tables. */
  public static SortedMap<String, Digest> ofOthers(Database database) {
    var digests = new TreeMap<String, Digest>();
    digests.put("large objects", digest(database, LARGE_OBJECTS));
    String sources =
        """
        SELECT ? || c.oid::regclass::text,
          CASE WHEN relispopulated THEN c.oid::regclass::text ELSE '(SELECT)' END
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind = 'm' AND has_table_privilege(c.oid, 'SELECT') AND %s
        UNION ALL
        SELECT c.oid::regclass::text, format('(SELECT * FROM ONLY %%s %%s)', c.oid::regclass, filter)
        FROM pg_extension, unnest(extconfig, extcondition) AS dumped (oid, filter)
          JOIN pg_class c USING (oid)
        WHERE relkind = 'r'
        """
            .formatted(USERS_OWN);
    for (List<String> source : database.rows(sources, VIEW)) {
      digests.put(source.get(0), digest(database, source.get(1)));
    }
    String sequences =
        "SELECT seqrelid::regclass, seqincrement FROM pg_sequence JOIN pg_class c ON c.oid ="
            + " seqrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE ";
    for (List<String> sequence : database.rows(sequences + USERS_OWN)) {
      digests.put(SEQUENCE + sequence.get(0), new Digest(0, Long.parseLong(sequence.get(1))));
    }
    return digests;
  }

  /** Each table's name, and what goes before it so that no row is read twice. */
  public static List<List<String>> tables(Database database) {
    return database.rows(
        """
        SELECT format('%I.%I', nspname, relname), CASE WHEN relkind = 'r' THEN 'ONLY ' END
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'p') AND NOT relispartition AND
        """
            + USERS_OWN);
  }

  private static Digest digest(Database database, String source) {
    String sum = "coalesce(sum(hashtextextended(ROW(r.*)::text COLLATE \"C\", 0)), 0)";
    List<String> row =
        database.rows("SELECT count(*), " + sum + " FROM " + source + " r").getFirst();
    return new Digest(Long.parseLong(row.get(0)), new BigInteger(row.get(1)).longValue());
  }

  /** The snapshot's {@code pg_class} names the file that a relation had then. */
  private static List<String> rewritten(Database database) {
    return database.column(
        """
        SELECT CASE WHEN relkind = 'm' THEN ? ELSE '' END
          || coalesce(pg_partition_root(oid), oid::regclass)::text
        FROM pg_class WHERE relkind IN ('r', 'm') AND relfilenode <> pg_relation_filenode(oid)
        """,
        VIEW);
  }
}
