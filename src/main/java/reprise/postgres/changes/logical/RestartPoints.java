package reprise.postgres.changes.logical;

import java.time.Duration;

/**
 * Keeps a burst of WAL from taking the slot past its limit. A slot frees WAL only up to a record of
 * the running transactions, which the server logs every 15 s. This asks for them more often.
 */
final class RestartPoints {
  private static final int WITHIN_THE_LIMIT = 8;
  private static final Duration HASTE = Duration.ofSeconds(2);

  /** The slot, a spare and its successor, a backup's, and the one that this takes. */
  private static final int ROOM = 5;

  private long askedAtPosition;
  private long askedAt = System.nanoTime() - HASTE.toNanos();

  void askIfDue(SlotCatalog server, SlotCatalog.Holding slot) {
    long since = Math.min(slot.bytes(), slot.end() - askedAtPosition);
    if (since > slot.limit() / WITHIN_THE_LIMIT) {
      if (slot.room() >= ROOM) {
        server.logRunningTransactions();
      }
      askedAtPosition = slot.end();
      askedAt = System.nanoTime();
    }
  }

  /** Whether the reader should confirm what it has more often than each second. */
  boolean isUrgent() {
    return System.nanoTime() - askedAt < HASTE.toNanos();
  }
}
