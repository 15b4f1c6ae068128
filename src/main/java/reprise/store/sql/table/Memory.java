package reprise.store.sql.table;

import java.util.concurrent.atomic.AtomicLong;
import reprise.pgtypes.SqlError;

/** The heap that the transactions of one node may fill with changes and sorts, together. */
public final class Memory {
  /** A transaction may always have this much, so that a large one does not stop the small ones. */
  private static final long ALWAYS_BYTES = 16 << 10;

  private final long limit;
  private final AtomicLong used = new AtomicLong();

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
      if (used.addAndGet(bytes) > limit && held > ALWAYS_BYTES) {
        throw new SqlError(
            SqlError.OUT_OF_MEMORY,
            "out of memory: the node has "
                + (limit >> 20)
                + " MiB for open transactions' changes and sorts. Use smaller transactions, or"
                + " raise its heap_mib");
      }
    }

    public void giveBack(long bytes) {
      if (!closed && bytes != 0) {
        held -= bytes;
        used.addAndGet(-bytes);
      }
    }

    void close() {
      giveBack(held);
      closed = true;
    }
  }
}
