package reprise.postgres.order.merge;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.postgres.changes.logical.LoggedCommit;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.raw.Snapshot;

/**
 * The commits around the order's present place, as the log has them. It reads the row changes only
 * as far as it is asked. Entries have numbers that count from the first that was read.
 */
final class CommitLog {
  /** A commit, and how far it has come. */
  static final class Entry {
    final long xid;
    final long position;

    /** Its event, while that is held. */
    HeldEvents.@Nullable Node node;

    /** Whether it has gone to the stamper, or has turned out to have no event. */
    boolean passed;

    private Entry(LoggedCommit commit) {
      xid = commit.xid();
      position = commit.position();
    }
  }

  private static final int KEPT_BEHIND = 4096;
  private static final int PARTS_AT_ONCE = 16;

  private final @Nullable RowIndex rows;
  private final Snapshot first;
  private final List<Entry> entries = new ArrayList<>();

  /** Those that no snapshot has seen yet. */
  private final Long2ObjectMap<Entry> unseen = new Long2ObjectOpenHashMap<>();

  private Snapshot latest;
  private int parts;
  private long dropped;
  private long firstOpen;
  private long lastPosition;
  private long lastMicros;

  /** The highest position of a commit that has gone to the stamper. */
  long passedUpTo;

  /** It has none of the commits that {@code from} sees, and none at all without row changes. */
  CommitLog(@Nullable RowIndex rows, Snapshot first, Snapshot from) {
    this.rows = rows;
    this.first = first;
    latest = from;
  }

  boolean isKnown() {
    return rows != null;
  }

  /** For a commit that a snapshot with this clock sees. Null if it logged nothing. */
  @Nullable Entry take(long xid, long clock) {
    while (!unseen.containsKey(xid) && lastMicros <= clock && readOn()) {
      // It was logged before any commit with a later time.
    }
    return unseen.remove(xid);
  }

  /** Takes the next snapshot, behind the events of the commits that it sees. */
  void observe(Snapshot snapshot) {
    if (snapshot.finished() != latest.finished()) {
      snapshot.forEachEndedSince(
          latest,
          xid -> {
            Entry eventless = snapshot.sees(xid) ? unseen.remove(xid) : null;
            if (eventless != null) {
              eventless.passed = true;
            }
          });
    }
    latest = snapshot;
  }

  void pass(Entry entry) {
    entry.passed = true;
    entry.node = null;
    passedUpTo = Math.max(passedUpTo, entry.position);
  }

  /** The number of the first that has not passed. */
  long firstOpen() {
    for (Entry it = get(firstOpen); it != null && it.passed; it = get(firstOpen)) {
      firstOpen++;
    }
    if (firstOpen - dropped > Math.max(KEPT_BEHIND, entries.size() / 2)) {
      entries.subList(0, (int) (firstOpen - dropped)).clear();
      dropped = firstOpen;
    }
    return firstOpen;
  }

  /** The position of that one, if the log has it yet. */
  long firstOpenPosition() {
    Entry entry = get(firstOpen());
    return entry == null ? Long.MAX_VALUE : entry.position;
  }

  /** Null beyond the log's end so far. */
  @Nullable Entry get(long number) {
    while (number - dropped >= entries.size()) {
      if (!readOn()) {
        return null;
      }
    }
    return entries.get((int) (number - dropped));
  }

  /** The number of the first that ends beyond a position, and none below {@link #firstOpen}. */
  long firstBeyond(long position) {
    long low = firstOpen();
    while (lastPosition <= position && readOn()) {
      // The next part may have more.
    }
    for (long high = dropped + entries.size(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (entries.get((int) (middle - dropped)).position <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean readOn() {
    if (rows == null || parts == rows.log.seal.parts()) {
      return false;
    }
    int from = parts;
    parts = Math.min(from + PARTS_AT_ONCE, rows.log.seal.parts());
    for (LoggedCommit commit : rows.log.commitsIn(from, parts, first)) {
      lastPosition = commit.position();
      lastMicros = commit.micros();
      if (!latest.sees(commit.xid())) {
        var entry = new Entry(commit);
        entries.add(entry);
        unseen.put(entry.xid, entry);
      }
    }
    return true;
  }
}
