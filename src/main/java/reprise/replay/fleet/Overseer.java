package reprise.replay.fleet;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.model.Done;
import reprise.replay.coordinator.TestGateways;
import reprise.replay.protocol.GateControl.Wish;
import reprise.replay.protocol.Oversight;
import reprise.replay.protocol.RunStatus;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Keeps a sliced run's heartbeat with every test database, and takes users' wishes. */
final class Overseer {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final Duration SILENCE = Duration.ofSeconds(3);

  final CompletableFuture<Done> cancelled = new CompletableFuture<>();

  private final Env env;
  private final Map<Integer, TestGateways> gates = new TreeMap<>();
  private final Map<Integer, Long> heardNanos = new TreeMap<>();
  private boolean paused;
  private boolean ended;

  Overseer(Env env, Cluster cluster) {
    this.env = env;
    cluster
        .testDatabases()
        .forEach(one -> gates.put(one.testDatabase(), new TestGateways(env, one)));
  }

  /** Completes once every database has answered, or has had its time to. */
  CompletableFuture<?> start(Supplier<RunStatus> status) {
    return Futures.all(gates.keySet().stream().map(database -> beat(database, status)).toList());
  }

  private CompletableFuture<Done> beat(int database, Supplier<RunStatus> status) {
    if (ended) {
      return Futures.done();
    }
    return Objects.requireNonNull(gates.get(database))
        .askAll(Oversight.METHOD, new Oversight(status.get()))
        .handle(
            (answers, error) -> {
              if (error == null && !answers.isEmpty()) {
                heardNanos.put(database, env.nanoTime());
                answers.values().forEach(this::obey);
              }
              env.schedule(INTERVAL, () -> beat(database, status));
              return Done.DONE;
            });
  }

  private void obey(Oversight.Answer answer) {
    if (answer.wish() == Wish.CANCEL) {
      cancelled.complete(Done.DONE);
    } else if (answer.wish() != null) {
      paused = answer.wish() == Wish.PAUSE;
    }
  }

  boolean isPaused() {
    return paused;
  }

  boolean answers(int database) {
    Long heard = heardNanos.get(database);
    return heard != null && env.nanoTime() - heard < SILENCE.toNanos();
  }

  List<Integer> answering() {
    return gates.keySet().stream().filter(this::answers).toList();
  }

  /** Stops the heartbeat, and leaves the gates to another command. */
  void withdraw() {
    ended = true;
  }

  /** Frees the databases that answer, and closes any sessions that the run has left there. */
  CompletableFuture<Done> end() {
    withdraw();
    return Futures.all(
            answering().stream()
                .map(database -> Objects.requireNonNull(gates.get(database)))
                .map(
                    one ->
                        one.clear()
                            .thenCompose(_ -> one.askAll(Oversight.METHOD, new Oversight(null))))
                .toList())
        .handle((_, _) -> Done.DONE);
  }
}
