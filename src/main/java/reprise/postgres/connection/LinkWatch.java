package reprise.postgres.connection;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;

/**
 * Ends a wait on a connection that was lost without a word, as when a firewall forgets it. A query
 * may take hours, so no timeout can tell. The watch asks the server over another connection: the
 * link is lost if its session is gone, or waits for the client while the client waits for it.
 */
public final class LinkWatch implements AutoCloseable {
  /** What a client's {@code wait} gives while it does not wait for the server. */
  public static final long NO_WAIT = -1;

  private static final Duration LOOK = Duration.ofSeconds(5);
  private static final int LOOKS_FOR_A_LOSS = 4;
  private static final int LOOKS_BESIDE_WORK = 6;
  private static final int LOOKS_UNANSWERED = 12;
  private static final String SESSION =
      " FROM pg_stat_activity WHERE starts_with(application_name, '%s ') AND "
          .formatted(ServerUrl.APPLICATION);

  /** Between the short queries of a distant client, a session nearly always waits for it. */
  private static final String WORKS =
      " AND (wait_event_type IS DISTINCT FROM 'Client' OR state_change > now() - interval '3 s')";

  private final ServerUrl url;
  private final LongSupplier wait;
  private final Runnable cut;
  private final Thread thread;
  private volatile String session = "false";
  private volatile @Nullable Failure verdict;
  private volatile long answeredLook;
  private volatile boolean ofServer;

  /**
   * @param wait gives the same number for as long as the client waits with no progress
   * @param cut ends that wait
   */
  public LinkWatch(ServerUrl url, LongSupplier wait, Runnable cut) {
    this.url = url.withApplication(ServerUrl.APPLICATION);
    this.wait = wait;
    this.cut = cut;
    thread = Thread.ofVirtual().unstarted(this::run);
    thread.start();
  }

  /** Watches no session, and only cuts if the server gives no answer at all. */
  static LinkWatch ofServer(ServerUrl url, Runnable cut) {
    var watch = new LinkWatch(url, () -> 0, cut);
    watch.ofServer = true;
    return watch;
  }

  /** Takes a condition on {@code pg_stat_activity} that finds the session. */
  public void follow(String condition) {
    session = condition;
  }

  /** Fails, and says why, if it has cut the link. */
  public void requireLink() {
    Failure why = verdict;
    if (why != null) {
      throw why.after(url + ": ");
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      for (long last = NO_WAIT; verdict == null; ) {
        Thread.sleep(LOOK);
        long now = wait.getAsLong();
        if (now != NO_WAIT && now == last) {
          outwait(now);
        }
        last = now;
      }
    } catch (InterruptedException closed) {
      // The connection has ended.
    }
  }

  /** It counts looks and reads no clock, so a pause of this process proves nothing. */
  private void outwait(long stuck) throws InterruptedException {
    answeredLook = 0;
    int idle = 0;
    for (long look = 1; wait.getAsLong() == stuck; look++) {
      long number = look;
      Boolean works =
          ask(ofServer ? "SELECT" : "SELECT" + SESSION + session + WORKS)
              .whenComplete((_, error) -> answeredLook = error == null ? number : answeredLook)
              .exceptionally(_ -> true)
              .completeOnTimeout(null, LOOK.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      if (works != null) {
        answeredLook = look;
        idle = works ? 0 : idle + 1;
      }
      if (idle == LOOKS_FOR_A_LOSS && wait.getAsLong() == stuck) {
        verdict = Failure.failed(Failure.Code.LINK_LOST, "a connection to the server was lost");
        // It may hold locks, and would stay until its own end of the link gave up.
        ask("SELECT pg_terminate_backend(pid)" + SESSION + session)
            .exceptionally(_ -> false)
            .completeOnTimeout(false, LOOK.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      } else if (look - answeredLook == LOOKS_UNANSWERED && wait.getAsLong() == stuck) {
        verdict = Failure.failed("the server has not answered for two minutes");
      }
      if (verdict != null) {
        cut.run();
        return;
      }
      Thread.sleep(LOOK.multipliedBy(Boolean.TRUE.equals(works) ? LOOKS_BESIDE_WORK : 1));
    }
  }

  /** Completes with whether there are rows. */
  private CompletableFuture<Boolean> ask(String sql) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (var server = new Database(url)) {
            return !server.rows(sql).isEmpty();
          }
        },
        Thread::startVirtualThread);
  }
}
