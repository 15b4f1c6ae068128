package reprise.postgres.base;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import reprise.model.TableDigests.Digest;
import reprise.postgres.objects.Table;
import reprise.postgres.server.Database;

/** Digests a database's contents on the server, alike on every version. */
public final class Digests {
  /** What comes before the name of a materialized view. */
  public static final String VIEW = Table.MATERIALIZED;

  /** What comes before the name of a sequence, whose digest is its increment. */
  public static final String SEQUENCE = "sequence ";

  /** Of a relation that was truncated or altered between the snapshot and its digest. */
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

  /** As the transaction's snapshot has it, whatever the relation is called by now. */
  private static final String NAME =
      "CASE nspname WHEN 'pg_catalog' THEN '' ELSE quote_ident(nspname) || '.' END"
          + " || quote_ident(relname)";

  /**
   * Something that has a digest of its rows.
   *
   * @param from what a query reads them from
   * @param oid the relation's, or 0 for large objects
   */
  public record Source(String name, String from, long oid) {}

  private Digests() {}

  /** Everything whose rows are digested. A partitioned table counts as one. */
  public static List<Source> sources(Database database) {
    return Stream.concat(tableSources(database).stream(), otherSources(database).stream()).toList();
  }

  public static List<Source> tableSources(Database database) {
    return tables(database).stream()
        .map(row -> new Source(row.get(0), row.get(1) + row.get(0), Long.parseLong(row.get(2))))
        .toList();
  }

  public static Digest of(Database database, Source source) {
    return digest(database, source.from);
  }

  /** As if the table or view had just these columns, in this order. */
  public static Digest ofColumns(Database database, String source, List<String> columns) {
    String list = String.join(", ", columns.stream().map(Database::quote).toList());
    return digest(database, "(SELECT %s FROM %s)".formatted(list, source));
  }

  /** Materialized views, sequences, large objects, and the users' rows in extensions' tables. */
  public static SortedMap<String, Digest> ofOthers(Database database) {
    SortedMap<String, Digest> digests = ofSequences(database);
    otherSources(database).forEach(source -> digests.put(source.name, of(database, source)));
    return digests;
  }

  public static SortedMap<String, Digest> ofSequences(Database database) {
    var digests = new TreeMap<String, Digest>();
    String sequences =
        """
        SELECT %s, seqincrement FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
          JOIN pg_namespace n ON n.oid = relnamespace WHERE %s
        """
            .formatted(NAME, USERS_OWN);
    for (List<String> sequence : database.rows(sequences)) {
      digests.put(SEQUENCE + sequence.get(0), new Digest(0, Long.parseLong(sequence.get(1))));
    }
    return digests;
  }

  /** Each table's name, what goes before it so that no row is read twice, and its OID. */
  public static List<List<String>> tables(Database database) {
    return database.rows(
        """
        SELECT format('%I.%I', nspname, relname), CASE WHEN relkind = 'r' THEN 'ONLY ' END, c.oid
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

  private static List<Source> otherSources(Database database) {
    String query =
        """
        SELECT ? || %1$s, CASE WHEN relispopulated THEN %1$s ELSE '(SELECT)' END, c.oid
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind = 'm' AND has_table_privilege(c.oid, 'SELECT') IS NOT FALSE AND %2$s
        UNION ALL
        SELECT %1$s, format('(SELECT * FROM ONLY %%s %%s)', %1$s, filter), c.oid
        FROM pg_extension, unnest(extconfig, extcondition) AS dumped (oid, filter)
          JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind = 'r'
        """
            .formatted(NAME, USERS_OWN);
    var sources = new ArrayList<>(List.of(new Source("large objects", LARGE_OBJECTS, 0)));
    for (List<String> row : database.rows(query, VIEW)) {
      sources.add(new Source(row.get(0), row.get(1), Long.parseLong(row.get(2))));
    }
    return sources;
  }
}
