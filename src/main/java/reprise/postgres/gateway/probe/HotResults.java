package reprise.postgres.gateway.probe;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.gateway.statement.ChangeRate;

/**
 * Finds the queries whose results keep changing for the same arguments, as those of a hot row do. A
 * gateway's workers share it with no lock: a lost update only delays what it finds.
 */
public final class HotResults {
  private static final int SLOTS = 1 << 15;

  /** A change counts for about this long. */
  private static final double MEMORY_NANOS = 1e9;

  /** With probes 100 µs apart, about one read in 1,000 meets a change at this rate a second. */
  private static final double HOT = 10;

  /** A result's latest digest, and the count of its changes as of that time. */
  private static final class Entry {
    final long key;
    final long digest;
    final long nanos;
    final double changes;

    /** When it was last read. */
    long seenNanos;

    Entry(long key, long digest, long nanos, double changes) {
      this.key = key;
      this.digest = digest;
      this.nanos = nanos;
      this.changes = changes;
      seenNanos = nanos;
    }

    double changesAt(long now) {
      return changes == 0 ? 0 : changes * Math.exp(Math.min(0, nanos - now) / MEMORY_NANOS);
    }
  }

  private final @Nullable Entry[] entries = new Entry[SLOTS];

  public static long keyOf(long query, List<byte @Nullable []> arguments) {
    long key = query;
    for (byte[] argument : arguments) {
      key = Hashes.of(key, argument == null ? 0 : Hashes.of(argument));
    }
    return key;
  }

  public boolean isHot(long key, long nanos) {
    return changesASecond(key, nanos) >= HOT;
  }

  public double changesASecond(long key, long nanos) {
    Entry entry = entries[slot(key)];
    return entry != null && entry.key == key ? entry.changesAt(nanos) : 0;
  }

  /** A result that has changed of late keeps its slot. {@code rate} is that of its query. */
  public void note(long key, long digest, long nanos, ChangeRate rate) {
    Entry entry = entries[slot(key)];
    if (entry != null && entry.key == key) {
      rate.note(nanos - entry.seenNanos, entry.digest != digest);
      entry.seenNanos = nanos;
      if (entry.digest != digest) {
        entries[slot(key)] = new Entry(key, digest, nanos, entry.changesAt(nanos) + 1);
      }
    } else if (entry == null || entry.changesAt(nanos) < 0.5) {
      entries[slot(key)] = new Entry(key, digest, nanos, 0);
    }
  }

  private static int slot(long key) {
    return (int) key & (SLOTS - 1);
  }
}
