package reprise.replay.fleet;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.read.PlanRepair;
import reprise.replay.Cut;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Replays;
import reprise.replay.coordinator.SliceListener;
import reprise.run.Finding;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/**
 * One test database of the fleet, or one seat on its server. Its coordinator counts every request's
 * latency, which would fill a loop that several shared, so it has its own. Calls and answers are on
 * the caller's loop.
 */
final class Member {
  private final Env caller;
  private final Env loop;
  private final Cluster cluster;
  private final Fleet.Backend backend;
  private final PlanRepair repair;
  private final @Nullable String reservedFor;

  // These belong to its own loop.
  private @Nullable Clients clients;
  private LongConsumer listener = _ -> {};

  private record Clients(TestDatabase database, Replays replays) {}

  Member(
      Env caller,
      Cluster cluster,
      Fleet.Backend backend,
      PlanRepair repair,
      @Nullable String reservedFor) {
    this.reservedFor = reservedFor;
    this.caller = caller;
    this.cluster = cluster;
    this.backend = backend;
    this.repair = repair;
    loop =
        caller.fork(
            "test-database-"
                + cluster.testDatabase()
                + (cluster.seat() == 0 ? "" : "-" + cluster.seat()));
  }

  int number() {
    return cluster.testDatabase();
  }

  CompletableFuture<Boolean> answers() {
    return onLoop(() -> clients().database.answers());
  }

  CompletableFuture<List<Cut>> cuts(Manifest capture, List<Long> positions) {
    return onLoop(() -> clients().database.slicer().cuts(capture, positions, Progress.NONE));
  }

  CompletableFuture<Boolean> goesOnForward(Manifest capture) {
    return cluster.usesPostgres()
        ? onLoop(() -> clients().database.slicer().goesOnForward(capture))
        : CompletableFuture.completedFuture(false);
  }

  CompletableFuture<Done> restore(Manifest capture, Cut cut, List<Cut> known) {
    return onLoop(() -> clients().replays.restoreSlice(capture, cut, known));
  }

  /**
   * @param replayed hears how many requests are judged, from the end of the restore on
   * @param more is called on the caller's loop too
   */
  CompletableFuture<RunResult> replay(
      Manifest capture, RunInfo info, List<Cut> cuts, LongConsumer replayed, SliceListener more) {
    return onLoop(
        () -> {
          listener = done -> caller.execute(() -> replayed.accept(done));
          clients().replays.tell(onCaller(more));
          return clients().replays.startSlice(capture, info, cuts);
        });
  }

  private SliceListener onCaller(SliceListener heard) {
    return new SliceListener() {
      @Override
      public void reached(long position) {
        caller.execute(() -> heard.reached(position));
      }

      @Override
      public void found(List<Finding> mismatches) {
        caller.execute(() -> heard.found(mismatches));
      }
    };
  }

  CompletableFuture<TestDatabase.FinalState> doubtCuts(Manifest stopped, String run) {
    return onLoop(() -> ((Slicer.Following) clients().database.slicer()).doubtCuts(stopped, run));
  }

  /** Ends whatever work it has had done elsewhere. */
  void close() {
    if (cluster.usesPostgres()) {
      loop.execute(() -> clients().database.slicer().close());
    }
  }

  /** Ends the replay that is under way as soon as it can. Completes once its findings are saved. */
  CompletableFuture<Done> abandon() {
    return onLoop(() -> clients().replays.abandon());
  }

  /** Whether its server answers within that time. A store's gates tell that of it. */
  CompletableFuture<Boolean> returnsWithin(Duration patience) {
    if (!cluster.usesPostgres()) {
      return CompletableFuture.completedFuture(true);
    }
    return Futures.retry(
            caller,
            patience,
            () ->
                answers()
                    .thenCompose(
                        answers ->
                            answers
                                ? Futures.done()
                                : CompletableFuture.failedFuture(Failure.unreachable("no answer"))))
        .handle((_, away) -> away == null);
  }

  CompletableFuture<Optional<String>> remarkOnFailure() {
    return onLoop(() -> clients().database.slicer().remarkOnFailure());
  }

  CompletableFuture<Done> vacate() {
    return cluster.seat() == 0
        ? Futures.done()
        : onLoop(() -> clients().database.slicer().vacate());
  }

  private Clients clients() {
    if (clients == null) {
      TestDatabase database = backend.testDatabase(loop, cluster);
      // With one test database there is nothing to spread, and the command has the larger heap.
      if (cluster.usesPostgres() && cluster.testDatabases().size() > 1) {
        database.slicer().shareOut();
      }
      Progress progress =
          (phase, done, _, _) -> {
            if (phase.equals(Replays.PHASE)) {
              listener.accept(done);
            }
          };
      Vault vault = Vaults.connect(loop, cluster);
      var replays = new Replays(loop, cluster, vault, database, progress, repair.on(loop, vault));
      if (reservedFor != null) {
        replays.relyOnReservationOf(reservedFor);
      }
      clients = new Clients(database, replays);
    }
    return clients;
  }

  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> work) {
    return Futures.done()
        .thenComposeAsync(_ -> work.get(), loop)
        .whenCompleteAsync((_, _) -> {}, caller);
  }
}
