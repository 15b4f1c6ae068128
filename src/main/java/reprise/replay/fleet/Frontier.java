package reprise.replay.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.plan.build.GrowingPlan;
import reprise.plan.format.Plan;
import reprise.replay.Slicer;
import reprise.replay.coordinator.EarlyFindings;
import reprise.runtime.Futures;

/** Keeps up with a capture that records, and chooses the cuts of the slices that follow it. */
final class Frontier {
  /**
   * A backlog is shared in slices of at least so many requests, and what the stop leaves in smaller
   * ones.
   */
  private static final long FEWEST_OF_A_BACKLOG = 300_000;

  private static final long FEWEST_AT_THE_STOP = 80_000;

  /** A slice has at least this fraction of all before it, so a long capture has few more slices. */
  private static final int LEAST_SHARE = 1024;

  final Slicer.Following slicer;
  final EarlyFindings findings;
  private final GrowingPlan growing;
  private final Manifest recording;
  private final TreeMap<Long, Instant> times = new TreeMap<>();
  private Manifest capture;
  private Plan plan;
  private int chunks;
  private long lastCut = 1;
  private String held = "";
  private boolean holdsLastSlice;
  private CompletableFuture<?> planStored = Futures.done();

  Frontier(GrowingPlan growing, Plan first, Slicer.Following slicer, Manifest recording) {
    this.growing = growing;
    this.slicer = slicer;
    this.recording = recording;
    capture = recording;
    plan = first;
    findings = new EarlyFindings(growing);
    times.put(0L, Instant.ofEpochMilli(recording.opening().wallMicros() / 1000));
  }

  /** As far as it can be replayed. */
  Manifest capture() {
    return capture;
  }

  Plan plan() {
    return plan;
  }

  /** Whether the capture has stopped, and all of it is planned. */
  boolean isWhole() {
    return chunks > 0 && capture.state() == Manifest.State.COMPLETE;
  }

  boolean holdsLastSlice() {
    return holdsLastSlice;
  }

  /** The report needs the finished plan, and makes it if this has failed. */
  CompletableFuture<?> planStored() {
    return planStored;
  }

  /** About when production ran that request. */
  Instant timeOf(long position) {
    Map.Entry<Long, Instant> before = requireNonNull(times.floorEntry(position));
    Map.Entry<Long, Instant> after = times.higherEntry(position);
    if (after == null) {
      return growing.until();
    }
    double share = (double) (position - before.getKey()) / (after.getKey() - before.getKey());
    return before
        .getValue()
        .plusMillis(
            (long) (share * Duration.between(before.getValue(), after.getValue()).toMillis()));
  }

  /** What keeps a slice from ending later than it can, in words, or empty. */
  String held() {
    return held.isEmpty() ? "" : "; no cut lies after request " + held;
  }

  Duration pause() {
    return growing.isCaughtUp() ? GrowingPlan.PAUSE : Duration.ZERO;
  }

  /** Tells whether more has been published. It fails as {@link GrowingPlan#advance} does. */
  CompletableFuture<Boolean> advance() {
    return isWhole()
        ? completedFuture(false)
        : growing
            .advance()
            .thenCompose(_ -> takeIn(growing.soFar(), growing.complete().orElse(null)));
  }

  /** Fails if the order has been withdrawn, or the capture has a gap. */
  CompletableFuture<?> requireStanding() {
    return isWhole() ? Futures.done() : growing.requireStanding();
  }

  private CompletableFuture<Boolean> takeIn(Plan soFar, @Nullable Manifest stopped) {
    if (stopped != null && growing.isCaughtUp()) {
      return slicer
          .comparesInLastSlice(stopped)
          .thenApply(
              holds -> {
                holdsLastSlice = holds;
                planStored = growing.finish().handle((_, _) -> Done.DONE);
                return moveTo(
                    soFar, new Slicer.Following.Published(stopped, soFar.requests() + 1, ""));
              });
    }
    return stopped != null || soFar.chunks() == chunks
        ? completedFuture(false)
        : slicer.soFar(recording, soFar.requests()).thenApply(it -> moveTo(soFar, it));
  }

  private boolean moveTo(Plan soFar, Slicer.Following.Published published) {
    plan = soFar;
    chunks = soFar.chunks();
    if (growing.isCaughtUp()) {
      times.put(soFar.requests(), growing.until());
    }
    capture = published.capture();
    lastCut = published.lastCut();
    held = published.held();
    return true;
  }

  /** The next cuts after that position: none, one, or once the capture has stopped all the rest. */
  CompletableFuture<List<Long>> cutsAfter(long from, int databases) {
    long left = lastCut - from;
    if (left <= (isWhole() ? 0 : from / LEAST_SHARE)) {
      return completedFuture(List.of());
    } else if (isWhole()) {
      return slicer
          .allowedCuts(capture, Shares.cuts(capture, from, lastCut, databases, FEWEST_AT_THE_STOP))
          .thenApply(all -> all.stream().filter(it -> it > from).distinct().sorted().toList());
    }
    long last = lastCut;
    return databases == 1 || left < 2 * FEWEST_OF_A_BACKLOG
        ? completedFuture(List.of(last))
        : slicer
            .cutNear(capture, from + Math.max(FEWEST_OF_A_BACKLOG, left / (2L * databases)))
            .thenApply(near -> List.of(near > from ? near : last));
  }
}
