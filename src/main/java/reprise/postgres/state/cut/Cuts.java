package reprise.postgres.state.cut;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Failure;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.logical.Xids;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentFacts;
import reprise.postgres.state.stored.StoredCapture;
import reprise.replay.RowChanges;

/** Where one capture can be cut, and the commits between its cuts. Use it off the loop. */
public final class Cuts {
  private static final Logger LOG = LoggerFactory.getLogger(Cuts.class);

  /** So many requests take a server some seconds. */
  private static final long LONG_OVERRUN = 100_000;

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

  /** Those of a capture that records, as if it had stopped where its index ends. */
  public Cuts(CaptureStart start, Manifest soFar, GrowingCuts.Prefix prefix) {
    capture =
        new StoredCapture(start, soFar, SegmentFacts.newest(start).orElseThrow(), prefix.rows());
    index = prefix.index();
    beginning = start.moment();
    end = prefix.end();
  }

  static Failure none(String why) {
    return Failure.refused("the capture can only be replayed whole: " + why);
  }

  /** Whether they are of that capture, and if it records, of as much of it. */
  public boolean isOf(Manifest other) {
    Manifest own = capture.manifest;
    return own.folder().equals(other.folder())
        && own.state() == other.state()
        && own.requests() == other.requests();
  }

  /** The nearest cut at or before a position. */
  public long allowed(long wished) {
    return allowed(wished, why -> LOG.warn("the cut at request {} moves back to {}", wished, why));
  }

  /** {@code moved} hears each position that it moves back to, and why. */
  public long allowed(long wished, Consumer<String> moved) {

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
      moved.accept(cut + ": " + obstacle.detail());
    }
    Optional<CutIndex.Pin> pin = index.pinAt(cut);
    pin.ifPresent(
        it ->
            moved.accept(
                "%d: up to request %d, a session has %s"
                    .formatted(it.first(), it.last(), it.what())));

    return pin.map(CutIndex.Pin::first).orElse(cut);
  }

  /** Whether a cut that was allowed while the capture recorded still is. */
  public boolean stands(long cut) {
    return cut == 1 || cut == end || (cut <= reach() && index.pinAt(cut).isEmpty());
  }

  /** The last cut whose earlier transactions have all ended by this request. */
  public long below(long judged) {
    return allowed(beforeOpen(judged));
  }

  /** The same, though perhaps not allowed. */
  public long beforeOpen(long judged) {
    long next = Math.clamp(judged, 0, Math.max(0, end - 2)) + 1;
    return index.across(next).stream().mapToLong(Span::first).reduce(next, Math::min);
  }

  /**
   * A slice runs on until its own transactions have ended. So a cut inside a long one moves to the
   * nearer of its ends, unless that lies past a neighbouring cut.
   */
  public long pastLongTransaction(long previous, long cut, long next) {
    Span longest =
        index.across(cut).stream().max(Comparator.comparingLong(Span::last)).orElse(null);
    if (longest == null || longest.last() - cut < LONG_OVERRUN) {
      return cut;
    } else if (longest.first() > previous && cut - longest.first() < longest.last() - cut) {
      return longest.first();
    }
    return longest.last() + 1 < next ? longest.last() + 1 : cut;
  }

  /** Whether a slice from that cut must hold a commit of over so many bytes of text. */
  public boolean holdsCommitOver(long cut, long bytes) {
    return LongStream.concat(
            index.across(cut).stream().mapToLong(Span::xid),
            index.redefinitions().stream().mapToLong(Redefinition::xid))
        .anyMatch(xid -> xid != 0 && rows().exceeds(xid, bytes));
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
  public Xids commitsBetween(long from, long to) {
    var commits = new Xids(beginning.snapshot().lowestUnseen());
    index.addCommits(from, to, commits);
    return commits;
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
