package reprise.report;

import org.HdrHistogram.Histogram;

/**
 * What a comparison needs of one statement's latencies on one side, in microseconds.
 *
 * @param tailAtLeast the least that the 99th percentile could be, given so many requests
 * @param tailAtMost the most that it could be
 */
record Latencies(Speed.Latency summary, double tailAtLeast, double tailAtMost) {
  private static final double TAIL = 0.99;
  private static final double TAIL_SIGMAS = 4;

  static Latencies of(Histogram micros) {
    double count = (double) micros.getTotalCount();
    double ranks = TAIL_SIGMAS * Math.sqrt(count * TAIL * (1 - TAIL)) + 2;
    return new Latencies(
        Speed.Latency.of(micros),
        at(micros, Math.floor(TAIL * count - ranks)),
        at(micros, TAIL * count + ranks));
  }

  private static double at(Histogram micros, double rank) {
    double percentile = 100 * Math.max(0, rank) / (double) micros.getTotalCount();
    return middle(micros, micros.getValueAtPercentile(percentile));
  }

  private static double middle(Histogram micros, long value) {
    return (double) Math.max(1, micros.medianEquivalentValue(value));
  }

  long count() {
    return summary.count();
  }

  double median() {
    return (double) Math.max(1, summary.p50Micros());
  }

  double tail() {
    return (double) Math.max(1, summary.p99Micros());
  }

  double mean() {
    return Math.max(1, (double) summary.totalMicros() / (double) count());
  }

  /** What one request in a hundred lost to waiting. */
  double usualPause() {
    return (double) (summary.p99Micros() - summary.p50Micros());
  }

  double longestPause() {
    return (double) (summary.maxMicros() - summary.p50Micros());
  }
}
