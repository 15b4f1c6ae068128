package reprise.postgres.replay.execute;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.runtime.Env;

/**
 * Times what the test server is working on, and asks over one more connection why something takes
 * long. It counts its own ticks, so that a stall of the gateway is not blamed on a statement.
 *
 * <p>A statement that runs far past its client's timeout, or seems never to end, ends the run,
 * unless it can be stopped as a {@link Runaway}. So does a wait for another of the replay's
 * sessions that outlasts the replay's own timeout, which the database's code can lift. Anyone
 * else's lock may yet be freed.
 *
 * <p>The server keeps its timeouts and sleeps by its wall clock, so one that is under way lasts
 * longer if that is set back. Such a lock wait is cancelled. Nothing can end a sleep without an
 * error, so one with over a minute to go ends the run.
 */
final class Watchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

  static final long TICK_MILLIS = 50;
  private static final long BRIEF_LOOK_MILLIS = 150;
  private static final long LOOK_MILLIS = 1000;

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

  /** How long each process has been on its statement, as far as this user may see. */
  private static final String RUNNING =
      """
      SELECT pid, CASE WHEN state ^@ 'idle' OR wait_event_type = 'Client' THEN 0
        ELSE (extract(epoch FROM clock_timestamp() - query_start) * 1000)::bigint END
      FROM pg_stat_activity WHERE datname = current_database() AND query_start <= clock_timestamp()
      """;

  /** A routine can catch a cancel. */
  private static final String TERMINATE =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE pid = ANY (?) AND datname = current_database()
      """;

  private static final String CANCEL = TERMINATE.replace("terminate", "cancel");

  private enum State {
    FREE,
    SLEEPING,
    WAITING,
    CANCELLED
  }

  private record Sight(
      Map<Integer, LockWait> waits,
      Map<Integer, State> stretched,
      Map<Integer, Long> runningMillis) {}

  private record Slow(ReplayConnection link, RoundTrip batch) {
    /** Others are seen twice first, in case a long statement has only just begun to wait. */
    boolean mayBeCancelled() {
      return batch.brief
          || (batch.stretched && batch.ageMillis > SessionSetup.LOCK_TIMEOUT.toMillis());
    }

    boolean isDue() {
      long first = batch.brief ? BRIEF_LOOK_MILLIS : link.timeouts.farPastLockTimeout();
      long pause = Math.min(LOOK_MILLIS, Math.max(first, batch.lookedAtMillis));
      return batch.ageMillis - batch.lookedAtMillis >= pause || !batch.overrun.isEmpty();
    }
  }

  private final Env env;
  private final ServerUrl url;
  private final ReplayAttempt.Ticket ticket;
  private final LockHolders holders;
  private final Supplier<List<ReplayConnection>> connections;
  private Env.Timer timer;
  private boolean looking;
  private long lookMillis;

  Watchdog(
      Env env,
      ServerUrl url,
      ReplayAttempt.Ticket ticket,
      LockHolders holders,
      Supplier<List<ReplayConnection>> connections) {
    this.ticket = ticket;
    this.env = env;
    this.url = url;
    this.holders = holders;
    this.connections = connections;
    timer = env.schedule(Duration.ofMillis(TICK_MILLIS), this::tick);
  }

  /** The server would go on with a statement whose connection has merely been closed. */
  @Override
  public void close() {
    timer.cancel();
    terminate(connections.get().stream().filter(link -> link.current() != null).toList());
  }

  private void tick() {
    timer = env.schedule(Duration.ofMillis(TICK_MILLIS), this::tick);
    lookMillis = looking ? lookMillis + TICK_MILLIS : 0;
    if (standsStill()) {
      return;
    }
    var slow = new ArrayList<Slow>();
    for (ReplayConnection link : connections.get()) {
      RoundTrip batch = link.current();
      if (batch != null && !link.awaitsCopyData() && grow(link, batch)) {
        slow.add(new Slow(link, batch));
      }
    }
    if (!looking && slow.stream().anyMatch(Slow::isDue)) {
      look(slow);
    }
  }

  /** Whether the whole server seems to, which is no fault of a statement. */
  boolean standsStill() {
    return lookMillis > LOOK_MILLIS;
  }

  /** Ages a batch, and returns whether it is worth a look. */
  private boolean grow(ReplayConnection link, RoundTrip batch) {
    batch.ageMillis += TICK_MILLIS;
    batch.runningMillis += TICK_MILLIS;
    if (!batch.own && link.timeouts.seemsEndless(batch)) {
      stop(
          link,
          batch,
          "%s had not ended after %d s, and took %d ms in production%s"
              .formatted(
                  batch.owner.named(),
                  batch.ageMillis / 1000,
                  batch.owner.capturedMillis(),
                  batch.lockWait == null ? "" : ". It waited for " + batch.lockWait));
      return false;
    }
    batch.overrun = batch.own ? "" : link.timeouts.overrun(batch);
    return batch.ageMillis >= BRIEF_LOOK_MILLIS;
  }

  private void look(List<Slow> slow) {
    looking = true;
    lookMillis = 0;
    int[] targets =
        slow.stream().filter(Slow::mayBeCancelled).mapToInt(it -> it.link.process).toArray();
    CompletableFuture<Sight> sight =
        ask(targets)
            .thenCompose(
                seen ->
                    holders
                        .identify(env, seen.waits)
                        .thenApply(it -> new Sight(it, seen.stretched, seen.runningMillis)));
    for (Slow it : slow) {
      it.batch.lookedAtMillis = it.batch.ageMillis;
      boolean overran = !it.batch.overrun.isEmpty();
      boolean decides = overran || it.mayBeCancelled();
      CompletableFuture<Boolean> cancelled = sight.thenApply(seen -> follow(it, seen, overran));
      if (decides) {
        it.batch.cancelled = cancelled;
      }
    }
    sight.thenRun(() -> looking = false);
  }

  /** A server that turns the connection away shows nothing. One that is silent is waited for. */
  private CompletableFuture<Sight> ask(int[] targets) {
    long began = lookMillis;
    return env.offload(() -> see(targets))
        .exceptionallyCompose(
            _ ->
                lookMillis - began > LOOK_MILLIS
                    ? ask(targets)
                    : CompletableFuture.completedFuture(new Sight(Map.of(), Map.of(), Map.of())));
  }

  private boolean follow(Slow it, Sight sight, boolean overran) {
    RoundTrip batch = it.batch;
    State state = sight.stretched.getOrDefault(it.link.process, State.FREE);
    batch.stretched = state == State.WAITING;
    LockWait wait = sight.waits.get(it.link.process);
    long waited = batch.noteWait(wait);
    batch.metOutage |= standsStill();
    if (waited > SessionSetup.LOCK_TIMEOUT.toMillis()
        && wait != null
        && wait.isSurelyWithinReplay()
        && state == State.FREE
        && !ticket.unordered()) {
      abandon(it.link, Waits.describeAdded(batch, ticket, ""));
    } else if (wait != null || standsStill()) {
      // The statement is not to blame, and a replay's lock waits are not those of a live client.
      batch.runningMillis = 0;
      batch.overrun = "";
    } else if (state == State.SLEEPING) {
      abandon(it.link, "the test server's clock was set back during a sleep");
    } else if (overran) {
      // The network has taken the rest, unless the statement has only just ended.
      if (batch.metOutage || !batch.answered.isDone()) {
        long running = sight.runningMillis.getOrDefault(it.link.process, Long.MAX_VALUE);
        batch.runningMillis = Math.min(batch.runningMillis, running);
        batch.overrun = it.link.timeouts.overrun(batch);
      }
      if (!batch.overrun.isEmpty()) {
        stop(it.link, batch, batch.overrun);
      }
    }
    return state == State.CANCELLED;
  }

  private Sight see(int[] targets) {
    try (var server = new Database(url)) {
      Map<Integer, LockWait> waits = LockWait.all(server);
      var states = new HashMap<Integer, State>();
      for (List<String> row : server.rows(STRETCHED, (Object) targets)) {
        states.put(Integer.valueOf(row.getFirst()), State.valueOf(row.getLast()));
      }
      var running = new HashMap<Integer, Long>();
      for (List<String> row : server.rows(RUNNING)) {
        running.put(Integer.valueOf(row.getFirst()), Long.valueOf(row.getLast()));
      }
      return new Sight(waits, states, running);
    }
  }

  private void stop(ReplayConnection link, RoundTrip batch, String why) {
    if (batch.runaway == null
        || !batch.runaway.stop(link, batch, why, () -> signal(CANCEL, new int[] {link.process}))) {
      abandon(link, why);
    }
  }

  private void abandon(ReplayConnection link, String why) {
    terminate(List.of(link));
    link.abandon(why);
  }

  private void terminate(List<ReplayConnection> links) {
    int[] processes = links.stream().mapToInt(link -> link.process).toArray();
    if (processes.length > 0) {
      var _ = signal(TERMINATE, processes);
    }
  }

  private CompletableFuture<?> signal(String query, int[] processes) {
    return env.offload(
            () -> {
              try (var server = new Database(url)) {
                return server.rows(query, (Object) processes);
              }
            })
        .exceptionally(
            error -> {
              LOG.warn("could not end the run's statements: {}", Failure.describe(error));
              return List.of();
            });
  }
}
