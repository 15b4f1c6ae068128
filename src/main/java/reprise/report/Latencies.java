package reprise.report;

import org.HdrHistogram.Histogram;

/**
 * What a comparison needs of one statement's latencies on one side, in microseconds.
 *
 * @param typical the faster half, which waited least for other work
 * @param upper the slower half, short of the tail
 * @param tailAtLeast the least that the 99th percentile could be, given so many requests
 * @param tailAtMost the most that it could be
 */
record Latencies(
    Speed.Latency summary, Band typical, Band upper, double tailAtLeast, double tailAtMost) {
  /** The geometric mean between two percentiles, and the standard error of its logarithm. */
  record Band(double micros, double error) {}

  private static final double LOWEST = 0.02;
  private static final double HALF = 0.5;
  private static final double HIGHEST = 0.9;
  private static final double TAIL = 0.99;
  private static final double TAIL_SIGMAS = 4;

  /** A few requests cannot show their own spread, so so many of this spread are added to them. */
  private static final double ASSUMED_REQUESTS = 10;

  private static final double ASSUMED_SPREAD = 0.5;

  static Latencies of(Histogram micros) {
    double count = (double) micros.getTotalCount();
    double ranks = TAIL_SIGMAS * Math.sqrt(count * TAIL * (1 - TAIL)) + 2;
    return new Latencies(
        Speed.Latency.of(micros),
        band(micros, LOWEST, HALF),
        band(micros, HALF, HIGHEST),
        at(micros, Math.floor(TAIL * count - ranks)),
        at(micros, TAIL * count + ranks));
  }

  private static Band band(Histogram micros, double from, double to) {
    double count = (double) micros.getTotalCount();
    double low = Math.log(at(micros, from * count));
    double high = Math.log(at(micros, to * count));
    double sum = 0;
    double squares = 0;
    for (var bucket : micros.recordedValues()) {
      double log = Math.clamp(Math.log(middle(micros, bucket.getValueIteratedTo())), low, high);
      sum += log * (double) bucket.getCountAtValueIteratedTo() / count;
      squares += log * log * (double) bucket.getCountAtValueIteratedTo() / count;
    }
    // A trimmed mean and its variance both follow from the clamped values.
    double width = to - from;
    double mean = (sum - from * low - (1 - to) * high) / width;
    double variance =
        (count * Math.max(0, squares - sum * sum) / (width * width)
                + ASSUMED_REQUESTS * ASSUMED_SPREAD * ASSUMED_SPREAD)
            / (count + ASSUMED_REQUESTS);
    return new Band(Math.exp(mean), Math.sqrt(variance / count));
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
