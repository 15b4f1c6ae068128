package reprise.postgres.changes.logical;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;

/**
 * A loop in the server itself, so it acts even if its gateway is paused, cut off or killed. It ends
 * a WAL sender whose slot takes too much of the server's disk. And it keeps a spare, a temporary
 * copy of the slot, which outlives the sender for long enough that another can take its place.
 *
 * <p>A site's watchdog may end it, as it would any long statement. The reader then starts another.
 */
final class SlotGuard {
  private static final Duration TO_START = Duration.ofSeconds(2);
  private static final Duration TO_END = Duration.ofSeconds(2);
  private static final Duration LONGEST_ABSENCE = Duration.ofSeconds(10);

  /** The connection is silent for hours, and a firewall would forget it. */
  private static final String SETTINGS =
      """
      SELECT set_config('reprise.sender', ?, false), set_config('reprise.slot', ?, false),
        set_config('reprise.freed', ?, false),
        set_config('default_transaction_isolation', 'read committed', false),
        set_config('client_connection_check_interval', '0', false),
        set_config('client_min_messages', 'error', false),
        set_config('tcp_keepalives_idle', '60', false)
      """;

  /** Of the last one that this gateway started. */
  private CompletableFuture<String> ended = CompletableFuture.completedFuture("");

  private long startedAt;
  private long seenAt;
  private int sender;

  /** How many of the bytes that this sender has spilled are known to be gone. */
  private long freed;

  /** Starts one for this WAL sender, unless one runs or that has ended. */
  void keep(SlotCatalog server, int reader) {
    long now = System.nanoTime();
    if (reader != sender) {
      sender = reader;
      freed = 0;
      seenAt = now;
      ended = ended.isDone() ? CompletableFuture.completedFuture("") : ended;
    }
    Optional<Long> running = server.freedByGuard();
    if (running.isPresent()) {
      freed = running.get();
      seenAt = now;
    } else if (!server.hasProcess(sender)) {
      seenAt = now;
    } else if (now - seenAt > LONGEST_ABSENCE.toNanos()) {
      throw new Forfeit("the slot's guard could not be started again");
    } else if (ended.isDone() || now - startedAt > TO_START.toNanos()) {
      Database database = server.connectGuard();
      long known = freed;
      startedAt = System.nanoTime();
      ended =
          CompletableFuture.supplyAsync(
              () -> run(database, reader, server.name(), known),
              Thread.ofPlatform().daemon().name("slot-guard")::start);
    }
  }

  /** Waits a moment for it to end. Returns why it ended the sender or failed, or else nothing. */
  String complaint() {
    return OffLoop.await(ended.completeOnTimeout("", TO_END.toMillis(), TimeUnit.MILLISECONDS));
  }

  private static String run(Database database, int sender, String slot, long freed) {
    try (database) {
      database.rows(SETTINGS, Integer.toString(sender), slot, Long.toString(freed));
      database.execute(
          Database.script(SlotGuard.class, "slot-guard.sql")
              .replace(":limit", SlotCatalog.LIMIT)
              .replace(":room", SlotCatalog.roomForASpare(slot)));
      return database.text("SHOW reprise.complaint");
    } catch (Failure failure) {
      return "the slot's guard failed: " + failure.getMessage();
    }
  }
}
