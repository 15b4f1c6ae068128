package reprise.faults;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import reprise.faults.check.Fact;
import reprise.model.Done;
import reprise.model.Json;
import reprise.model.Outcome;
import reprise.node.Roles;
import reprise.plan.format.Step;
import reprise.replay.ReplayBackend;
import reprise.replay.gate.Gate;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.store.backend.StoreBackend;
import reprise.store.backend.replay.AttemptName;

/** Stands between a gate and the test store, and records each request's start and finish. */
public record WatchedBackend(ReplayBackend real, Observer observer) implements ReplayBackend {

  /** As {@link Roles#start}, with the gates watched. */
  public static CompletableFuture<Done> startNode(
      Env env, Cluster cluster, Node node, RpcServer control, Observer observer) {
    if (!cluster.gates().contains(node)) {
      return Roles.start(env, cluster, node, control);
    }
    return StoreBackend.startStore(env, cluster, node, control)
        .thenAccept(real -> Gate.start(env, cluster, control, new WatchedBackend(real, observer)))
        .thenCompose(_ -> control.listen(node.control()));
  }

  @Override
  public int loops() {
    return real.loops();
  }

  @Override
  public boolean canJoin() {
    return real.canJoin();
  }

  @Override
  public Sessions join(String attempt, Env loop, boolean asyncCommit) {
    Sessions sessions = real.join(attempt, loop, asyncCommit);
    return new Sessions() {
      @Override
      public void follow(LongSupplier frontier) {
        sessions.follow(frontier);
      }

      @Override
      public void hurryCommits() {
        sessions.hurryCommits();
      }

      @Override
      public void prefetch(Step.Work work) {
        sessions.prefetch(work);
      }

      @Override
      public Session open(long session) {
        return new WatchedSession(sessions.open(session), number(attempt), observer);
      }

      @Override
      public void close() {
        sessions.close();
      }
    };
  }

  /** PostgreSQL has one attempt a run, which is numbered here by the time in the run's name. */
  private static long number(String attempt) {
    if (!attempt.startsWith("{")) {
      return AttemptName.parse(attempt).number();
    }
    String run = Json.MAPPER.readTree(attempt).get("run").asString();
    return Long.parseLong(run.substring(0, run.lastIndexOf('-')).replaceAll("\\D", ""));
  }

  private record WatchedSession(Session real, long attempt, Observer observer) implements Session {
    @Override
    public CompletableFuture<Outcome> execute(long position, Step.Work work) {
      return watch(position, () -> real.execute(position, work));
    }

    @Override
    public CompletableFuture<Outcome> execute(long position, Step.Work read, Runnable onSnapshot) {
      Runnable watched =
          () -> {
            observer.record(new Fact.SnapshotTaken(attempt, position, observer.now()));
            onSnapshot.run();
          };
      return watch(position, () -> real.execute(position, read, watched));
    }

    @Override
    public CompletableFuture<Outcome> executeAndReadBack(
        long position, Step.Work commit, byte[] rows) {
      return watch(position, () -> real.executeAndReadBack(position, commit, rows));
    }

    @Override
    public CompletableFuture<Outcome> apply(long position, byte[] rows) {
      return watch(position, () -> real.apply(position, rows));
    }

    @Override
    public CompletableFuture<Outcome> confirm(long position, Outcome outcome) {
      return real.confirm(position, outcome);
    }

    private CompletableFuture<Outcome> watch(
        long position, Supplier<CompletableFuture<Outcome>> request) {
      observer.record(new Fact.Started(attempt, position, observer.now()));
      return request
          .get()
          .thenApply(
              outcome -> {
                observer.record(
                    new Fact.Finished(attempt, position, observer.now(), Witness.answer(outcome)));
                return outcome;
              });
    }

    @Override
    public void close() {
      real.close();
    }
  }
}
