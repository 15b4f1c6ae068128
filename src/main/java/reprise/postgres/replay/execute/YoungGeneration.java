package reprise.postgres.replay.execute;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import reprise.model.Done;

/** On a virtual machine, the first touch of a huge page can stall a loop for milliseconds. */
final class YoungGeneration {
  private static final int PIECE_BYTES = 64 << 10;
  private static final int MOST_PIECES = (1 << 30) / PIECE_BYTES;

  private YoungGeneration() {}

  /** Moves what has lived so far out of it, and then touches all of it. This blocks. */
  @SuppressWarnings("ReachabilityFenceUsage") // It only keeps the allocation from being dropped.
  static Done touch() {
    System.gc();
    long before = collections();
    for (int i = 0; i < MOST_PIECES && collections() == before; i++) {
      Reference.reachabilityFence(new byte[PIECE_BYTES]);
    }
    return Done.DONE;
  }

  private static long collections() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
