package reprise.postgres.gateway.proxy;

import reprise.pgwire.Frame;
import reprise.postgres.gateway.wire.MemoryBudget;

/** The replies that are read past a slow client as a capture ends, which needs their outcome. */
final class ReadAhead {
  /** More than the sockets hold, so that a server would have waited for its client by then. */
  private static final int MAX_BYTES = 16 << 20;

  private final MemoryBudget budget;
  private long charged;

  ReadAhead(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Whether there is room for one more. */
  boolean takes(Frame reply) {
    long bytes = 2L * reply.length();
    boolean takes = charged < 2L * MAX_BYTES && budget.take(bytes);
    charged += takes ? bytes : 0;
    return takes;
  }

  void release() {
    budget.giveBack(charged);
    charged = 0;
  }
}
