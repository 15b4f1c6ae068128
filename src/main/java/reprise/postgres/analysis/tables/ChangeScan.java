package reprise.postgres.analysis.tables;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.connection.WorkQueue;
import reprise.postgres.raw.Snapshot;

/**
 * Feeds their sinks the row changes that they have yet to take. All work at once. It stays off the
 * common pool, whose threads may all be waiting for it.
 */
final class ChangeScan {
  private static final int PARTS_AHEAD = 32;

  private ChangeScan() {}

  /** {@code sinks} is by table. False if some changes could not be read. */
  static boolean run(RowLog log, Snapshot first, Map<String, List<ChangeSink>> sinks) {
    List<ChangeSink> all = sinks.values().stream().flatMap(List::stream).toList();
    var backlogs = new HashMap<ChangeSink, WorkQueue>();
    boolean whole =
        log.scan(
            first,
            all.stream().mapToInt(it -> it.parts).min().orElse(log.seal.parts()),
            (table, part) -> isWanted(sinks.get(table), part),
            (changes, part) -> extract(changes, part, sinks),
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
    all.forEach(it -> it.parts = log.seal.parts());
    return whole;
  }

  private static boolean isWanted(@Nullable List<ChangeSink> sinks, int part) {
    for (int i = 0; sinks != null && i < sinks.size(); i++) {
      if (sinks.get(i).parts <= part) {
        return true;
      }
    }
    return false;
  }

  private static Map<ChangeSink, LongList> extract(
      List<RowChange> changes, int part, Map<String, List<ChangeSink>> sinks) {
    var numbers = new HashMap<ChangeSink, LongList>();
    for (RowChange change : changes) {
      for (ChangeSink sink : sinks.getOrDefault(change.table(), List.of())) {
        if (sink.parts <= part) {
          sink.extract(change, numbers.computeIfAbsent(sink, _ -> new LongArrayList()));
        }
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
