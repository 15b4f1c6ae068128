package reprise.postgres.analysis.tables;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.connection.WorkQueue;
import reprise.postgres.raw.Snapshot;

/**
 * Feeds a capture's row changes to their sinks, all of which work at once. It stays off the common
 * pool, whose threads may all be waiting for it.
 */
final class BackwardScan {
  private static final int PARTS_AHEAD = 32;

  private BackwardScan() {}

  /** {@code sinks} is by table. False if some changes could not be read. */
  static boolean run(RowLog log, Snapshot first, Map<String, List<ChangeSink>> sinks) {
    var backlogs = new HashMap<ChangeSink, WorkQueue>();
    boolean whole =
        log.backward(
            first,
            sinks.keySet(),
            changes -> extract(changes, sinks),
            part ->
                part.forEach(
                    (sink, numbers) ->
                        backlogs
                            .computeIfAbsent(sink, _ -> new WorkQueue(PARTS_AHEAD))
                            .add(
                                it ->
                                    it.thenRunAsync(
                                        () -> feed(sink, numbers), Thread::startVirtualThread))));
    backlogs.values().forEach(WorkQueue::await);
    return whole;
  }

  private static Map<ChangeSink, LongList> extract(
      List<RowChange> changes, Map<String, List<ChangeSink>> sinks) {
    var numbers = new HashMap<ChangeSink, LongList>();
    for (RowChange change : changes) {
      for (ChangeSink sink : sinks.getOrDefault(change.table(), List.of())) {
        sink.extract(change, numbers.computeIfAbsent(sink, _ -> new LongArrayList()));
      }
    }
    return numbers;
  }

  private static void feed(ChangeSink sink, LongList numbers) {
    for (LongIterator each = numbers.iterator(); each.hasNext(); ) {
      sink.take(each);
    }
  }
}
