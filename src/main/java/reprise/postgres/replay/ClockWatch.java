package reprise.postgres.replay;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.postgres.server.Database;
import reprise.postgres.server.ServerUrl;
import reprise.runtime.Env;

/**
 * The server keeps its timeouts and sleeps by its wall clock. One that is under way lasts longer if
 * that is set back.
 *
 * <p>A lock wait that has outlasted its timeout is cancelled. Nothing can end a sleep without an
 * error, so one with over a minute to go ends the run.
 */
final class ClockWatch implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(100);

  /** Finds the waits that began in the future, and cancels those of the given processes. */
  private static final String STRETCHED =
      """
      SELECT pid, CASE WHEN wait_event = 'PgSleep' THEN 'SLEEPING' WHEN pid <> ALL (?) THEN 'WAITING'
        WHEN pg_cancel_backend(pid) THEN 'CANCELLED' ELSE 'FREE' END
      FROM pg_stat_activity
      WHERE datname = current_database()
        AND (wait_event_type = 'Lock' AND query_start > clock_timestamp()
          OR wait_event = 'PgSleep' AND query_start > clock_timestamp() + interval '1 minute')
      """;

  private enum State {
    FREE,
    SLEEPING,
    WAITING,
    CANCELLED
  }

  private record Overdue(Connection link, Batch batch) {
    /** Others are seen twice first, in case a long statement has only just begun to wait. */
    boolean mayBeCancelled() {
      return batch.brief || batch.seenWaiting;
    }
  }

  private final Env env;
  private final ServerUrl url;
  private final Supplier<List<Connection>> connections;
  private Env.Timer timer;
  private boolean looking;

  ClockWatch(Env env, ServerUrl url, Supplier<List<Connection>> connections) {
    this.env = env;
    this.url = url;
    this.connections = connections;
    timer = env.schedule(TICK, this::tick);
  }

  @Override
  public void close() {
    timer.cancel();
  }

  private void tick() {
    timer = env.schedule(TICK, this::tick);
    List<Overdue> overdue =
        connections.get().stream()
            .flatMap(link -> link.overdueBy(TICK).stream().map(batch -> new Overdue(link, batch)))
            .toList();
    if (!overdue.isEmpty() && !looking) {
      look(overdue);
    }
  }

  private void look(List<Overdue> overdue) {
    looking = true;
    int[] targets =
        overdue.stream().filter(Overdue::mayBeCancelled).mapToInt(it -> it.link.process).toArray();
    CompletableFuture<Map<Integer, State>> states =
        env.offload(() -> stretched(targets)).exceptionally(_ -> Map.of());
    for (Overdue it : overdue) {
      it.batch.overdue = it.batch.overdue.multipliedBy(2).plus(TICK);
      CompletableFuture<Boolean> cancelled =
          states.thenApply(all -> follow(it, all.getOrDefault(it.link.process, State.FREE)));
      if (it.mayBeCancelled()) {
        it.batch.cancelled = cancelled;
      }
    }
    states.thenRun(() -> looking = false);
  }

  private static boolean follow(Overdue it, State state) {
    it.batch.seenWaiting = state == State.WAITING;
    if (state == State.SLEEPING) {
      it.link.abandon("its clock was set back during a sleep");
    }
    return state == State.CANCELLED;
  }

  private Map<Integer, State> stretched(int[] targets) {
    var states = new HashMap<Integer, State>();
    try (var server = new Database(url)) {
      for (List<String> row : server.rows(STRETCHED, (Object) targets)) {
        states.put(Integer.valueOf(row.getFirst()), State.valueOf(row.getLast()));
      }
    }
    return states;
  }
}
