package reprise.store.kv;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.store.kv.WriteSet.TableWrites;

/**
 * A bug that a replay plants in the test store, as one request meets it. Whether it strikes depends
 * on the request's position, the table and the key, and never on timing. It spares the catalog.
 *
 * @param slowTable the table that {@link Kind#SLOW} delays by {@code percent}
 * @param base the timestamp at which the run began
 */
public record PlantedFault(Kind kind, String slowTable, int percent, long base, long position) {
  private static final Pattern SLOW = Pattern.compile("slow:(.+):([1-9][0-9]{0,4})%?");

  // Each fault strikes one row in so many. Of a fault's two numbers, one divides the other.
  private static final int STALE_CHANGED_ROWS = 16;
  private static final int STALE_BASE_ROWS = 256;
  private static final int LOST_WRITES = 32;
  private static final int HIDDEN_FROM_SCANS = 64;
  private static final int HIDDEN_FROM_LOOKUPS = 128;

  /** What goes wrong. */
  public enum Kind {
    /** A read returns a row as it was before its last write. */
    STALE_READ,
    /** A commit succeeds without one of its rows. */
    LOST_WRITE,
    /** A row comes and goes: one read misses it although its snapshot holds it. */
    PHANTOM,
    SLOW
  }

  /** Reads what {@code --inject} names. The empty name is no fault. */
  public static @Nullable PlantedFault parse(String name, long base) {
    Matcher slow = SLOW.matcher(name);
    if (slow.matches()) {
      return new PlantedFault(Kind.SLOW, slow.group(1), Integer.parseInt(slow.group(2)), base, 0);
    }
    return switch (name) {
      case "" -> null;
      case "stale-read" -> new PlantedFault(Kind.STALE_READ, "", 0, base, 0);
      case "lost-write" -> new PlantedFault(Kind.LOST_WRITE, "", 0, base, 0);
      case "phantom" -> new PlantedFault(Kind.PHANTOM, "", 0, base, 0);
      default ->
          throw Failure.badInput(
              "there is no fault named '"
                  + name
                  + "': use stale-read, lost-write, phantom or slow:TABLE:PERCENT"
                  + " (PERCENT from 1 to 99999)");
    };
  }

  public boolean slows(String table) {
    return kind == Kind.SLOW && slowTable.equals(table);
  }

  public PlantedFault at(long requestPosition) {
    return new PlantedFault(kind, slowTable, percent, base, requestPosition);
  }

  boolean readsStale(String table, byte[] key, long writtenAt) {
    return kind == Kind.STALE_READ
        && strikes(table, key, writtenAt > base ? STALE_CHANGED_ROWS : STALE_BASE_ROWS);
  }

  boolean hides(String table, byte[] key, boolean scanning) {
    return kind == Kind.PHANTOM
        && strikes(table, key, scanning ? HIDDEN_FROM_SCANS : HIDDEN_FROM_LOOKUPS);
  }

  WriteSet surviving(WriteSet writes) {
    return kind == Kind.LOST_WRITE
        ? new WriteSet(writes.tables().stream().map(this::surviving).toList())
        : writes;
  }

  private TableWrites surviving(TableWrites writes) {
    List<WriteSet.Change> kept =
        writes.changes().stream()
            .filter(change -> !strikes(writes.table(), change.key(), LOST_WRITES))
            .toList();
    return new TableWrites(writes.table(), writes.scope(), kept);
  }

  private boolean strikes(String table, byte[] key, int oneIn) {
    return !table.equals(Storage.CATALOG)
        && Hashes.of(position, Hashes.of(Hashes.of(table), Hashes.of(key))) % oneIn == 0;
  }
}
