package reprise.postgres.state.base;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.describe.BaseParts;
import reprise.postgres.state.describe.DatabaseProperties;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.ScanRange;

/**
 * The tables in which an extension ships rows and users add theirs, such as PostGIS's
 * spatial_ref_sys. The added ones are copied apart, for a test server with another version of the
 * extension.
 */
public final class ShippedRows {
  private static final String TABLES =
      """
      SELECT c.oid, %s, (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
        WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''), filter
      FROM pg_extension, unnest(extconfig, extcondition) AS dumped (oid, filter)
        JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind = 'r'
      ORDER BY (WITH RECURSIVE needed (oid) AS (
        SELECT c.oid UNION SELECT confrelid FROM needed JOIN pg_constraint ON conrelid = needed.oid AND contype = 'f')
        SELECT count(*) FROM needed), c.oid
      """
          .formatted(ContentDigests.NAME);

  /** A table's extension with its version, and its primary key. */
  private static final String ORIGIN =
      """
      SELECT extname || ' ' || extversion, (SELECT string_agg(quote_ident(attname), ', ')
        FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
        WHERE conrelid = relation AND contype = 'p')
      FROM pg_extension, to_regclass(?) AS relation WHERE relation = ANY (extconfig)
      """;

  private ShippedRows() {}

  /** Each such table, whole. */
  public static List<ScanRange> pieces(Database database) {
    return database.rows(TABLES).stream()
        .filter(row -> !row.get(3).isEmpty())
        .map(row -> piece(row, ""))
        .toList();
  }

  /** The users' rows in any extension's tables. Each comes after those that its keys refer to. */
  public static List<ScanRange> added(Database database) {
    return database.rows(TABLES).stream().map(row -> piece(row, row.get(3))).toList();
  }

  private static ScanRange piece(List<String> row, String filter) {
    String from = "(SELECT * FROM ONLY %s %s)".formatted(row.get(1), filter);
    var source = new ContentDigests.Source(row.get(1), from, Long.parseLong(row.get(0)));
    String columns = row.get(2);
    return new ScanRange(
        source,
        source.from(),
        List.of(source.oid()),
        source.name() + " (" + columns + ")",
        columns);
  }

  /** Whether a dump's entry has only rows that one of these loads has too. */
  static boolean cover(List<BaseParts.Load> loads, TocEntry entry) {
    return loads.stream()
        .map(it -> String.join(" ", BaseParts.Load.nameIn(it.target())))
        .anyMatch(table -> entry.is("TABLE DATA " + Pattern.quote(table)));
  }

  /** Rows that {@link #restore} has too may fail, as on a key that the extension ships by now. */
  static void loadAdded(Database database, BaseParts parts, Archive base, String encoding) {
    for (BaseParts.Load load : parts.added()) {
      try {
        if (!load.parts().isEmpty()) {
          RowCopy.load(database, load, base, encoding);
        }
      } catch (Failure failure) {
        if (failure.kind != Failure.Kind.FAILED
            || parts.shipped().stream().noneMatch(it -> it.target().equals(load.target()))) {
          throw failure;
        }
      }
    }
  }

  /**
   * Gives the table production's rows. Another version of its extension keeps those with new keys,
   * as in an upgrade. Returns, in words, what it had to leave out.
   *
   * @param extensions production's, as in {@link DatabaseProperties#extensions}
   */
  static Optional<String> restore(
      Database database,
      BaseParts.Load load,
      Archive base,
      String encoding,
      List<String> extensions) {
    Tokens target = Tokens.of(RowCopy.quoted(load.target()));
    String table = target.slice(0, 3).text();
    String columns = target.inside(3).text();
    List<String> origin = database.rows(ORIGIN, table).stream().findFirst().orElse(List.of("", ""));
    boolean sameVersion = extensions.contains(origin.getFirst());
    String key = origin.getLast();
    if (!sameVersion && key.isEmpty()) {
      return Optional.empty();
    }
    String own = "ONLY " + table;
    String surplus =
        lacking(own, "pg_temp.shipped", columns)
            + (sameVersion
                ? ""
                : " AND ROW(%1$s)::text IN (SELECT ROW(%1$s)::text FROM pg_temp.shipped)"
                    .formatted(key));
    String missing = lacking("pg_temp.shipped", own, columns);
    try {
      database.execute(
          "BEGIN READ WRITE; CREATE TEMP TABLE shipped ON COMMIT DROP AS SELECT %s FROM %s WITH NO DATA"
              .formatted(columns, own));
      RowCopy.load(database, new BaseParts.Load("pg_temp.shipped", load.parts()), base, encoding);
      // Rows that are all as shipped need no right to write.
      if (!database.rows("SELECT %s UNION ALL SELECT %s".formatted(surplus, missing)).isEmpty()) {
        database.execute(
            "DELETE %s; INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %3$s %4$s"
                .formatted(surplus, table, columns, missing));
      }
      database.execute("COMMIT");
      return Optional.empty();
    } catch (Failure failure) {
      if (failure.kind != Failure.Kind.FAILED) {
        throw failure;
      }
      database.execute("ROLLBACK");
      return Optional.of("production's built-in rows of " + target.name(2));
    }
  }

  private static String lacking(String these, String those, String columns) {
    return "FROM %1$s WHERE ctid IN (SELECT place FROM (SELECT ctid, ROW(%2$s)::text FROM %1$s) AS a (place, cells)"
            .formatted(these, columns)
        + " WHERE NOT EXISTS (SELECT FROM %s WHERE ROW(%s)::text = a.cells))"
            .formatted(those, columns);
  }
}
