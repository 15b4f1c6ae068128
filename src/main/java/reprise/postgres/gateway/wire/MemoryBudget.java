package reprise.postgres.gateway.wire;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that recording may hold for clients' large requests and replies. Any thread may ask.
 */
public final class MemoryBudget {
  private final AtomicLong left;

  public MemoryBudget(long bytes) {
    left = new AtomicLong(bytes);
  }

  public boolean take(long bytes) {
    return left.getAndUpdate(now -> now >= bytes ? now - bytes : now) >= bytes;
  }

  public void giveBack(long bytes) {
    left.addAndGet(bytes);
  }
}
