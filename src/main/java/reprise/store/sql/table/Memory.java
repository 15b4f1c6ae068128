package reprise.store.sql.table;

import java.util.concurrent.atomic.AtomicLong;
import reprise.pgtypes.SqlError;
import reprise.runtime.Env;
import reprise.runtime.HeapShare;

/**
 * The heap that the transactions of one node may fill with changes and sorts, together with what
 * their sessions keep.
 */
public final class Memory {
  /** A transaction may always have this much, so that a large one does not stop the small ones. */
  public static final long ALWAYS_BYTES = 16 << 10;

  /** A replay holds what several gateways held. Only a commit makes the copies that are counted. */
  private static final int GATEWAYS_IN_A_REPLAY = 3;

  private final long limit;
  private final long limitOfAll;
  private final AtomicLong used = new AtomicLong();
  private final long limitOfReserve;
  private final AtomicLong usedOfReserve = new AtomicLong();

  public Memory(long limit) {
    this(limit, limit);
  }

  private Memory(long limit, long limitOfAll) {
    this.limit = limit;
    this.limitOfAll = limitOfAll;
    limitOfReserve = HeapShare.STATEMENTS.beside(HeapShare.TRANSACTIONS, limit);
  }

  public static Memory ofHeap() {
    return new Memory(HeapShare.TRANSACTIONS.of(Runtime.getRuntime().maxMemory()));
  }

  /**
   * A replay's transactions wait in a {@link ReadQueue} long before this. Only the earliest go on,
   * and get what they got from a gateway with the same heap.
   */
  public static Memory ofReplay(Env env) {
    long gateway = HeapShare.TRANSACTIONS.of(env);
    return new Memory(gateway, GATEWAYS_IN_A_REPLAY * gateway);
  }

  public long used() {
    return used.get();
  }

  /**
   * A session's named statements. Drivers prepare them in the middle of small transactions, so
   * those that find no room have a reserve, which no transaction's rows can fill.
   */
  public final class Statements {
    private final Share share = new Share();
    private long inReserve;

    /** Throws if there is no room, and then holds no more than before. */
    public void reserve(long bytes) {
      share.requireOpen();
      try {
        share.reserve(bytes);
      } catch (SqlError noRoom) {
        if (bytes > ALWAYS_BYTES || usedOfReserve.get() + bytes > limitOfReserve) {
          throw noRoom;
        }
        usedOfReserve.addAndGet(bytes);
        inReserve += bytes;
      }
    }

    public void giveBack(long bytes) {
      long toReserve = Math.min(bytes, inReserve);
      inReserve -= toReserve;
      usedOfReserve.addAndGet(-toReserve);
      share.giveBack(bytes - toReserve);
    }

    public void close() {
      giveBack(inReserve);
      share.close();
    }
  }

  /** One transaction's part, or one session's. */
  public final class Share {
    private long held;
    private boolean closed;

    /** Throws if there is no room. The bytes are held even then. */
    public void take(long bytes) {
      requireOpen();
      held += bytes;
      if ((used.addAndGet(bytes) > limitOfAll || held > limit) && held > ALWAYS_BYTES) {
        throw new SqlError(
            SqlError.OUT_OF_MEMORY,
            "out of memory: the node has "
                + (limit >> 20)
                + " MiB for all sessions' changes, sorts, statements and cursors. Use smaller"
                + " transactions, or raise its heap_mib");
      }
    }

    /** Throws if there is no room, and then holds no more than before. */
    public void reserve(long bytes) {
      try {
        take(bytes);
      } catch (SqlError noRoom) {
        giveBack(bytes);
        throw noRoom;
      }
    }

    public void giveBack(long bytes) {
      if (!closed && bytes != 0) {
        held -= bytes;
        used.addAndGet(-bytes);
      }
    }

    long held() {
      return held;
    }

    void requireOpen() {
      if (closed) {
        throw new SqlError(SqlError.OUT_OF_MEMORY, "the transaction has ended");
      }
    }

    public void close() {
      giveBack(held);
      closed = true;
    }
  }
}
