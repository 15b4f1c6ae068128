package reprise.store.backend.record;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Uncertainty.Cause;
import reprise.gateway.Seat;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Futures;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Window;
import reprise.vault.Refusals;

/**
 * The captures that one gateway incarnation takes part in. It learns of each from the store's
 * answers, so nothing has to arm it.
 */
public final class StoreRecordings {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecordings.class);
  private static final int SEALS_KEPT = 256;

  /** Session numbers from here on are no client's. */
  private static final long FIRST_SPARE_SESSION = 1L << 40;

  private final Clock clock;
  private final Function<String, RequestSink> tapes;
  private final List<StoreRecording> active = new ArrayList<>();
  private final SequencedMap<String, CompletableFuture<Done>> seals = new LinkedHashMap<>();
  public final Unplaced unplaced = new Unplaced();
  private Calls calls = new Calls(Futures.done());
  private long spareSessions;

  /** The snapshots and commits that were asked for between two seals. */
  public static final class Calls {
    private final CompletableFuture<Done> earlier;
    private final CompletableFuture<Done> settled = new CompletableFuture<>();
    private int unsettled = 1;

    private Calls(CompletableFuture<Done> earlier) {
      this.earlier = earlier;
    }

    /** Called once a call's answer has been dealt with. */
    public void settle() {
      if (--unsettled == 0) {
        settled.complete(Done.DONE);
      }
    }
  }

  /** {@code tapes} opens this incarnation's stream in a capture's folder. */
  public StoreRecordings(Clock clock, Function<String, RequestSink> tapes) {
    this.clock = clock;
    this.tapes = tapes;
  }

  /**
   * Seals the stream of a window that the store has closed. Commits under way may still fall in the
   * window, so it waits for them. It may be repeated.
   */
  public CompletableFuture<Done> seal(String folder) {
    CompletableFuture<Done> sealed = seals.get(folder);
    if (sealed == null) {
      sealed = callsSoFar().thenCompose(_ -> finish(folder));
      seals.put(folder, sealed);
      if (seals.size() > SEALS_KEPT) {
        seals.pollFirstEntry();
      }
    }
    return sealed;
  }

  /**
   * Seals every stream of a gateway that has no sessions left and admits no more. A call that
   * failed may have put it on the roster of a window that it never heard of.
   *
   * @param open the folders of the captures that have not been stopped
   */
  public CompletableFuture<Done> retire(List<String> open) {
    return callsSoFar()
        .thenCompose(
            _ -> {
              var folders = new LinkedHashSet<>(open);
              active.forEach(recording -> folders.add(recording.window.folder()));
              seals.forEach(
                  (folder, seal) -> {
                    if (!seal.isDone()) {
                      folders.add(folder);
                    }
                  });
              // Only a capture that was deleted refuses a seal.
              return Futures.all(
                  folders.stream().map(it -> Refusals.orElse(seal(it), Done.DONE)).toList());
            })
        .thenApply(_ -> Done.DONE);
  }

  /**
   * The first step of a seam at a commit of the folder's window. It completes once the snapshots
   * and commits that may be older have been answered.
   */
  public CompletableFuture<Done> beginSeam(String folder, long timestamp) {
    StoreRecording recording = find(folder);
    if (recording != null) {
      recording.beginSeam(timestamp);
    }
    return callsSoFar();
  }

  /** The second step. It keeps a gateway that has served nothing off the window's roster. */
  public CompletableFuture<StoreSegments.Flushed> flush(StoreSegments.Seam seam, String stream) {
    StoreRecording recording = find(seam.folder());
    if (seals.containsKey(seam.folder())) {
      throw Failure.refused("its stream is sealed");
    } else if (recording == null) {
      return CompletableFuture.completedFuture(
          new StoreSegments.Flushed(stream, seam.timestamp(), List.of()));
    }
    recording.saw(seam.timestamp());
    long horizon = Math.min(seam.timestamp(), recording.horizon());
    return recording
        .sink
        .flush(seam.known().getOrDefault(stream, 0))
        .thenApply(blocks -> new StoreSegments.Flushed(stream, horizon, blocks));
  }

  public boolean anyUnsealed() {
    return !active.isEmpty() || !seals.values().stream().allMatch(CompletableFuture::isDone);
  }

  /** The recording that a snapshot asked for at {@code asked} belongs to, if any. */
  public @Nullable StoreRecording ofSnapshot(StoreSnapshot snapshot, long asked) {
    Window window = snapshot.window();
    StoreRecording recording =
        window != null && seals.containsKey(window.folder())
            ? null
            : of(window, snapshot.timestamp());
    unplaced.dropUpTo(asked);
    return recording;
  }

  /**
   * The recording that an answer of the store belongs to. A later one shows a window has closed.
   */
  public @Nullable StoreRecording of(@Nullable Window window, long timestamp) {
    StoreRecording found = window == null ? null : find(window.folder());
    if (found == null && window != null) {
      found = begin(window);
    }
    if (found != null) {
      found.saw(timestamp);
    }
    if (active.size() > (found == null ? 0 : 1)) {
      for (StoreRecording other : List.copyOf(active)) {
        if (other != found && timestamp > other.latest()) {
          seal(other.window.folder());
        }
      }
    }
    return found;
  }

  /** The newest window that is not known to have closed. */
  public @Nullable StoreRecording current() {
    return active.isEmpty() || seals.containsKey(active.getLast().window.folder())
        ? null
        : active.getLast();
  }

  /**
   * Holds back every later seal until a call to the store has {@linkplain Calls#settle settled}.
   */
  public Calls callSent() {
    calls.unsettled++;
    return calls;
  }

  /** A session of its own, for a commit that is settled after its client has gone on. */
  public long spareSession() {
    return Seat.unmarked(FIRST_SPARE_SESSION + spareSessions++);
  }

  private CompletableFuture<Done> callsSoFar() {
    Calls sent = calls;
    CompletableFuture<Done> settled = sent.earlier.thenCompose(_ -> sent.settled);
    calls = new Calls(settled);
    sent.settle();
    return settled;
  }

  private @Nullable StoreRecording find(String folder) {
    for (StoreRecording recording : active) {
      if (recording.window.folder().equals(folder)) {
        return recording;
      }
    }
    return null;
  }

  private StoreRecording begin(Window window) {
    LOG.info("recording into {}", window.folder());
    long opened = clock.micros() - window.ageMicros();
    var recording = new StoreRecording(window, tapes.apply(window.folder()), clock, opened);
    if (window.seat() >= Seat.COUNT) {
      recording.sink.markGap(
          clock.instant(),
          Cause.LATE_GATEWAY,
          "gateways joined the capture more than " + Seat.COUNT + " times");
    }
    active.add(recording);
    unplaced.moveTo(recording);
    return recording;
  }

  private CompletableFuture<Done> finish(String folder) {
    LOG.info("sealing the stream in {}", folder);
    StoreRecording recording = find(folder);
    if (recording != null) {
      recording.cutOff();
      active.remove(recording);
    }
    return (recording == null ? tapes.apply(folder) : recording.sink)
        .seal()
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                LOG.warn("the stream in {} was not sealed: {}", folder, Failure.describe(error));
              }
            });
  }
}
