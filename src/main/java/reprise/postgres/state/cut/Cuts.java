package reprise.postgres.state.cut;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Uncertainty;
import reprise.model.Failure;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.StoredCapture;
import reprise.replay.RowChanges;

/** Where one capture can be cut, and the commits between its cuts. Use it off the loop. */
public final class Cuts {
  private static final Logger LOG = LoggerFactory.getLogger(Cuts.class);

  public final StoredCapture capture;
  public final CutIndex index;
  public final CaptureBoundary beginning;

  /** The cut after the last request. */
  public final long end;

  private @Nullable RowIndex rows;

  /** Refused unless the capture can be cut. */
  public Cuts(StoredCapture capture) {
    this.capture = capture;
    CaptureStart start = capture.start;
    if (capture.whole.rowUse().isEmpty()) {
      throw none(
          capture
              .whole
              .whyRowsAreLost()
              .map(why -> "its row changes were lost: " + why)
              .orElse(
                  "it has no row changes: it was started with --no-row-changes, or production did"
                      + " not allow them. docs/reference/postgres-row-changes.md lists what they"
                      + " need"));
    }
    index =
        CutIndex.open(start.loop, start.vault, start.folder, capture.whole.generation().prefix())
            .orElseThrow(() -> none("an earlier release stopped it, and noted no cuts"));
    Uncertainty obstacle = index.obstacle().orElse(null);
    if (obstacle != null && !index.hasWorkBefore(obstacle.first())) {
      throw none(obstacle.detail());
    }
    beginning = start.moment();
    var changes = new RowChanges(start.loop.env(), start.vault);
    end = start.loop.call(() -> changes.evenCuts(capture.manifest, 1)).getLast();
  }

  static Failure none(String why) {
    return Failure.refused("the capture can only be replayed whole: " + why);
  }

  /** The nearest cut at or before a position. */
  public long allowed(long wished) {
    if (wished == end) {
      return end;
    }
    // A transaction's snapshot, or a try, may have a step before its first request.
    long cut =
        index.across(wished).stream()
            .filter(it -> it.opening() == wished)
            .mapToLong(Span::first)
            .reduce(wished, Math::min);
    Uncertainty obstacle = index.obstacle().orElse(null);
    if (obstacle != null && obstacle.first() < cut) {
      cut = obstacle.first();
      LOG.warn("the cut at request {} moves back to {}: {}", wished, cut, obstacle.detail());
    }
    Optional<CutIndex.Pin> pin = index.pinAt(cut);
    pin.ifPresent(
        it ->
            LOG.warn(
                "the cut at request {} moves back to {}: up to request {}, a session has {}",
                wished,
                it.first(),
                it.last(),
                it.what()));
    return pin.map(CutIndex.Pin::first).orElse(cut);
  }

  /** The last cut whose earlier transactions have all ended by this request. */
  public long below(long judged) {
    long next = Math.clamp(judged, 0, Math.max(0, end - 2)) + 1;
    return allowed(index.across(next).stream().mapToLong(Span::first).reduce(next, Math::min));
  }

  /** The last position up to which all that production did can be repeated. */
  public long reach() {
    return index.obstacle().map(Uncertainty::first).orElse(end);
  }

  /** Those that commit from one position up to another. */
  public List<Redefinition> redefinitions(long from, long to) {
    return index.redefinitions().stream()
        .filter(it -> from <= it.commit() && it.commit() < to)
        .toList();
  }

  /** Tells the IDs of the transactions that commit from one position up to another. */
  public LongPredicate commitsBetween(long from, long to) {
    long lowest = beginning.snapshot().lowestUnseen();
    var commits = new BitSet();
    index.commits(from, to).forEach(xid -> commits.set(Math.toIntExact(xid - lowest)));
    return xid -> xid >= lowest && commits.get(Math.toIntExact(xid - lowest));
  }

  /** Refused unless they can be read. */
  public List<RowChange> changesOf(long xid) {
    return rows()
        .find(xid)
        .orElseThrow(
            () ->
                none(
                    "transaction "
                        + xid
                        + " made row changes of over 128 MiB, or in an unknown form"))
        .changes();
  }

  /** Whether each commit of the row changes has its place among the requests. */
  public boolean placeEveryCommit() {
    Snapshot last = capture.end.moment().snapshot();
    return LongStream.range(beginning.snapshot().lowestUnseen(), last.xmax())
            .filter(last::sees)
            .filter(rows()::has)
            .count()
        == index.commits(1, end).count();
  }

  public synchronized RowIndex rows() {
    if (rows == null) {
      rows = RowIndex.onDemand(capture.whole.rowLog().orElseThrow(), beginning.snapshot());
    }
    return rows;
  }
}
