package reprise.report;

import java.util.List;
import org.HdrHistogram.Histogram;
import reprise.run.Timings;

/**
 * A trimmed mean of log latency, which pauses of a busy machine leave alone, and its sampling
 * error.
 */
record Typical(double log, double error) {
  private static final double FROM = 0.1;
  private static final double TO = 0.7;

  static Typical of(List<Timings.Shape> runs) {
    double sum = 0;
    double error = 0;
    for (Timings.Shape run : runs) {
      Typical typical = of(run.replay());
      sum += typical.log;
      error = Math.hypot(error, typical.error);
    }
    return new Typical(sum / runs.size(), error / runs.size());
  }

  private static Typical of(Histogram micros) {
    double total = (double) micros.getTotalCount();
    double low = log(micros, micros.getValueAtPercentile(100 * FROM));
    double high = log(micros, micros.getValueAtPercentile(100 * TO));
    double seen = 0;
    double kept = 0;
    double sum = 0;
    double squares = 0;
    for (var bucket : micros.recordedValues()) {
      double share = (double) bucket.getCountAtValueIteratedTo() / total;
      double value = Math.clamp(log(micros, bucket.getValueIteratedTo()), low, high);
      kept += value * Math.max(0, Math.min(seen + share, TO) - Math.max(seen, FROM));
      seen += share;
      sum += value * share;
      squares += value * value * share;
    }
    // A trimmed mean's error follows from the variance with the tails clamped.
    double sampling = Math.sqrt(Math.max(0, squares - sum * sum) / total) / (TO - FROM);
    return new Typical(kept / (TO - FROM), sampling);
  }

  /** Latencies are whole microseconds, so a shift of half of one is always possible. */
  double rounding() {
    return 0.5 / Math.exp(log);
  }

  private static double log(Histogram micros, long value) {
    return Math.log((double) Math.max(1, micros.medianEquivalentValue(value)));
  }
}
