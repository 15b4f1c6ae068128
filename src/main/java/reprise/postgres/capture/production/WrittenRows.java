package reprise.postgres.capture.production;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.scan.ScanRange;
import reprise.postgres.state.scan.ScanSession;
import reprise.vault.Vault;

/**
 * Copies to the vault the generated values of rows that a range of transactions wrote, so that the
 * ordering pass finds its {@link SurvivingRows} without production.
 *
 * <p>A row shows only the low 32 bits of its writer's ID, and keeps them when it is frozen. So once
 * IDs have wrapped around, a start copies the old rows that look as if the capture will write them.
 *
 * @param mostRows how many of a table's it saves
 */
public record WrittenRows(OffLoop loop, Vault vault, String folder, int mostRows) {
  /** How many of a capture's transaction IDs a start finds the look-alikes of. */
  public static final long LOOK_AHEAD = 1L << 27;

  /** A table's look-alikes must fit the heap. With row changes, few tables need their rows. */
  public static final int FEW_ROWS = 2_000_000;

  /** Where nothing else has the values, only the time for copying them sets a limit. */
  public static final int MANY_ROWS = 200_000_000;

  private static final int FETCH_ROWS = 10_000;
  private static final int PART_BYTES = 2 << 20;

  /**
   * By the type's own output function. A cast to text may be a user's code, and so may {@code
   * r.name}.
   */
  private static final String PRINTED = "pg_catalog.concat(%s) AS %s";

  /** One table's rows. {@code whole} is false if there were too many to keep. */
  public record Saved(List<String> columns, String key, int parts, boolean whole) {}

  public WrittenRows(OffLoop loop, Vault vault, String folder) {
    this(loop, vault, folder, FEW_ROWS);
  }

  /** Whether old rows can show the IDs of transactions from {@code xid} on. */
  public static boolean haveWrapped(long xid) {
    return xid + LOOK_AHEAD > 1L << 32;
  }

  /** It holds the locks of only a few partitions at a time. */
  Saved save(ScanSession scan, SurvivingRows.Wanted table, long oid, long fromXid, long xids) {
    Database database = scan.database();
    String key = "rows/" + UUID.randomUUID() + "/";
    // The driver remembers the columns of a text that recurs, so no two tables share a FETCH.
    String cursor = Database.quote(key);
    var out = new PartWriter(key);
    for (String from : scopes(database, table, oid)) {
      database.execute("SAVEPOINT scope");
      String written =
          "SELECT xmin, cmin%s FROM %s r WHERE (xmin::text::bigint - %d) & 4294967295 < %d LIMIT %d"
              .formatted(list(table.columns(), PRINTED), from, fromXid, xids, mostRows - out.rows);
      scan.open(from);
      scan.plan(
          from,
          _ -> written,
          query -> {
            database.execute("DECLARE %s NO SCROLL CURSOR FOR %s".formatted(cursor, query));
            List<List<String>> rows;
            do {
              rows = database.rows("FETCH " + FETCH_ROWS + " FROM " + cursor);
              out.add(rows);
            } while (!rows.isEmpty());
            return out;
          });
      database.execute("ROLLBACK TO scope; RELEASE scope");
    }
    out.flush();
    return new Saved(table.columns(), key, out.parts, out.rows < mostRows);
  }

  private final class PartWriter {
    private final String key;
    private final ByteWriter part = new ByteWriter();
    private int parts;
    private int rows;

    PartWriter(String key) {
      this.key = key;
    }

    void add(List<List<String>> some) {
      rows += some.size();
      some.forEach(row -> part.list(row, Codec.STRING));
      if (part.size() >= PART_BYTES) {
        flush();
      }
    }

    void flush() {
      if (part.size() > 0) {
        loop.put(vault, folder, key + parts++, part.toArray());
        part.truncate(0);
      }
    }
  }

  private static List<String> scopes(Database database, SurvivingRows.Wanted table, long oid) {
    List<String> parts = ScanRange.storedIn(database, oid);
    if (parts.size() <= ScanRange.MOST_RELATIONS) {
      return List.of(table.qualified());
    }
    return parts.stream()
        .map(
            name ->
                "SELECT xmin, cmin%s FROM ONLY %s r".formatted(list(table.columns(), "%s"), name))
        .gather(Gatherers.windowFixed(ScanRange.MOST_RELATIONS))
        .map(some -> "(" + String.join(" UNION ALL ", some) + ")")
        .toList();
  }

  /** The rows that a stop saved, less the look-alikes that its start saved. None if in doubt. */
  public Stream<List<String>> load(
      SurvivingRows.Wanted table, Saved written, @Nullable Saved lookAlikes) {
    if (!fits(table, written) || (lookAlikes != null && !fits(table, lookAlikes))) {
      return Stream.empty();
    }
    if (lookAlikes == null) {
      return load(written);
    }
    Set<List<String>> old = load(lookAlikes).map(WrittenRows::identity).collect(Collectors.toSet());
    return load(written).filter(row -> !old.contains(identity(row)));
  }

  private Stream<List<String>> load(Saved saved) {
    return IntStream.range(0, saved.parts)
        .mapToObj(part -> new ByteReader(loop.require(vault, folder, saved.key + part)))
        .mapMulti(
            (in, rows) -> {
              while (in.hasMore()) {
                rows.accept(in.list(Codec.STRING));
              }
            });
  }

  private static boolean fits(SurvivingRows.Wanted table, Saved saved) {
    return saved.whole && saved.columns.equals(table.columns());
  }

  /** Leaves out {@code cmin}, which a delete that is rolled back overwrites. */
  private static List<String> identity(List<String> row) {
    var identity = new ArrayList<>(row);
    identity.remove(1);
    return identity;
  }

  private static String list(List<String> columns, String form) {
    return columns.stream()
        .map(column -> ", " + form.replace("%s", Database.quote(column)))
        .collect(Collectors.joining());
  }
}
