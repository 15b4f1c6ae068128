package reprise.postgres.ordering;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.TreeMap;
import reprise.model.Request;
import reprise.postgres.objects.Doubt;
import reprise.postgres.objects.Footprint;
import reprise.postgres.raw.Drift;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * No probe can follow a failure, so its time is its gateway's estimate, which lags. A transaction
 * that comes wholly after it in the order may then be its cause. Each failure waits here until the
 * latest time that it can have had, and is in doubt if such a commit comes.
 */
final class LateCauses {
  /** A probe reads the clock a little after it has taken its snapshot. */
  private static final long PROBE_MICROS = 100_000;

  private record Failed(Action action, Step judged, Runnable release) {}

  private final Doubts doubts;
  private final TreeMap<Long, List<Failed>> byLatestTime = new TreeMap<>();

  LateCauses(Doubts doubts) {
    this.doubts = doubts;
  }

  /** Runs {@code release} once the step's check is final. */
  void watch(Action action, Step judged, Runnable release) {
    if (action.failed() && action.mayBeTried() && judged.check == Request.Check.EXACT) {
      byLatestTime
          .computeIfAbsent(latestTime(action.call), _ -> new ArrayList<>(1))
          .add(new Failed(action, judged, release));
    } else {
      release.run();
    }
  }

  void committed(Transaction transaction) {
    for (List<Failed> failures : byLatestTime.tailMap(transaction.closing).values()) {
      for (Failed it : failures) {
        if (it.judged.check == Request.Check.EXACT
            && it.action.transaction.client != transaction.client
            && Footprint.Cells.overlap(it.action.footprint.uses, transaction.changes)) {
          doubts.judge(it.judged, EnumSet.of(Doubt.RACED), it.action.call.statement);
        }
      }
    }
  }

  void observe(Snapshot snapshot) {
    releaseBefore(snapshot.clock() - PROBE_MICROS);
  }

  void releaseBefore(long time) {
    while (!byLatestTime.isEmpty() && byLatestTime.firstKey() < time) {
      byLatestTime.pollFirstEntry().getValue().forEach(it -> it.release.run());
    }
  }

  private static long latestTime(Exchange call) {
    return call.before != null
        ? call.before.clock() + call.outcome.micros()
        : call.end + (call.now == 0 ? 0 : Drift.bothWays(call.end - call.now));
  }
}
