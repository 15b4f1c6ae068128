package reprise.store.cluster;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import reprise.store.kv.LogRecord;
import reprise.store.kv.WriteSet;

/**
 * The sequencer's latest commits, for the gateways that cache rows. Each gets those that it lacks
 * with its next snapshot, so its cache is never behind one. What is left out empties its cache.
 */
final class RecentCommits {
  /** They can all go into one answer. */
  private static final int MOST_BYTES = 2 << 20;

  /** A commit that is larger empties the caches of its tables instead. */
  private static final int MOST_COMMIT_BYTES = 64 << 10;

  private static final int BYTES_PER_ROW = 64;
  private static final int BYTES_PER_COMMIT = 128;
  private static final int MOST_CLIENTS = 4096;

  private final long budget;
  private final Long2ObjectOpenHashMap<WriteSet> commits = new Long2ObjectOpenHashMap<>();

  /** How far each client has been sent them. One that is forgotten only gets some again. */
  private final Long2LongOpenHashMap sent = new Long2LongOpenHashMap();

  /** It holds every timestamp from {@code first} up to but without {@code end}. */
  private long first;

  private long end;
  private long bytes;

  /** Once none of them has been asked for, no more are kept. A replay then pays nothing. */
  private long unaskedBytes = Long.MAX_VALUE;

  RecentCommits(long budgetBytes) {
    budget = Math.min(MOST_BYTES, budgetBytes);
  }

  void add(LogRecord record) {
    if (unaskedBytes > budget) {
      return;
    }
    switch (record) {
      case LogRecord.Committed it -> add(it.timestamp(), bounded(it.writes()));
      case LogRecord.WindowOpened it -> add(it.timestamp(), new WriteSet(List.of()));
      case LogRecord.WindowClosed it -> add(it.timestamp(), new WriteSet(List.of()));
      default -> {}
    }
  }

  /** Those up to a confirmed timestamp that the client has neither applied nor been sent. */
  List<LogRecord.Committed> take(long client, long applied, long confirmed) {
    unaskedBytes = 0;
    long known = Math.max(applied, sent.get(client));
    if (sent.size() > MOST_CLIENTS) {
      sent.clear();
    }
    sent.put(client, Math.max(known, confirmed));
    var found = new ArrayList<LogRecord.Committed>();
    for (long at = Math.max(known + 1, first); at <= confirmed && at < end; at++) {
      found.add(new LogRecord.Committed(at, 0, LogRecord.NO_TICKET, commits.get(at)));
    }
    return found;
  }

  private void add(long timestamp, WriteSet writes) {
    if (timestamp != end) {
      commits.clear();
      bytes = 0;
      first = timestamp;
    }
    end = timestamp + 1;
    commits.put(timestamp, writes);
    bytes += weigh(writes);
    unaskedBytes += weigh(writes);
    while (bytes > budget) {
      bytes -= weigh(commits.remove(first++));
    }
  }

  private static long weigh(WriteSet writes) {
    return BYTES_PER_COMMIT + writes.bytes(BYTES_PER_ROW);
  }

  private static WriteSet bounded(WriteSet writes) {
    return weigh(writes) <= MOST_COMMIT_BYTES
        ? writes
        : new WriteSet(
            writes.tables().stream()
                .map(it -> new WriteSet.TableWrites(it.table(), WriteSet.Scope.CLEAR, List.of()))
                .toList());
  }
}
