package reprise.report;

import java.util.List;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import reprise.run.Timings;

/**
 * A statement's typical log latency, and its sampling error. It is halfway between the mean of the
 * fastest requests, which waited for little else, and that of nearly all. A busy machine moves
 * those two apart, and a slower statement moves both.
 *
 * @param rounding how far whole microseconds may have moved it
 */
record Typical(double log, double error, double rounding) {
  /** The share of the rounding that is left in a wide band. */
  private static final double UNCANCELLED = 0.2;

  private static final double LOWEST = 0.02;
  private static final double FASTEST_UP_TO = 0.2;
  private static final double NEARLY_ALL_UP_TO = 0.98;

  /** In a statement that seldom waits, the requests above this rank met a miss or a pause. */
  static final double INSTANT_UP_TO = 0.75;

  /** The requests between two ranks, which are shares of all, and the logarithms at those ranks. */
  private record Band(double to, double lowLog, double highLog) {
    static Band upTo(double to, Histogram micros) {
      return new Band(
          to,
          logOf(micros, micros.getValueAtPercentile(100 * LOWEST)),
          logOf(micros, micros.getValueAtPercentile(100 * to)));
    }

    /** What the requests between those ranks weigh in the band's mean. */
    double weight(double fromRank, double toRank) {
      return Math.max(0, Math.min(toRank, to) - Math.max(fromRank, LOWEST)) / (to - LOWEST);
    }

    /** A trimmed mean's error follows from the variance of this. */
    double influence(double log) {
      return Math.clamp(log, lowLog, highLog) / (to - LOWEST);
    }
  }

  /** Latencies are whole microseconds, so a shift of half of one is possible. */
  private Typical(double log, double error) {
    this(log, error, 0.5 / Math.exp(log));
  }

  /** Of the requests between two ranks, which are shares of all. */
  static Typical of(List<Timings.Shape> runs, double fromRank, double toRank) {
    return mean(runs, all -> of(between(all, fromRank, toRank), FASTEST_UP_TO, NEARLY_ALL_UP_TO));
  }

  /**
   * Of a statement that takes a few microseconds. Its fastest fifth would be one whole number, so
   * it is judged by one wide band, in which the roundings up and down mostly cancel.
   */
  static Typical ofInstant(List<Timings.Shape> runs) {
    Typical wide = mean(runs, all -> of(all, INSTANT_UP_TO, INSTANT_UP_TO));
    return new Typical(wide.log, wide.error, wide.rounding * UNCANCELLED);
  }

  private static Typical mean(List<Timings.Shape> runs, Function<Histogram, Typical> ofRun) {
    double sum = 0;
    double error = 0;
    for (Timings.Shape run : runs) {
      Typical typical = ofRun.apply(run.replay());
      sum += typical.log;
      error = Math.hypot(error, typical.error);
    }
    return new Typical(sum / runs.size(), error / runs.size());
  }

  private static Histogram between(Histogram micros, double fromRank, double toRank) {
    long from = Math.round(fromRank * (double) micros.getTotalCount());
    long to = Math.round(toRank * (double) micros.getTotalCount());
    Histogram part = Timings.histogram();
    for (var bucket : micros.recordedValues()) {
      long end = bucket.getTotalCountToThisValue();
      long count = Math.min(to, end) - Math.max(from, end - bucket.getCountAtValueIteratedTo());
      if (count > 0) {
        part.recordValueWithCount(bucket.getValueIteratedTo(), count);
      }
    }
    return part;
  }

  private static Typical of(Histogram micros, double fastestUpTo, double nearlyAllUpTo) {
    double total = (double) micros.getTotalCount();
    Band fastest = Band.upTo(fastestUpTo, micros);
    Band nearlyAll = Band.upTo(nearlyAllUpTo, micros);
    double seen = 0;
    double typical = 0;
    double sum = 0;
    double squares = 0;
    for (var bucket : micros.recordedValues()) {
      double share = (double) bucket.getCountAtValueIteratedTo() / total;
      double log = logOf(micros, bucket.getValueIteratedTo());
      typical +=
          log * (fastest.weight(seen, seen + share) + nearlyAll.weight(seen, seen + share)) / 2;
      seen += share;
      double influence = (fastest.influence(log) + nearlyAll.influence(log)) / 2;
      sum += influence * share;
      squares += influence * influence * share;
    }
    return new Typical(typical, Math.sqrt(Math.max(0, squares - sum * sum) / total));
  }

  private static double logOf(Histogram micros, long value) {
    return Math.log((double) Math.max(1, micros.medianEquivalentValue(value)));
  }
}
