package reprise.postgres.gateway.proxy;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import reprise.model.Failure;
import reprise.postgres.gateway.statement.ParseCost;
import reprise.postgres.gateway.wire.MemoryBudget;

/** Keeps the reading of a session's large texts within the gateway's heap, and a thread's stack. */
final class LargeTexts {
  private final MemoryBudget budget;
  private final AtomicLong charged = new AtomicLong();

  LargeTexts(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Call it off the loop. Even if it refuses, the memory stays charged until {@link #release}. */
  <T> T read(String text, Supplier<T> reader) {
    charge((long) ParseCost.BYTES_PER_CHAR * text.length());
    var weight = new ParseCost(text);
    if (weight.isTooDeep()) {
      throw Failure.refused("a client's statement had code nested too deeply to record");
    }
    charge(weight.bytes());
    try {
      return reader.get();
    } catch (StackOverflowError _) {
      throw Failure.refused("a client's statement was nested too deeply to record");
    }
  }

  boolean isCharged() {
    return charged.get() > 0;
  }

  void release() {
    budget.giveBack(charged.getAndSet(0));
  }

  private void charge(long bytes) {
    if (!budget.take(bytes)) {
      throw Failure.refused("a client's statement was too large to record in the gateway's heap");
    }
    charged.addAndGet(bytes);
  }
}
