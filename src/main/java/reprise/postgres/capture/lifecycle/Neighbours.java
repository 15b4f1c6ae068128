package reprise.postgres.capture.lifecycle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.SerializableFunction;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.order.doubt.UnseenLockers;
import reprise.postgres.order.merge.Ordering;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.raw.TwoPhaseCommits;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;

/**
 * Tells a segment's statements what ran beside them and after them: other phases of their
 * transactions, other draws from their sequences, and transactions that no gateway recorded.
 */
final class Neighbours {
  private final CaptureStart start;
  private final RecentManifests recent;
  private final Snapshot first;
  private final TwoPhaseCommits twoPhase = new TwoPhaseCommits();
  private final SequenceMovers movers;

  Neighbours(CaptureStart start, RecentManifests recent) {
    this.start = start;
    this.recent = recent;
    first = start.moment().snapshot();
    movers = new SequenceMovers(first);
  }

  /**
   * Takes the newest of the recent manifests.
   *
   * @param twoPhases whether its statements may be such phases
   * @param logRead whether the WAL has been read as far as its seam
   */
  void take(SegmentManifest next, boolean twoPhases, boolean logRead) {
    movers.add(recent.wal(next.walParts()));
    SegmentManifest limit = recent.limit().orElse(null);
    twoPhase.addAll(
        twoPhases ? recent.newest().stream().flatMap(RawBlocks::records) : Stream.empty(),
        limit == null ? 0 : limit.last() ? Long.MAX_VALUE : limit.after(),
        xids -> outcomes(xids, next, logRead));
    if (limit != null) {
      twoPhase.dropEnded(limit.seam());
    }
  }

  /** Whether all is known that assembly and stamping may ask about a record, up to that seam. */
  boolean isDue(Exchange record, SegmentManifest limit) {
    if (limit.last() || record.isHeartbeat() || record.type == Exchange.Type.STILL_OPEN) {
      return true;
    }
    Snapshot seam = limit.seam();
    return Math.max(record.start, record.end + record.overrun) < seam.clock() - Tracker.PROBE_MICROS
        && (record.xid == 0 || !record.is(Exchange.Flag.COMMITS) || seam.sees(record.xid))
        && isBefore(record.before, seam)
        && isBefore(record.after, seam)
        && isBefore(record.bound, seam)
        && !twoPhase.awaitsEnd(record);
  }

  SurvivingRows survivors(
      Schema schema,
      SegmentManifest limit,
      SerializableFunction<SurvivingRows.Wanted, Stream<List<String>>> written,
      @Nullable RowIndex rows) {
    return new SurvivingRows(
        schema,
        written,
        recent::statements,
        recent::records,
        () -> movers.before(limit),
        twoPhase,
        rows);
  }

  UnseenLockers lockers(SegmentManifest limit) {
    return new UnseenLockers(recent.since(), limit.nextXid(), recent::records, this::lockingNoRows);
  }

  /** Follows a segment, once the order has paused. */
  void settle(Ordering ordering) {
    recent.forgetBefore(ordering.oldestOpen());
    movers.settle(recent.since(), ordering::hasShown);
  }

  private static boolean isBefore(@Nullable Snapshot probe, Snapshot seam) {
    return probe == null || probe.finished() <= seam.finished();
  }

  private LongStream lockingNoRows() {
    LongStream.Builder found = LongStream.builder();
    recent
        .wal()
        .forEach(
            writer -> {
              if (writer.lockedNoRows()) {
                found.add(first.widen(writer.xid()));
              }
            });
    StartNotes.read(start.loop, start.vault, start.folder)
        .map(StartNotes::xids)
        .ifPresent(xids -> xids.forEach(it -> found.add(first.widen(it))));
    return found.build();
  }

  /** Whether each has committed, as far as the WAL shows. A chain's parts have no holes. */
  private Map<Long, Boolean> outcomes(Set<Long> xids, SegmentManifest newest, boolean logRead) {
    var committed = new HashMap<Long, Boolean>();
    WalCommits.Summary log =
        recent
            .wal()
            .forEach(
                writer -> {
                  if (xids.contains(first.widen(writer.xid()))) {
                    committed.put(first.widen(writer.xid()), true);
                  }
                });
    if (logRead && (log.whole() || newest.number() > 0)) {
      xids.stream()
          .filter(xid -> !recent.since().sees(xid) && newest.seam().sees(xid))
          .forEach(xid -> committed.putIfAbsent(xid, false));
    }
    return committed;
  }
}
