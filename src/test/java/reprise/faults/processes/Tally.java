package reprise.faults.processes;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.harness.LocalCluster;

/** A counter summed over nodes, which keeps what it saw of those that die or restart. */
final class Tally {
  private final Rig rig;
  private final List<String> nodes;
  private final String metric;
  private final Map<String, Long> lastCounts = new HashMap<>();
  private long sum;

  Tally(Rig rig, String prefix, String metric) {
    this.rig = rig;
    this.metric = metric;
    nodes = rig.nodes(prefix);
    LocalCluster.awaitUntil(
        "every node has " + metric,
        () -> {
          sinceStart();
          return lastCounts.size() == nodes.size();
        });
    sum = 0;
  }

  long sinceStart() {
    for (String node : nodes) {
      rig.cluster
          .metric(node, metric)
          .ifPresent(
              count -> {
                long last = lastCounts.getOrDefault(node, 0L);
                sum += count < last ? count : count - last;
                lastCounts.put(node, count);
              });
    }
    return sum;
  }
}
