package reprise.replay;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.ChangeWriter;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.plan.format.Step;
import reprise.runtime.Env;

/** The test database, as a gate sees it. */
public interface ReplayBackend {
  /**
   * Prepares one loop for an attempt that {@link TestDatabase#beginAttempt} began, and runs on it.
   *
   * @param asyncCommit whether a commit may finish before it is durable
   */
  Sessions join(String attempt, Env loop, boolean asyncCommit);

  /** How many loops of their own its sessions can use. With none, they run on the node's. */
  default int loops() {
    return 0;
  }

  /** How many of them to use for a run that has this many steps under way. */
  default int loopsFor(int parallelism) {
    return loops();
  }

  /** Whether the latest attempt can run on this node. */
  default boolean canJoin() {
    return true;
  }

  /** The sessions of one attempt. */
  interface Sessions {
    Session open(long session);

    /**
     * Comes before the first step. No step before the position that {@code frontier} gives is
     * unfinished, so a database that is short of memory may hold back all that are after it.
     */
    default void follow(LongSupplier frontier) {}

    /** Whether they skip by themselves what belongs to transactions from before their start. */
    default boolean startsAtCut() {
      return false;
    }

    /** Whether the step only opens its session, and so may run before the clock starts. */
    default boolean isLogin(Step.Work work) {
      return false;
    }

    /** Whether the step ends its session. A plan by segment marks no session's last step. */
    default boolean isLogout(Step.Work work) {
      return false;
    }

    /** Says that a busy run has yet to start its clock, so that a login may take its time. */
    default void warmUp() {}

    /** The first loss of a session, even of one that runs no step now. */
    default Optional<Failure> loss() {
      return Optional.empty();
    }

    /** Hints at a step that will soon run. */
    default void prefetch(Step.Work work) {}

    /**
     * Until it is told this, the database may gather commits for a moment, to sync them together.
     */
    default void hurryCommits() {}

    /** From now on, gives the writer the rows of each commit that takes effect, by its position. */
    default void keepChanges(ChangeWriter writer) {}

    /** What the sessions cannot reach, and keep trying to, in words. */
    default List<String> outOfReach() {
      return List.of();
    }

    /** Drops every session. No step may be started after it. */
    void close();
  }

  /** One replayed session. It gets its steps in order, each only when it may run. */
  interface Session {
    /**
     * Completes once the request has finished, which for a commit means visible to every later
     * snapshot and, unless commits are asynchronous, durable. The database's errors are outcomes. A
     * failed future means that the attempt cannot go on.
     */
    CompletableFuture<Outcome> execute(long position, Step.Work work);

    /**
     * The same for a read that has a snapshot node. It runs {@code onSnapshot} once no commit can
     * change the result any more. If it does not, that node finishes with the read.
     */
    default CompletableFuture<Outcome> execute(long position, Step.Work read, Runnable onSnapshot) {
      return execute(position, read);
    }

    /**
     * In a slice, runs a commit whose effect the next slice takes from production. If it succeeds
     * and leaves other {@code rows} than production's, its outcome is an error.
     */
    default CompletableFuture<Outcome> executeAndReadBack(
        long position, Step.Work commit, byte[] rows) {
      return CompletableFuture.failedFuture(noSlices());
    }

    /**
     * In a slice, commits production's {@code rows} in place of a transaction that is not run. They
     * take part in conflict checks like any commit's.
     */
    default CompletableFuture<Outcome> apply(long position, byte[] rows) {
      return CompletableFuture.failedFuture(noSlices());
    }

    private static Failure noSlices() {
      return Failure.refused("this test database cannot replay a slice");
    }

    /**
     * Offers the next step while earlier ones are under way, since it waits for nothing else. If
     * that is taken, the database runs it after them, and {@link #execute} only fetches its
     * outcome. A snapshot node then finishes with its read.
     */
    default boolean sendAhead(long position, Step.Work work) {
      return false;
    }

    /**
     * Called as each request has finished. If the database is still checking what it read, this
     * gives the outcome that counts. Only the result waits for that, and no later step.
     */
    default @Nullable CompletableFuture<Outcome> confirm(long position, Outcome outcome) {
      return null;
    }

    /** Called after the session's last step. */
    void close();
  }
}
