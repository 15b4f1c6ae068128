package reprise.report;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import org.HdrHistogram.Histogram;
import reprise.report.Comparison.Change;
import reprise.run.Timings;

/**
 * Finds the statements whose latency differs between two runs by more than noise. Noise has three
 * parts: a drift that all statements share, the scatter of statements around that drift, and each
 * statement's own sampling error. All arithmetic is on logarithms of latency.
 */
record Changes(double overallRatio, int compared, List<Change> slower, List<Change> faster) {
  private static final int MIN_REQUESTS = 50;

  /** With fewer statements, a drift cannot be told from a change. */
  private static final int MIN_PEERS = 3;

  /** No smaller change is reported, however certain. */
  private static final double MIN_CHANGE = Math.log(1.08);

  /** The chance that sampling error alone flags any statement. */
  private static final double FALSE_ALARMS = 0.01;

  /** Turns a median absolute deviation into a standard deviation. */
  private static final double MAD_TO_SIGMA = 1.4826;

  private record Pair(String statement, Histogram a, Histogram b, double shift, double error) {}

  /** {@code noisePercent} is the largest drift that is put down to the machine. */
  static Changes between(
      List<Timings.Shape> a,
      List<Timings.Shape> b,
      double noisePercent,
      UnaryOperator<String> shapeText) {
    List<Pair> pairs = pairs(a, b);
    double drift = median(pairs.stream().mapToDouble(Pair::shift));
    boolean hasPeers = pairs.size() >= MIN_PEERS;
    double allowed = hasPeers ? Math.log1p(noisePercent / 100) : 0;
    double forgiven = Math.clamp(drift, -allowed, allowed);
    double scatter = hasPeers ? scatter(pairs, drift) : 0;
    double sigmas = Math.sqrt(2 * Math.log(Math.max(1, pairs.size()) / FALSE_ALARMS));
    var changes = new ArrayList<Change>();
    for (Pair pair : pairs) {
      double change = pair.shift - forgiven;
      if (Math.abs(change) > Math.max(MIN_CHANGE, sigmas * Math.hypot(pair.error, scatter))) {
        Speed.Latency before = Speed.Latency.of(pair.a);
        changes.add(
            new Change(
                shapeText.apply(pair.statement),
                Math.exp(change),
                Math.round(Math.expm1(change) * (double) before.totalMicros()),
                before,
                Speed.Latency.of(pair.b)));
      }
    }
    changes.sort(Comparator.comparingLong(change -> -Math.abs(change.lostMicros())));
    return new Changes(
        Math.exp(drift),
        pairs.size(),
        changes.stream().filter(change -> change.ratio() > 1).toList(),
        changes.stream().filter(change -> change.ratio() < 1).toList());
  }

  private static List<Pair> pairs(List<Timings.Shape> a, List<Timings.Shape> b) {
    Map<String, Histogram> inB =
        b.stream().collect(toMap(Timings.Shape::statement, Timings.Shape::replay));
    var pairs = new ArrayList<Pair>();
    for (Timings.Shape shape : a) {
      Histogram before = shape.replay();
      Histogram after = inB.get(shape.statement());
      if (after != null
          && Math.min(before.getTotalCount(), after.getTotalCount()) >= MIN_REQUESTS) {
        Typical first = Typical.of(before);
        Typical second = Typical.of(after);
        pairs.add(
            new Pair(
                shape.statement(),
                before,
                after,
                second.log - first.log,
                Math.hypot(first.error, second.error)));
      }
    }
    return pairs;
  }

  /** Taken from the better measured half of the statements, whose own error hides it least. */
  private static double scatter(List<Pair> pairs, double drift) {
    List<Pair> precise =
        pairs.stream()
            .sorted(Comparator.comparingDouble(Pair::error))
            .limit(Math.max(10, pairs.size() / 2))
            .toList();
    double spread =
        MAD_TO_SIGMA * median(precise.stream().mapToDouble(pair -> Math.abs(pair.shift - drift)));
    double error = median(precise.stream().mapToDouble(Pair::error));
    return Math.sqrt(Math.max(0, spread * spread - error * error));
  }

  private static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    int size = sorted.length;
    return size == 0 ? 0 : (sorted[(size - 1) / 2] + sorted[size / 2]) / 2;
  }

  /** A trimmed mean of log latency, which pauses of a busy machine leave alone, and its error. */
  private record Typical(double log, double error) {
    private static final double FROM = 0.1;
    private static final double TO = 0.7;

    static Typical of(Histogram micros) {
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
      // A trimmed mean's error follows from the variance with the tails clamped. Latencies are
      // whole microseconds, so a shift of half of one is always possible.
      double sampling = Math.sqrt(Math.max(0, squares - sum * sum) / total) / (TO - FROM);
      double mean = kept / (TO - FROM);
      return new Typical(mean, Math.hypot(sampling, 0.5 / Math.exp(mean)));
    }

    private static double log(Histogram micros, long value) {
      return Math.log((double) Math.max(1, micros.medianEquivalentValue(value)));
    }
  }
}
