package reprise.postgres.gateway.wire;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory for clients' large requests and replies, and their prepared statements. Any thread may
 * ask.
 */
public final class MemoryBudget {
  final long total;
  private final AtomicLong left;

  public MemoryBudget(long bytes) {
    total = bytes;
    left = new AtomicLong(bytes);
  }

  public boolean take(long bytes) {
    return left.getAndUpdate(now -> now >= bytes ? now - bytes : now) >= bytes;
  }

  /** For what is held already. It may overdraw the budget. */
  public void charge(long bytes) {
    left.addAndGet(-bytes);
  }

  public void giveBack(long bytes) {
    left.addAndGet(bytes);
  }
}
