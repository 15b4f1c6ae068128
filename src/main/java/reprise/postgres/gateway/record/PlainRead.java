package reprise.postgres.gateway.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.probe.HotResults;
import reprise.postgres.gateway.statement.ReadHistory;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.result.NoticeDigest;

/**
 * One run of a query that has no effect. Unless it needs a {@link SnapshotPin}, it goes between two
 * probes as a write does, or as a {@link PassiveRead}. If a commit changes its rows meanwhile, a
 * replay finds its place.
 */
record PlainRead(Recording recording, ReadHistory history, long key) {
  /** A driver may change its result's {@code formats}, and with them its digest. */
  PlainRead(
      Recording recording,
      ReadHistory history,
      List<byte @Nullable []> arguments,
      List<Integer> formats) {
    this(recording, history, HotResults.keyOf(history.hash + formats.hashCode(), arguments));
  }

  /** Among a hot row's many places, a wrong result might fit one. */
  boolean needsAPin() {
    return history.needsAPin() || recording.hotResults.isHot(key, recording.env.nanoTime());
  }

  double changesASecond(long nanos) {
    return Math.max(history.changes.perSecond(), recording.hotResults.changesASecond(key, nanos));
  }

  /** Learns from its record. {@code tripMicros} passed between its pin and its Execute. */
  void finished(Exchange record, boolean pinned, long tripMicros) {
    Snapshot before = record.before;
    Snapshot after = record.after;
    if (record.outcome.failed()
        || record.notices != NoticeDigest.NONE
        || !record.warnings.isEmpty()) {
      history.ranOddly();
      return;
    }
    recording.hotResults.note(
        key, record.outcome.digest(), recording.env.nanoTime(), history.changes);
    history.ran(record.outcome.micros(), recording.analystIfBusy());
    if (before == null || after == null) {
      return;
    }
    boolean missed = before.finished() != after.finished() || record.endedWhileBinding > 0;
    if (pinned) {
      history.ranPinned(after.clock() - before.clock() - tripMicros, missed);
    } else {
      history.ranUnpinned(after.clock() - before.clock(), missed);
    }
  }
}
