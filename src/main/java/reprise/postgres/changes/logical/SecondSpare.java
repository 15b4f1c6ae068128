package reprise.postgres.changes.logical;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.connection.Database;

/**
 * A copy of the slot in a session that is always young and nearly always idle. So it outlives a
 * watchdog that ends the sender and the {@link SlotGuard} at one stroke. The server ends it soon
 * after its gateway stands still.
 */
final class SecondSpare {
  private static final Logger LOG = LoggerFactory.getLogger(SecondSpare.class);
  private static final Duration LIFE = Duration.ofSeconds(15);

  /** The slot, two spares, a successor for each, and one for a backup. */
  private static final int ROOM = 6;

  private @Nullable Database holder;
  private String copied = "";
  private long copiedAt;

  /** Call it at each look. The row changes do not depend on its success. */
  void keep(SlotCatalog server, SlotCatalog.Holding slot) {
    try {
      // A pooler would keep the session, and so the copy, after its client has gone.
      if (slot.room() < ROOM || server.database().isPooled()) {
        drop();
      } else if (!slot.horizons().equals(copied) || System.nanoTime() - copiedAt > LIFE.toNanos()) {
        copied = slot.horizons();
        copiedAt = System.nanoTime();
        Database next = server.hasConnectionsToSpare() ? server.holdCopy() : null;
        drop();
        holder = next;
      } else if (holder != null) {
        holder.execute("SELECT");
      }
    } catch (Failure failure) {
      LOG.info("the slot has no second spare for now: {}", Failure.describe(failure));
      copied = holder == null ? copied : "";
      // If the sender has just ended, the old copy may be the only one.
      if (server.isRead()) {
        drop();
      }
    }
  }

  void drop() {
    Database old = holder;
    holder = null;
    if (old != null) {
      old.close();
    }
  }
}
