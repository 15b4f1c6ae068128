package reprise.store.backend.replay;

import java.util.function.LongSupplier;
import reprise.store.sql.table.Memory;
import reprise.store.sql.table.ReadQueue;

/**
 * Holds a replay's transactions back while they are over their share of the heap. Those that hold
 * it may be waiting for any earlier request, so the earliest unfinished one always goes on.
 */
final class ReplayPressure implements ReadQueue.Pressure {
  static final LongSupplier NO_FRONTIER = () -> Long.MAX_VALUE;

  /** Small transactions pass, so that one large one does not make the whole replay serial. */
  private static final long SMALL_BYTES = 4 << 10;

  /** Gives the position of the earliest unfinished request, or less. */
  LongSupplier frontier = NO_FRONTIER;

  private final Memory memory;
  private final long share;

  ReplayPressure(Memory memory, long share) {
    this.memory = memory;
    this.share = share;
  }

  @Override
  public boolean spares(long readBytes, long heldBytes) {
    return readBytes + heldBytes <= SMALL_BYTES;
  }

  @Override
  public boolean holdsBack(long position) {
    return memory.used() > share && position > frontier.getAsLong();
  }
}
