package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/**
 * Stops a capture that was given a length, as {@code capture stop} would. Each planner has one,
 * since a stop's work must not slow a gateway. The time is kept with the capture, so it outlives
 * commands and restarts.
 */
public final class StopTimer {
  private static final Logger LOG = LoggerFactory.getLogger(StopTimer.class);
  private static final String DUE = "due";
  private static final Method<Done, Done> CHECK = Method.of("capture.timer.check", Codec.DONE);
  private static final Method<String, Done> SET = Method.of("capture.timer.set", Codec.STRING);
  private static final Duration FOR_A_PLANNER = Duration.ofSeconds(20);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);

  /** A stop reads the tables before it ends the recording, and two should not do so at once. */
  private static final Duration FOR_THE_ONE_BEFORE = Duration.ofMinutes(5);

  private final Env env;
  private final Vault vault;
  private final Captures captures;
  private final CaptureSource source;
  private final Duration delay;
  private final Set<String> watched = new HashSet<>();

  /** {@code rank} is this planner's place among them, from 0. */
  public StopTimer(Env env, Vault vault, CaptureSource source, int rank) {
    this.env = env;
    this.vault = vault;
    this.source = source;
    captures = new Captures(env, vault);
    delay = FOR_THE_ONE_BEFORE.multipliedBy(rank);
  }

  public void answer(RpcServer control) {
    control.on(CHECK, done -> source.requireReach().thenApply(_ -> done)).answer(SET, this::watch);
    persist(
        () ->
            captures
                .openFolders()
                .thenApply(
                    folders -> {
                      folders.forEach(this::watch);
                      return false;
                    }));
  }

  /** A start's side. */
  public record Setting(Env env, Cluster cluster, Duration length) {
    /** Fails unless a planner could stop a capture. */
    public CompletableFuture<Done> check() {
      return askPlanners(CHECK, Done.DONE);
    }

    /** Comes before the start succeeds, so that no capture is left without its time. */
    public CompletableFuture<Done> set(Vault vault, String folder, CaptureSource.Opening opening) {
      return vault
          .put(folder, DUE, Codec.LONG.encode(dueMicros(opening)))
          .thenCompose(_ -> askPlanners(SET, folder));
    }

    public long dueMicros(CaptureSource.Opening opening) {
      return opening.wallMicros() + length.toMillis() * 1000;
    }

    private <Q> CompletableFuture<Done> askPlanners(Method<Q, Done> method, Q request) {
      List<CompletableFuture<String>> failures =
          cluster.nodes(Node.Role.PLANNER).stream()
              .map(
                  planner -> {
                    var client = new RpcClient(env, planner.control());
                    return client
                        .call(method, request, FOR_A_PLANNER)
                        .thenApply(_ -> "")
                        .exceptionally(error -> planner.name() + ": " + Failure.describe(error))
                        .whenComplete((_, _) -> client.close());
                  })
              .toList();
      return Futures.all(failures)
          .thenApply(
              all -> {
                if (!all.contains("")) {
                  throw Failure.unreachable(
                      "--for needs a planner that runs and can reach production, to stop the"
                          + " capture. "
                          + String.join(". ", all));
                }
                all.stream()
                    .filter(it -> !it.isEmpty())
                    .forEach(it -> LOG.warn("the capture may stop some minutes late: {}", it));
                return Done.DONE;
              });
    }
  }

  private Done watch(String folder) {
    if (watched.add(folder)) {
      persist(() -> look(folder));
    }
    return Done.DONE;
  }

  /** Repeats the step until it gives false. */
  private void persist(Supplier<CompletableFuture<Boolean>> step) {
    Futures.done()
        .thenCompose(_ -> step.get())
        .whenComplete(
            (again, error) -> {
              if (error != null) {
                LOG.info("a capture's timer will try again: {}", Failure.describe(error));
              }
              if (error != null || again) {
                env.schedule(BETWEEN_LOOKS, () -> persist(step));
              }
            });
  }

  /** Returns whether to look again. */
  private CompletableFuture<Boolean> look(String folder) {
    var capture = new CaptureFolder(env, vault, folder);
    return capture
        .start()
        .thenCompose(
            start ->
                start.isEmpty()
                    ? capture.isLive()
                    : capture
                        .manifest()
                        .thenCompose(
                            verdict ->
                                verdict.isPresent() || start.get().opening() == null
                                    ? completedFuture(Optional.<byte[]>empty())
                                    : vault.get(folder, DUE))
                        .thenCompose(
                            due ->
                                due.isEmpty()
                                    ? completedFuture(false)
                                    : stopAt(capture, Codec.LONG.decode(due.get()))));
  }

  private CompletableFuture<Boolean> stopAt(CaptureFolder capture, long dueMicros) {
    Duration left = Duration.ofMillis((dueMicros - env.wallMicros()) / 1000).plus(delay);
    if (left.compareTo(BETWEEN_LOOKS) > 0) {
      return completedFuture(true);
    }
    return Futures.sleep(env, left.isNegative() ? Duration.ZERO : left)
        .thenCompose(_ -> isMine(capture))
        .thenCompose(
            mine -> {
              if (!mine) {
                return completedFuture(true);
              }
              LOG.info("stopping {}, whose time is up", capture.name());
              return captures.stop(capture.name(), source, Progress.NONE).thenApply(_ -> false);
            });
  }

  /** The name may have gone to another capture. Only the first planner finishes others' stops. */
  private CompletableFuture<Boolean> isMine(CaptureFolder capture) {
    return delay.isZero()
        ? capture.isLive()
        : source.recording().thenApply(folders -> folders.contains(capture.path));
  }
}
