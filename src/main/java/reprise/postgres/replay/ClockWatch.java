package reprise.postgres.replay;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.postgres.raw.Drift;
import reprise.postgres.server.Database;
import reprise.postgres.server.ServerUrl;
import reprise.runtime.Env;

/**
 * The server keeps its timeouts and sleeps by its wall clock. One that is under way lasts longer if
 * that is set back, and may end early if it jumps ahead. The run then ends, instead of hanging or
 * blaming a statement.
 */
final class ClockWatch implements AutoCloseable {
  private static final Duration OVERDUE = Duration.ofSeconds(5);
  private static final Duration JUMP = Duration.ofSeconds(1);
  private static final String STUCK =
      """
      SELECT count(*) FROM pg_stat_activity
      WHERE datname = current_database() AND (wait_event_type = 'Lock' OR wait_event = 'PgSleep')
        AND query_start > clock_timestamp() + interval '1 minute'
      """;

  /** The server's clock at some time between two of the gateway's steady one. */
  private record Reading(long askedNanos, long serverMicros, long answeredNanos) {}

  private final Env env;
  private final ServerUrl url;
  private final Supplier<List<Connection>> connections;
  private final CompletableFuture<Reading> first;
  private Env.Timer timer;
  private boolean closed;

  ClockWatch(Env env, ServerUrl url, Supplier<List<Connection>> connections) {
    this.env = env;
    this.url = url;
    this.connections = connections;
    first = read();
    timer = env.schedule(OVERDUE, this::look);
  }

  /** Since the gateway joined the run. */
  CompletableFuture<Boolean> hasJumpedAhead() {
    return first.thenCombine(
        read(),
        (then, now) -> {
          long nanos = now.answeredNanos - then.askedNanos;
          return (now.serverMicros - then.serverMicros) * 1000
              > nanos + Drift.within(nanos) + JUMP.toNanos();
        });
  }

  @Override
  public void close() {
    closed = true;
    timer.cancel();
  }

  private void look() {
    List<Connection> overdue =
        connections.get().stream().filter(link -> link.hasWaited(OVERDUE)).toList();
    if (overdue.isEmpty()) {
      lookAgain();
      return;
    }
    ask(STUCK)
        .whenComplete(
            (stuck, unreachable) -> {
              if (unreachable == null && stuck > 0) {
                overdue.forEach(link -> link.abandon("its clock was set back during a wait"));
              }
              lookAgain();
            });
  }

  private void lookAgain() {
    if (!closed) {
      timer = env.schedule(OVERDUE, this::look);
    }
  }

  private CompletableFuture<Reading> read() {
    long asked = env.nanoTime();
    return ask("SELECT (extract(epoch FROM clock_timestamp()) * 1e6)::bigint")
        .thenApply(micros -> new Reading(asked, micros, env.nanoTime()));
  }

  private CompletableFuture<Long> ask(String query) {
    return env.offload(
        () -> {
          try (var database = new Database(url)) {
            return database.number(query);
          }
        });
  }
}
