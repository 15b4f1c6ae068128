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
 * probes as a write does. If those differ, a replay finds its place between them.
 */
record PlainRead(Recording recording, ReadHistory history, long key) {
  PlainRead(Recording recording, ReadHistory history, List<byte @Nullable []> arguments) {
    this(recording, history, HotResults.keyOf(history.hash, arguments));
  }

  /** Among a hot row's many places, a wrong result might fit one. */
  boolean needsAPin() {
    return history.needsAPin() || recording.hotResults.isHot(key, recording.env.nanoTime());
  }

  /** Learns from its record. */
  void finished(Exchange record, boolean pinned) {
    Snapshot before = record.before;
    Snapshot after = record.after;
    if (record.outcome.failed()
        || record.notices != NoticeDigest.NONE
        || !record.warnings.isEmpty()) {
      history.ranOddly();
      return;
    }
    recording.hotResults.note(key, record.outcome.digest(), recording.env.nanoTime());
    if (before == null || after == null) {
      return;
    }
    boolean missed = before.finished() != after.finished() || record.endedWhileBinding > 0;
    if (pinned) {
      history.ranPinned(record.outcome.micros(), missed);
    } else {
      history.ranUnpinned(after.clock() - before.clock(), missed);
    }
  }
}
