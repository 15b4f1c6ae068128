package reprise.postgres.state.scan;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import reprise.postgres.connection.Database;

/**
 * As many of a source's rows as one short query reads: a stretch of a large table, or a few small
 * partitions. So several sessions can share a table, and none holds many locks or holds them long.
 *
 * @param from what a query reads them from, with the source's columns
 * @param relations those that it reads
 * @param target the table and columns that a restore copies them into, or empty if it does not
 * @param columns the values for that list
 */
public record ScanRange(
    ContentDigests.Source source,
    String from,
    List<Long> relations,
    String target,
    String columns) {
  private static final long PAGES = 1024;

  /** A smaller table is one piece, and so a restore keeps the order of its rows exactly. */
  private static final long LEAST_PAGES_TO_SPLIT = 32 * PAGES;

  public static final int MOST_RELATIONS = 100;

  /**
   * Sizes are the last VACUUM's or ANALYZE's, which takes no lock. Only 14 scans a range of pages.
   * XML is copied as text, since printing it drops a declaration and a line break. So is a type
   * that the user may not use, which the view of {@link AsOwner} could not have.
   */
  private static final String STORED =
      """
      WITH RECURSIVE tree (root, part) AS (
        SELECT oid, oid FROM pg_class c JOIN unnest(?::bigint[]::oid[]) AS given (oid) USING (oid)
        WHERE relkind IN ('r', 'p') AND NOT %s
        UNION ALL
        SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = part
          JOIN pg_class c ON c.oid = inhrelid WHERE relispartition)
      SELECT root, c.oid, relkind, %s, relpages,
        relpages::bigint + coalesce((SELECT t.relpages FROM pg_class t WHERE t.oid = c.reltoastrelid), 0),
        relam = 2 AND current_setting('server_version_num')::int >= 140000,
        (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
          WHERE attrelid = root AND attnum > 0 AND NOT attisdropped),
        (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
          WHERE attrelid = root AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'),
        (SELECT string_agg(replace(CASE WHEN typoutput = 'xml_out'::regproc THEN '@::pg_catalog.text'
            WHEN 'xml[]'::regtype IN (atttypid, typbasetype) THEN '@::pg_catalog.text[]'
            WHEN has_type_privilege(atttypid, 'USAGE') IS NOT FALSE THEN '@'
            ELSE 'CASE WHEN pg_catalog.num_nulls(@) = 0 THEN pg_catalog.concat(@) END AS @' END, '@', quote_ident(attname)), ', ' ORDER BY attnum)
          FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
          WHERE attrelid = root AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v')
      FROM tree JOIN pg_class c ON c.oid = part JOIN pg_namespace n ON n.oid = relnamespace
      ORDER BY c.oid
      """
          .formatted(ContentDigests.OF_AN_EXTENSION, ContentDigests.NAME);

  /** {@code pages} are its own, and {@code weight} counts those of its long values too. */
  private record Stored(
      long oid,
      String name,
      boolean hasRows,
      String select,
      long pages,
      long weight,
      boolean splits,
      String columns,
      String values) {
    static Stored of(List<String> row) {
      return new Stored(
          Long.parseLong(row.get(1)),
          row.get(3),
          row.get(2).equals("r"),
          "SELECT %s FROM ONLY %s".formatted(row.get(7), row.get(3)),
          Long.parseLong(row.get(4)),
          Long.parseLong(row.get(5)),
          row.get(6).equals("t"),
          row.get(8),
          row.get(9));
    }
  }

  /**
   * Small sources come first. A foreign partition's rows are not the database's, and are left out.
   */
  public static List<ScanRange> of(Database database, List<ContentDigests.Source> sources) {
    var trees = new LinkedHashMap<Long, List<Stored>>();
    long[] oids = sources.stream().mapToLong(ContentDigests.Source::oid).toArray();
    for (List<String> row : database.rows(STORED, oids)) {
      trees
          .computeIfAbsent(Long.valueOf(row.getFirst()), _ -> new ArrayList<>())
          .add(Stored.of(row));
    }
    return sources.stream()
        .map(
            source ->
                trees.containsKey(source.oid())
                    ? cut(source, trees.getOrDefault(source.oid(), List.of()))
                    : List.of(new ScanRange(source, source.from(), List.of(source.oid()), "", "")))
        .sorted(Comparator.comparingInt(List::size))
        .flatMap(List::stream)
        .toList();
  }

  /** The names of a table's partitions that hold rows, or its own. */
  public static List<String> storedIn(Database database, long table) {
    return database.rows(STORED, new long[] {table}).stream()
        .map(Stored::of)
        .filter(Stored::hasRows)
        .map(Stored::name)
        .toList();
  }

  private static List<ScanRange> cut(ContentDigests.Source source, List<Stored> tree) {
    var pieces = new ArrayList<ScanRange>();
    var small = new ArrayList<Stored>();
    for (Stored table : tree.stream().filter(Stored::hasRows).toList()) {
      if (table.splits && table.weight >= LEAST_PAGES_TO_SPLIT) {
        long step = Math.max(1, PAGES * table.pages / table.weight);
        for (long page = 0; page <= table.pages; page += step) {
          String range = " WHERE ctid >= '(%d,0)'".formatted(page);
          range += page + step > table.pages ? "" : " AND ctid < '(%d,0)'".formatted(page + step);
          pieces.add(of(source, List.of(table), range));
        }
        continue;
      }
      small.add(table);
      if (small.size() == MOST_RELATIONS
          || small.stream().mapToLong(Stored::weight).sum() >= PAGES) {
        pieces.add(of(source, small, ""));
        small.clear();
      }
    }
    if (!small.isEmpty()) {
      pieces.add(of(source, small, ""));
    }
    return pieces;
  }

  private static ScanRange of(ContentDigests.Source source, List<Stored> tables, String range) {
    String columns = tables.getFirst().columns;
    return new ScanRange(
        source,
        tables.stream().map(Stored::select).collect(joining(" UNION ALL ", "(", range + ")")),
        tables.stream().map(Stored::oid).toList(),
        source.name() + (columns.isEmpty() ? "" : " (" + columns + ")"),
        tables.getFirst().values);
  }
}
