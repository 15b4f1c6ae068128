package reprise.postgres.rows;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import reprise.model.Failure;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.postgres.server.ServerUrl;

/**
 * Ends a WAL sender whose slot takes too much of the server's disk. The guard is a loop in the
 * server itself, so it acts even if the gateway is paused or cut off. It ends when the sender does.
 */
final class SlotGuard {
  private static final Duration TO_END = Duration.ofSeconds(2);

  /** The connection is silent for hours, and a firewall would forget it. */
  private static final String SETTINGS =
      """
      SELECT set_config('reprise.sender', ?, false),
        set_config('default_transaction_isolation', 'read committed', false),
        set_config('client_connection_check_interval', '0', false),
        set_config('tcp_keepalives_idle', '60', false)
      """;

  private final CompletableFuture<String> ended = new CompletableFuture<>();

  SlotGuard(ServerUrl url, int sender) {
    var database = new Database(url);
    Thread.ofPlatform()
        .daemon()
        .name("slot-guard")
        .start(() -> ended.complete(run(database, sender)));
  }

  boolean hasEnded() {
    return ended.isDone();
  }

  /** Waits a moment for it to end. Returns why it ended the sender or failed, or else nothing. */
  String complaint() {
    return OffLoop.await(ended.completeOnTimeout("", TO_END.toMillis(), TimeUnit.MILLISECONDS));
  }

  private static String run(Database database, int sender) {
    try (database) {
      database.rows(SETTINGS, Integer.toString(sender));
      database.execute(Database.script(SlotGuard.class, "slot-guard.sql"));
      return database.text("SHOW reprise.complaint");
    } catch (Failure failure) {
      return "the slot's guard failed: " + failure.getMessage();
    }
  }
}
