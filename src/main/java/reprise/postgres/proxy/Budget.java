package reprise.postgres.proxy;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that recording may hold for clients' large requests and replies. Any thread may ask.
 */
final class Budget {
  private final AtomicLong left;

  Budget(long bytes) {
    left = new AtomicLong(bytes);
  }

  boolean take(long bytes) {
    return left.getAndUpdate(now -> now >= bytes ? now - bytes : now) >= bytes;
  }

  void giveBack(long bytes) {
    left.addAndGet(bytes);
  }
}
