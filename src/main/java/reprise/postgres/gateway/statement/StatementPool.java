package reprise.postgres.gateway.statement;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The texts and columns of the statements that a gateway's clients have prepared. A pool's sessions
 * mostly have the same, so each is held and counted once. Any thread may call it.
 */
public final class StatementPool {
  /** A value, for as long as it has users. */
  final class Share<T> {
    final T value;
    private final long weight;
    private int users;

    private Share(T value, long weight) {
      this.value = value;
      this.weight = weight;
    }

    void release() {
      synchronized (StatementPool.this) {
        add(-BYTES_PER_USE);
        if (--users == 0) {
          shares.remove(value);
          add(-weight);
        }
      }
    }
  }

  /** What a session has of its own for a statement, for each part that it shares. */
  private static final int BYTES_PER_USE = 100;

  private final Map<Object, Share<?>> shares = new HashMap<>();
  private final long limit;
  private final LongConsumer charge;
  private volatile long bytes;

  /** {@code charge} is told each change of its size. */
  public StatementPool(long limit, LongConsumer charge) {
    this.limit = limit;
    this.charge = charge;
  }

  /** Sessions then forget their new statements. */
  public boolean isOverfull() {
    return bytes > limit;
  }

  @SuppressWarnings("unchecked") // Equal values have one type.
  synchronized <T> Share<T> share(T value, long weight) {
    var share = (Share<T>) shares.computeIfAbsent(value, _ -> new Share<>(value, weight));
    add(BYTES_PER_USE + (share.users++ == 0 ? weight : 0));
    return share;
  }

  private synchronized void add(long more) {
    bytes += more;
    charge.accept(more);
  }
}
