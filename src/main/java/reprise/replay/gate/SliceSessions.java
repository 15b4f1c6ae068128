package reprise.replay.gate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.replay.ReplayBackend;
import reprise.replay.protocol.GateControl.Join;
import reprise.run.Slice;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Runs a slice's own transactions, and stands in for the others. Their steps come through the
 * scheduler like any, since the edges that the planner dropped rely on theirs.
 *
 * <pre>
 * the transaction began   its statements   its commit, if it wrote
 * before the slice        are skipped      is applied as production's rows
 * in the slice            run              runs, and after the slice's end is read back
 * after the slice         are skipped      is applied as production's rows
 * </pre>
 */
final class SliceSessions extends ForwardingSessions {
  private final Slice slice;
  private final CommittedRows rows;
  private final boolean unordered;
  private final Env env;
  private boolean closed;

  private SliceSessions(
      Env env,
      ReplayBackend.Sessions database,
      Slice slice,
      CommittedRows rows,
      boolean unordered) {
    super(database);
    this.env = env;
    this.slice = slice;
    this.rows = rows;
    this.unordered = unordered;
  }

  /** A whole replay gets the database's sessions as they are. */
  static ReplayBackend.Sessions around(
      Env env, @Nullable CommittedRows rows, ReplayBackend.Sessions database, Join join) {
    Slice slice = join.slice();
    if (slice == null || rows == null) {
      return database;
    }
    slice.cuts().forEach(rows::prefetch);
    return new SliceSessions(env, database, slice, rows, join.unordered());
  }

  @Override
  public ReplayBackend.Session open(long session) {
    return new Session(super.open(session));
  }

  @Override
  public void close() {
    closed = true;
    super.close();
  }

  /** After {@link #close} it fails, so that no step starts. */
  private CompletableFuture<Optional<byte[]>> rowsOf(long position) {
    return Futures.back(env, rows.of(position))
        .thenApply(
            written -> {
              if (closed) {
                throw Failure.failed("the attempt is over");
              }
              return written;
            });
  }

  private final class Session implements ReplayBackend.Session {
    private final ReplayBackend.Session connection;

    /** Whether its latest transaction is the slice's. Lanes start at the cut, so no earlier is. */
    private boolean own;

    Session(ReplayBackend.Session connection) {
      this.connection = connection;
    }

    @Override
    public CompletableFuture<Outcome> execute(long position, Step.Work work) {
      boolean commits = work.kind() == Request.Kind.COMMIT && !work.expected().failed();
      if (!isOwn(position, work)) {
        return commits ? apply(position) : completedFuture(Outcome.ELSEWHERE);
      }
      if (!commits || position <= slice.until()) {
        return connection.execute(position, work);
      }
      return rowsOf(position)
          .thenCompose(
              written ->
                  written.isEmpty()
                      ? connection.execute(position, work)
                      : connection.executeAndReadBack(position, work, written.get()));
    }

    @Override
    public CompletableFuture<Outcome> execute(long position, Step.Work read, Runnable onSnapshot) {
      return isOwn(position, read)
          ? connection.execute(position, read, onSnapshot)
          : completedFuture(Outcome.ELSEWHERE);
    }

    @Override
    public @Nullable CompletableFuture<Outcome> confirm(long position, Outcome outcome) {
      return connection.confirm(position, outcome);
    }

    private boolean isOwn(long position, Step.Work work) {
      if (work.opens()) {
        own = position <= slice.until();
      }
      return own;
    }

    /** Without those rows the slice's own requests would mismatch for no fault of theirs. */
    private CompletableFuture<Outcome> apply(long position) {
      return rowsOf(position)
          .thenCompose(
              written ->
                  written.isEmpty()
                      ? completedFuture(Outcome.ELSEWHERE)
                      : connection.apply(position, written.get()))
          .thenApply(
              applied -> {
                if (applied.failed() && !applied.isElsewhere() && !unordered) {
                  throw Failure.failed(
                      "the test database refused the rows of commit %d (SQLSTATE %s)"
                          .formatted(position, applied.sqlState()));
                }
                return Outcome.ELSEWHERE;
              });
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
