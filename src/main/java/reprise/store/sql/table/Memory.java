package reprise.store.sql.table;

import reprise.pgtypes.SqlError;

/** The heap that the transactions of one event loop may fill with changes and sorts, together. */
public final class Memory {
  /** A transaction may always have this much, so that a large one does not stop the small ones. */
  private static final long ALWAYS_BYTES = 16 << 10;

  private final long limit;
  private long used;

  public Memory(long limit) {
    this.limit = limit;
  }

  /** The rest is for messages, the capture's buffer and the collector. */
  public static Memory ofHeap() {
    return new Memory(Runtime.getRuntime().maxMemory() / 2);
  }

  /** One transaction's part. */
  public final class Share {
    private long held;
    private boolean closed;

    /** Throws if there is no room. The bytes are held even then. */
    public void take(long bytes) {
      if (closed) {
        throw new SqlError(SqlError.OUT_OF_MEMORY, "the transaction has ended");
      }
      held += bytes;
      used += bytes;
      if (used > limit && held > ALWAYS_BYTES) {
        throw new SqlError(
            SqlError.OUT_OF_MEMORY,
            "out of memory: the gateway has "
                + (limit >> 20)
                + " MiB for open transactions' changes and sorts. Use smaller transactions, or"
                + " raise its heap_mib");
      }
    }

    public void giveBack(long bytes) {
      if (!closed) {
        held -= bytes;
        used -= bytes;
      }
    }

    void close() {
      giveBack(held);
      closed = true;
    }
  }
}
