package reprise.postgres.capture.production;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;

/**
 * Makes a command's sessions on production give way to anyone whom they block. The guard is a loop
 * that runs in the server itself, so it acts even if the command is paused or killed.
 *
 * <p>It knows the sessions by their names, which begin with {@code reprise CAPTURE COMMAND}:
 *
 * <ul>
 *   <li>{@code waits} holds nothing. When it ends, the guard ends the readers and then itself.
 *   <li>{@code reads GRACE} may block others for that many milliseconds. pg_dump's name has {@code
 *       dump} behind that.
 *   <li>{@code guard COUNT RELATION} tells how often readers gave way, and last for which relation.
 * </ul>
 */
final class LockGuard implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LockGuard.class);
  private static final Duration POLL = Duration.ofMillis(2);
  private static final String SETTINGS =
      """
      SET default_transaction_isolation = 'read committed';
      SELECT set_config(name, '0', false) FROM pg_settings
      WHERE name = 'client_connection_check_interval'
      """;

  /** Sees the present. It is for queries that lock no table of the user's. */
  final Database database;

  private final ServerUrl url;
  private final String name;
  private final Thread limiter;
  private final CompletableFuture<Done> ended = new CompletableFuture<>();

  /** Returns once the guard is running. It fails once a reader's lock wait outlasts patience. */
  LockGuard(ServerUrl url, String folder, Duration patience) {
    this.url = url;
    name =
        ServerUrl.applicationOf(folder)
            + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    database = new Database(url.withApplication(name + " waits"));
    var waits = new LockWaits(database, name + " reads ", patience);
    limiter = Thread.ofVirtual().unstarted(() -> limitWaits(waits));
    Thread.ofPlatform().daemon().name("lock-guard").start(this::run);
    try {
      while (status().isEmpty()) {
        requireRunning();
        LockSupport.parkNanos(POLL.toNanos());
      }
    } catch (RuntimeException error) {
      close();
      throw error;
    }
    limiter.start();
  }

  /** For sessions that may block others for this long before they are ended. */
  ServerUrl readerUrl(Duration grace) {
    return url.withApplication(name + " reads " + grace.toMillis());
  }

  /** Changes each time that readers give way. */
  String yields() {
    return status().stream().findFirst().orElse("");
  }

  /**
   * If a reader has given way since {@link #yields} gave this, the relation that was wanted, or 0.
   */
  Optional<Long> gaveWay(String yields) {
    List<String> status = status();
    return status.isEmpty() || status.getFirst().equals(yields)
        ? Optional.empty()
        : Optional.of(Long.parseLong(status.getLast()));
  }

  boolean hasActed() {
    return status().stream().limit(1).anyMatch(count -> !count.equals("0"));
  }

  void requireRunning() {
    database.requireLink();
    if (ended.isDone()) {
      OffLoop.await(ended);
    }
  }

  @Override
  public void close() {
    database.close();
    LockSupport.unpark(limiter);
  }

  private void run() {
    try (var own = new Database(url.withApplication(name))) {
      own.execute(SETTINGS);
      own.execute(Database.script(LockGuard.class, "lock-guard.sql"));
      ended.completeExceptionally(Failure.failed("the command's session on production has ended"));
    } catch (Failure failure) {
      fail("the guard against blocking clients failed: " + failure.getMessage());
    }
  }

  private void limitWaits(LockWaits waits) {
    try {
      fail(waits.awaitOverdue());
    } catch (Failure closed) {
      // The command is over, or its next query says why the connection is.
    }
  }

  private void fail(String why) {
    ended.completeExceptionally(Failure.failed(why));
    try {
      OwnSessions.end(url, name + " reads ");
    } catch (Failure failure) {
      LOG.warn("could not end the command's sessions, if any are left: {}", failure.getMessage());
    }
  }

  /** The last two words of the guard's name, or none if it does not run. */
  private List<String> status() {
    return database
        .column(
            "SELECT application_name FROM pg_stat_activity WHERE starts_with(application_name, ?)",
            name + " guard ")
        .stream()
        .flatMap(guard -> List.of(guard.split(" ", -1)).stream().skip(4))
        .toList();
  }
}
