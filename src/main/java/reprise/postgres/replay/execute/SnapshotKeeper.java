package reprise.postgres.replay.execute;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Exports snapshots for one loop's sessions to run under later. Those last as long as the
 * transaction that exported them, so two connections take turns, and none keeps dead rows for good.
 */
final class SnapshotKeeper implements AutoCloseable {
  private static final long TURN_NANOS = Duration.ofSeconds(10).toNanos();

  private final Env env;
  private final ServerUrl url;
  private Exporter current = new Exporter();
  private Exporter other = new Exporter();

  /** One connection, which is opened when it is first needed. */
  final class Exporter {
    private int users;
    private long sinceNanos;
    private CompletableFuture<?> last = Futures.done();

    /** These two belong to the work in turn. */
    private @Nullable Database database;

    private boolean inTransaction;

    /** Gives a snapshot's name, or nothing if the server has no connection to spare. */
    CompletableFuture<String> export() {
      return inTurn(
          server -> {
            if (!inTransaction) {
              server.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
              inTransaction = true;
            }
            return server.text("SELECT pg_catalog.pg_export_snapshot()");
          });
    }

    /** Gives up the caller's snapshots. */
    void release() {
      if (--users == 0) {
        var _ =
            inTurn(
                server -> {
                  server.execute("ROLLBACK");
                  inTransaction = false;
                  return "";
                });
      }
    }

    private CompletableFuture<String> inTurn(Function<Database, String> work) {
      CompletableFuture<String> done = last.thenCompose(_ -> env.offload(() -> run(work)));
      last = done;
      return done;
    }

    private String run(Function<Database, String> work) {
      try {
        if (database == null) {
          database = new Database(url);
        }
        return work.apply(database);
      } catch (Failure lost) {
        disconnect();
        return "";
      }
    }

    private Done disconnect() {
      if (database != null) {
        database.close();
      }
      database = null;
      inTransaction = false;
      return Done.DONE;
    }

    private void close() {
      last =
          last.thenCompose(_ -> database == null ? Futures.done() : env.offload(this::disconnect));
    }
  }

  SnapshotKeeper(Env env, ServerUrl url) {
    this.env = env;
    this.url = url;
  }

  /** The caller must {@link Exporter#release} it. */
  Exporter lease() {
    long now = env.nanoTime();
    if (current.users > 0 && other.users == 0 && now - current.sinceNanos > TURN_NANOS) {
      Exporter old = current;
      current = other;
      other = old;
    }
    if (current.users++ == 0) {
      current.sinceNanos = now;
    }
    return current;
  }

  @Override
  public void close() {
    current.close();
    other.close();
  }
}
