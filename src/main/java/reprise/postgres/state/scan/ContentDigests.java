package reprise.postgres.state.scan;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.model.TableDigests.Digest;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.connection.Database;

/** Digests a database's contents on the server, alike on every version. */
public final class ContentDigests {
  /** What comes before the name of a materialized view. */
  public static final String VIEW = Table.MATERIALIZED;

  /** What comes before the name of a sequence, whose digest is its increment. */
  public static final String SEQUENCE = "sequence ";

  /** Of a relation that was truncated or altered between the snapshot and its digest. */
  public static final Digest UNKNOWN = new Digest(-1, 0);

  public static final Digest EMPTY = new Digest(0, 0);

  /** The name of the digest of all large objects. */
  public static final String LARGE = Table.LARGE_OBJECTS;

  private static final String ROW = "ROW(r.*)::text";
  private static final String VALID_ROW =
      "convert_from(convert_to(%s, getdatabaseencoding()), getdatabaseencoding())".formatted(ROW);

  /** How the server names an invalid byte, in any language. */
  private static final Pattern BAD_BYTE = Pattern.compile("[ :]0x[0-9a-f]{2}\\b");

  static final String OF_AN_EXTENSION =
      "EXISTS (SELECT FROM pg_depend"
          + " WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')";

  public static final String USERS_OWN =
      "nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'reprise') AND NOT "
          + OF_AN_EXTENSION;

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
  public static final String NAME =
      "CASE nspname WHEN 'pg_catalog' THEN '' ELSE quote_ident(nspname) || '.' END"
          + " || quote_ident(relname)";

  /**
   * Something that has a digest of its rows.
   *
   * @param from what a query reads them from
   * @param oid the relation's, or 0 for large objects
   */
  public record Source(String name, String from, long oid) {}

  private ContentDigests() {}

  /** Everything whose rows are digested. A partitioned table counts as one. */
  public static List<Source> sources(Database database) {
    return Stream.concat(tableSources(database).stream(), otherSources(database).stream()).toList();
  }

  public static List<Source> tableSources(Database database) {
    String query =
        """
        SELECT %1$s, CASE relkind WHEN 'r' THEN 'ONLY ' ELSE '' END || %1$s, c.oid
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'p') AND NOT relispartition AND %2$s
        """
            .formatted(NAME, USERS_OWN);
    return sources(database.rows(query));
  }

  /** What a recovery empties. A partition has the name of its partitioned table. */
  public static List<Source> unloggedSources(Database database) {
    String query =
        """
        WITH named AS (SELECT c.oid, relkind, relpersistence, %s AS name
          FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p') AND %s)
        SELECT root.name, 'ONLY ' || t.name, t.oid
        FROM named t JOIN named root ON root.oid = coalesce(pg_partition_root(t.oid), t.oid)
        WHERE t.relkind = 'r' AND t.relpersistence = 'u'
        """
            .formatted(NAME, USERS_OWN);
    return sources(database.rows(query));
  }

  /** The tables and partitions that hold rows themselves. */
  public static List<Source> storedTables(Database database) {
    String query =
        """
        SELECT %1$s, 'ONLY ' || %1$s, c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind = 'r' AND has_table_privilege(c.oid, 'SELECT') AND %2$s
        """
            .formatted(NAME, USERS_OWN);
    return sources(database.rows(query));
  }

  public static Digest of(ScanSession scan, ScanRange piece) {
    return digest(scan, piece.from(), ROW);
  }

  /** In the order of its pieces. */
  public static List<Digest> of(ScanSession scan, ScanBatch batch) {
    return batch.isSingle()
        ? List.of(of(scan, batch.pieces().getFirst()))
        : digests(scan, batch, ScanRange::from, ROW);
  }

  /** The same for a base. Only a single piece's failure says what is wrong. */
  public static List<Digest> ofRestorable(ScanSession scan, ScanBatch batch) {
    return batch.isSingle()
        ? List.of(ofRestorable(scan, batch.pieces().getFirst()))
        : digests(scan, batch, ScanRange::from, VALID_ROW);
  }

  private static List<Digest> digests(
      ScanSession scan, ScanBatch batch, Function<ScanRange, String> rows, String text) {
    String each = batch.union(it -> "count(*), " + sumOf(text) + " FROM " + rows.apply(it) + " r");
    return scan.plan(each, from -> "SELECT * FROM " + from + " r", scan.database()::rows).stream()
        .sorted(Comparator.comparingInt(row -> Integer.parseInt(row.getFirst())))
        .map(row -> parse(row.subList(1, 3)))
        .toList();
  }

  /** That of a source, from those of its pieces. */
  public static Digest sum(Digest one, Digest other) {
    return one.equals(UNKNOWN) || other.equals(UNKNOWN)
        ? UNKNOWN
        : new Digest(one.rows() + other.rows(), one.sum() + other.sum());
  }

  /** Those of the same tables, after changes that added so much. */
  public static TableDigests sum(TableDigests before, TableDigests added) {
    var sums = new TreeMap<>(before.tables());
    added.tables().forEach((name, more) -> sums.computeIfPresent(name, (_, it) -> sum(it, more)));
    return new TableDigests(sums);
  }

  /** Refused if a row has text that the server holds, and would not take in again. */
  private static Digest ofRestorable(ScanSession scan, ScanRange piece) {
    Source source = piece.source();
    try {
      return digest(scan, piece.from(), source.name.startsWith(VIEW) ? ROW : VALID_ROW);
    } catch (Failure failure) {
      if (!BAD_BYTE.matcher(Failure.describe(failure)).find()) {
        throw failure;
      }
      throw Failure.refused(
          ("the capture was not started, since no restore could load %s: it has text that is not"
                  + " valid in the database's encoding. Mend the rows for which"
                  + " convert_to(COLUMN::text, getdatabaseencoding()) fails")
              .formatted(source.name));
    }
  }

  /** As if the table or view had just these columns, in this order. */
  public static Digest ofColumns(Database database, String source, List<String> columns) {
    ScanSession.of(database).open(source);
    return digest(ScanSession.of(database), narrowed(source, columns), ROW);
  }

  /** The same for each piece, in their order. */
  public static List<Digest> ofColumns(
      Database database, ScanBatch batch, Function<ScanRange, List<String>> columns) {
    if (batch.isSingle()) {
      return List.of(ofColumns(database, batch.from(), columns.apply(batch.pieces().getFirst())));
    }
    ScanSession scan = ScanSession.of(database);
    scan.open(batch.from());
    return digests(scan, batch, it -> narrowed(it.from(), columns.apply(it)), ROW);
  }

  private static String narrowed(String source, List<String> columns) {
    String list = String.join(", ", columns.stream().map(Database::quote).toList());
    return "(SELECT %s FROM %s r)".formatted(list, source);
  }

  /** Materialized views, sequences, large objects, and the users' rows in extensions' tables. */
  public static SortedMap<String, Digest> ofOthers(Database database, Set<Long> unreadable) {
    SortedMap<String, Digest> digests = ofSequences(database);
    for (Source source : otherSources(database)) {
      if (unreadable.contains(source.oid)) {
        digests.put(source.name, UNKNOWN);
      } else {
        ScanSession.of(database).open(source.from);
        digests.put(source.name, digest(ScanSession.of(database), source.from, ROW));
      }
    }
    return digests;
  }

  public static Digest ofLargeObjects(Database database) {
    return digest(ScanSession.of(database), LARGE_OBJECTS, ROW);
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

  private static List<Source> sources(List<List<String>> rows) {
    return rows.stream()
        .map(row -> new Source(row.get(0), row.get(1), Long.parseLong(row.get(2))))
        .toList();
  }

  /** The aggregate that sums the hashes of rows, given as text. */
  public static String sumOf(String text) {
    return "coalesce(sum(pg_catalog.hashtextextended(" + text + " COLLATE \"C\", 0)), 0)";
  }

  /** From a count of rows and such a sum. */
  public static Digest parse(List<String> row) {
    return new Digest(Long.parseLong(row.get(0)), new BigInteger(row.get(1)).longValue());
  }

  private static Digest digest(ScanSession scan, String source, String text) {
    return parse(
        scan.plan(
                source,
                from -> "SELECT count(*), " + sumOf(text) + " FROM " + from + " r",
                scan.database()::rows)
            .getFirst());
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
    var sources = new ArrayList<>(List.of(new Source(LARGE, LARGE_OBJECTS, 0)));
    sources.addAll(sources(database.rows(query, VIEW)));
    return sources;
  }
}
