package reprise.postgres.changes.logical;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;

/**
 * A loop in the server itself, so it acts even if its gateway is paused, cut off or killed. It ends
 * a WAL sender whose slot takes too much of the server's disk. And it keeps a spare, a temporary
 * copy of the slot, which outlives the sender for long enough that another can take its place.
 */
final class SlotGuard {
  private static final Duration TO_END = Duration.ofSeconds(2);

  /** The connection is silent for hours, and a firewall would forget it. */
  private static final String SETTINGS =
      """
      SELECT set_config('reprise.sender', ?, false), set_config('reprise.slot', ?, false),
        set_config('default_transaction_isolation', 'read committed', false),
        set_config('client_connection_check_interval', '0', false),
        set_config('client_min_messages', 'error', false),
        set_config('tcp_keepalives_idle', '60', false)
      """;

  private final CompletableFuture<String> ended = new CompletableFuture<>();

  SlotGuard(SlotCatalog server, int sender) {
    var database = server.connectGuard();
    Thread.ofPlatform()
        .daemon()
        .name("slot-guard")
        .start(() -> ended.complete(run(database, sender, server.name())));
  }

  /** Waits a moment for it to end. Returns why it ended the sender or failed, or else nothing. */
  String complaint() {
    return OffLoop.await(ended.completeOnTimeout("", TO_END.toMillis(), TimeUnit.MILLISECONDS));
  }

  private static String run(Database database, int sender, String slot) {
    try (database) {
      database.rows(SETTINGS, Integer.toString(sender), slot);
      database.execute(
          Database.script(SlotGuard.class, "slot-guard.sql")
              .replace(":room", SlotCatalog.ROOM_FOR_A_SPARE.formatted(slot)));
      return database.text("SHOW reprise.complaint");
    } catch (Failure failure) {
      return "the slot's guard failed: " + failure.getMessage();
    }
  }
}
