package reprise.sim;

import java.time.Duration;
import java.util.List;

/** Fails the simulation when a store node's rows and log outgrow its heap. */
public final class HeapWatch {
  private static final Duration PAUSE = Duration.ofMillis(100);

  private HeapWatch() {}

  /** Gives the nodes that heap from their next boot on. */
  public static void limit(Simulation sim, List<Machine> storeNodes, long heapBytes) {
    storeNodes.forEach(node -> node.setHeap(heapBytes));
    keepChecking(sim, storeNodes);
  }

  private static void keepChecking(Simulation sim, List<Machine> nodes) {
    for (Machine node : nodes) {
      long held = node.process.sum("store_row_bytes") + node.process.sum("store_log_cached_bytes");
      if (node.isUp() && held > node.heapBytes) {
        throw sim.failure(node + " is out of heap, with " + held + " bytes of rows and log", null);
      }
    }
    sim.after(PAUSE, () -> keepChecking(sim, nodes));
  }
}
