package reprise.postgres;

import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Checks the generated workloads of a range of seeds, on several rigs. */
final class WorkloadSweep {
  private final Set<Long> failed = new ConcurrentSkipListSet<>();
  private final AtomicLong next;
  private final long last;
  private final int mostFailures;

  private WorkloadSweep(long first, long last, int mostFailures) {
    next = new AtomicLong(first);
    this.last = last;
    this.mostFailures = mostFailures;
  }

  /** Takes the first seed, the last, the rigs, and the failures after which no seed starts. */
  public static void main(String[] arguments) {
    var sweep =
        new WorkloadSweep(
            Long.parseLong(arguments[0]),
            Long.parseLong(arguments[1]),
            Integer.parseInt(arguments[3]));
    int rigs = Math.clamp(sweep.last - sweep.next.get() + 1, 1, Integer.parseInt(arguments[2]));
    int passed =
        IntStream.range(0, rigs)
            .boxed()
            .gather(Gatherers.mapConcurrent(rigs, _ -> sweep.work()))
            .reduce(0, Integer::sum);
    System.out.printf(
        "%d seeds passed. Failed, and kept in %s: %s%n", passed, WorkloadRig.KEPT, sweep.failed);
    System.exit(sweep.failed.isEmpty() ? 0 : 1);
  }

  private int work() {
    int passed = 0;
    try (var rig = new WorkloadRig()) {
      for (long seed = next.getAndIncrement();
          seed <= last && failed.size() < mostFailures;
          seed = next.getAndIncrement()) {
        GeneratedWorkload workload = GeneratedWorkload.of(seed);
        try {
          System.out.printf("seed %d: %s (%s)%n", seed, rig.check(workload), workload.summary());
          passed++;
        } catch (Exception | AssertionError failure) {
          failed.add(seed);
          String why = String.valueOf(failure.getMessage()).strip().split("\n", 2)[0];
          System.out.printf("FAILED seed %d: %s (%s)%n", seed, why, workload.summary());
        }
      }
    }
    return passed;
  }
}
