package reprise.store.backend.serve;

import reprise.pgtypes.SqlError;
import reprise.pgwire.Wire;
import reprise.store.sql.table.Memory;

/**
 * Sends one client's rows, and counts them until it has caught up. Those that begin in its first
 * pages count in the {@link SlowReaders}, and the others as its session's memory.
 */
final class UnsentRows {
  private static final int FIRST_PAGES_BYTES = 2 * SlowReaders.PAGE_BYTES;

  /** A statement that waits for its client keeps its last row, and the page around it, as well. */
  private static final int FIRST_PAGES_COPIES = 4;

  private final Wire wire;
  private final SlowReaders backlog;
  private final Memory.Share memory;
  private long bytes;
  private long inBacklog;
  private long inMemory;

  UnsentRows(Wire wire, SlowReaders backlog, Memory.Share memory) {
    this.wire = wire;
    this.backlog = backlog;
    this.memory = memory;
  }

  /**
   * Throws if there is no room, and then sends nothing. A row that a portal {@code held} was in
   * memory already, so it is no reason to fail.
   */
  void send(char type, byte[] body, int offset, int length, boolean held) {
    releaseIfCaughtUp();
    try {
      count(length);
    } catch (SqlError noRoom) {
      if (!held) {
        throw noRoom;
      }
      addToBacklog(length);
    }
    bytes += length;
    wire.send(type, body, offset, length);
    releaseIfCaughtUp();
  }

  void release() {
    backlog.addBytes(-inBacklog);
    memory.giveBack(inMemory);
    bytes = 0;
    inBacklog = 0;
    inMemory = 0;
  }

  private void count(int length) {
    if (bytes >= FIRST_PAGES_BYTES) {
      reserve(length);
    } else if (bytes + length <= SlowReaders.BEHIND_BYTES || backlog.hasRoom()) {
      addToBacklog(length);
    } else {
      reserve((long) FIRST_PAGES_COPIES * length);
    }
  }

  private void releaseIfCaughtUp() {
    if (wire.writable()) {
      release();
    }
  }

  private void addToBacklog(int length) {
    backlog.addBytes(length);
    inBacklog += length;
  }

  private void reserve(long weight) {
    memory.reserve(weight);
    inMemory += weight;
  }
}
