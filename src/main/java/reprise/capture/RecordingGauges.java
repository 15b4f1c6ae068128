package reprise.capture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.vault.Room;

/**
 * What {@code status} says of the recording, as a node's metrics. No one gateway knows it, since a
 * gap may be another's death. It is kept up only while somebody reads it.
 */
public final class RecordingGauges {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);
  private static final Duration AFTER_A_READ = Duration.ofMinutes(5);

  private record Seen(Optional<CaptureStatus> recording, long diskSeconds, long nanos) {}

  private final Env env;
  private final Cluster cluster;
  private final Captures captures;
  private final CaptureSource source;
  private volatile Seen seen;
  private volatile long readAt;
  private boolean looking;

  public RecordingGauges(Env env, Cluster cluster, Captures captures, CaptureSource source) {
    this.env = env;
    this.cluster = cluster;
    this.captures = captures;
    this.source = source;
    seen = new Seen(Optional.empty(), -1, env.nanoTime());
  }

  public void register() {
    ofRecording("capture_recording", "1 while a capture has no verdict", _ -> 1);
    ofRecording("capture_gaps", "Its gaps so far", it -> it.capture().gaps().size());
    ofRecording("capture_requests", "Its confirmed requests", it -> it.capture().requests());
    ofRecording(
        "capture_row_changes_lost",
        "1 once it has lost its row changes",
        it -> it.rowChangesLost() == null ? 0 : 1);
    env.metrics()
        .gauge(
            "capture_disk_seconds_left",
            "Until a recorder's disk is full at the present rate, or -1 if unknown",
            () -> seen.diskSeconds);
    env.metrics()
        .gauge(
            "capture_status_age_seconds",
            "Since the capture's figures were last found out",
            () -> {
              readAt = env.nanoTime();
              env.execute(this::wake);
              return Duration.ofNanos(env.nanoTime() - seen.nanos).toSeconds();
            });
  }

  private void ofRecording(String name, String help, ToLongFunction<CaptureStatus> figure) {
    env.metrics().gauge(name, help, () -> seen.recording.stream().mapToLong(figure).sum());
  }

  private void wake() {
    if (!looking) {
      look();
    }
  }

  /** A failure leaves the figures to age. */
  private void look() {
    looking = env.nanoTime() - readAt < AFTER_A_READ.toNanos();
    if (looking) {
      recording()
          .thenCombine(
              Room.tightest(env, cluster),
              (status, room) ->
                  seen = new Seen(status, room.map(Room::secondsLeft).orElse(-1L), env.nanoTime()))
          .whenComplete((_, _) -> env.schedule(BETWEEN_LOOKS, this::look));
    }
  }

  private CompletableFuture<Optional<CaptureStatus>> recording() {
    return captures
        .list()
        .thenCompose(
            all ->
                all.stream()
                    .filter(it -> it.state() == Manifest.State.RECORDING)
                    .findFirst()
                    .map(it -> source.soFar(it).thenApply(Optional::of))
                    .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
  }
}
