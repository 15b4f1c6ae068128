package reprise.faults.simulation;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;

/** Runs a range of seeds side by side, and sums up what they reached. */
final class Sweep {
  final Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
  final Map<String, Long> reached = new ConcurrentSkipListMap<>();
  private final int mostFailures;

  /** No further seed starts after {@code mostFailures}. */
  Sweep(long first, long last, int threads, int mostFailures) {
    this.mostFailures = mostFailures;
    try (var pool = Executors.newFixedThreadPool(threads)) {
      LongStream.rangeClosed(first, last).forEach(seed -> pool.execute(() -> run(seed)));
    }
  }

  /** Takes the first seed, the last, the threads and the most failures. */
  public static void main(String[] arguments) {
    var sweep =
        new Sweep(
            Long.parseLong(arguments[0]),
            Long.parseLong(arguments[1]),
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]));
    sweep.reached.forEach((branch, times) -> System.out.printf("%,12d %s%n", times, branch));
    if (arguments[0].equals(arguments[1])) {
      sweep.failures.values().forEach(failure -> failure.printStackTrace(System.out));
    }
    System.out.println("failed seeds: " + sweep.failures.keySet());
    System.exit(sweep.failures.isEmpty() ? 0 : 1);
  }

  private void run(long seed) {
    if (failures.size() >= mostFailures) {
      return;
    }
    reached.merge("seeds", 1L, Long::sum);
    try {
      var trial = new Trial(seed);
      trial.run();
      trial.world.reached.forEach((branch, times) -> reached.merge(branch, times, Long::sum));
    } catch (RuntimeException | Error failure) {
      failures.put(seed, failure);
      System.out.println("FAILED seed " + seed + ": " + summary(failure));
    }
  }

  private static String summary(Throwable failure) {
    String text = String.valueOf(failure.getMessage()).strip().replace('\n', ' ');
    return text.substring(0, Math.min(text.length(), 600))
        + (failure.getCause() == null ? "" : " <- " + summary(failure.getCause()));
  }
}
