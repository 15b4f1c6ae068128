package reprise.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import reprise.report.Comparison.Change;
import reprise.run.Timings;

/**
 * Finds the statements whose latency differs between two runs by more than noise. Noise has three
 * parts: a drift that statements share, their scatter around it, and each one's sampling error. All
 * arithmetic is on logarithms of latency.
 */
record Changes(double overallRatio, int compared, List<Change> slower, List<Change> faster) {
  private static final int MIN_REQUESTS = 50;

  /** How far identical runs on a busy machine move a statement away from the drift. */
  private static final double SCATTER = 0.10;

  /** A busier machine does not slow all statements alike: this share of the drift is in doubt. */
  private static final double UNEVEN_DRIFT = 0.2;

  /** The same for one that follows the drift only in part, or not at all. */
  private static final double SCATTER_OF_UNLIKE = 0.4;

  /** A statement this much faster than the median does another kind of work, such as no I/O. */
  private static final double FAR_FASTER = Math.log(2.5);

  private static final int ENOUGH_STATEMENTS = 10;
  private static final double MAD_TO_SIGMA = 1.4826;
  private static final double TRIVIAL = Math.log(10);
  private static final Pattern COMMIT = Pattern.compile("(?i)\\s*(commit|end)\\b");

  /** The chance that sampling error alone flags any statement. */
  private static final double FALSE_ALARMS = 0.01;

  /** {@code level} is the lower of the two typical latencies. */
  private record Pair(
      String statement,
      List<Histogram> a,
      List<Histogram> b,
      double level,
      double shift,
      double error) {
    boolean isUnlike(double medianLevel) {
      return level < medianLevel - FAR_FASTER || COMMIT.matcher(statement).lookingAt();
    }
  }

  /**
   * {@code noisePercent} is the largest drift that is put down to the machine. Each side is one or
   * more runs.
   */
  static Changes between(
      List<List<Timings.Shape>> a,
      List<List<Timings.Shape>> b,
      double noisePercent,
      UnaryOperator<String> shapeText) {
    List<Pair> pairs = pairs(a, b);
    double medianLevel = median(pairs.stream().mapToDouble(Pair::level).filter(it -> it > TRIVIAL));
    List<Pair> reference =
        bestMeasured(pairs.stream().filter(it -> !it.isUnlike(medianLevel)).toList());
    double allowed = Math.log1p(noisePercent / 100);
    double sigmas = Math.sqrt(2 * Math.log(Math.max(1, pairs.size()) / FALSE_ALARMS));
    double overall = median(reference.stream().mapToDouble(Pair::shift));
    double scatter = Math.hypot(SCATTER, 1.5 * measuredScatter(reference, overall));
    var changes = new ArrayList<Change>();
    for (Pair pair : pairs) {
      Stream<Pair> others = reference.stream().filter(it -> !it.statement.equals(pair.statement));
      double drift = Math.clamp(median(others.mapToDouble(Pair::shift)), -allowed, allowed);
      boolean unlike = pair.isUnlike(medianLevel);
      double change =
          pair.shift
              - (unlike ? Math.clamp(pair.shift, Math.min(0, drift), Math.max(0, drift)) : drift);
      double noise = Math.hypot(unlike ? SCATTER_OF_UNLIKE : scatter, UNEVEN_DRIFT * drift);
      if (Math.abs(change) > Math.hypot(noise, sigmas * pair.error)) {
        Speed.Latency before = pooled(pair.a);
        changes.add(
            new Change(
                shapeText.apply(pair.statement),
                Math.exp(change),
                Math.round(Math.expm1(change) * (double) before.totalMicros() / a.size()),
                before,
                pooled(pair.b)));
      }
    }
    changes.sort(Comparator.comparingLong(change -> -Math.abs(change.lostMicros())));
    return new Changes(
        Math.exp(overall),
        pairs.size(),
        changes.stream().filter(change -> change.ratio() > 1).toList(),
        changes.stream().filter(change -> change.ratio() < 1).toList());
  }

  private static List<Pair> pairs(List<List<Timings.Shape>> a, List<List<Timings.Shape>> b) {
    Map<String, List<Histogram>> inB = frequentInAll(b);
    var pairs = new ArrayList<Pair>();
    frequentInAll(a)
        .forEach(
            (statement, before) -> {
              List<Histogram> after = inB.get(statement);
              if (after != null) {
                Typical first = Typical.of(before);
                Typical second = Typical.of(after);
                pairs.add(
                    new Pair(
                        statement,
                        before,
                        after,
                        Math.min(first.log, second.log),
                        second.log - first.log,
                        Math.hypot(first.error, second.error)));
              }
            });
    return pairs;
  }

  /** Each statement's latencies, run by run. */
  private static Map<String, List<Histogram>> frequentInAll(List<List<Timings.Shape>> runs) {
    var found = new LinkedHashMap<String, List<Histogram>>();
    runs.stream()
        .flatMap(List::stream)
        .filter(shape -> shape.replay().getTotalCount() >= MIN_REQUESTS)
        .forEach(
            shape ->
                found
                    .computeIfAbsent(shape.statement(), _ -> new ArrayList<>())
                    .add(shape.replay()));
    found.values().removeIf(latencies -> latencies.size() < runs.size());
    return found;
  }

  private static Speed.Latency pooled(List<Histogram> runs) {
    Histogram all = Timings.histogram();
    runs.forEach(all::add);
    return Speed.Latency.of(all);
  }

  private static List<Pair> bestMeasured(List<Pair> pairs) {
    return pairs.stream()
        .sorted(Comparator.comparingDouble(Pair::error))
        .limit(Math.clamp(pairs.size() / 2, ENOUGH_STATEMENTS, 25))
        .toList();
  }

  /** Beyond sampling error. Among few statements, a real change would be taken for scatter. */
  private static double measuredScatter(List<Pair> reference, double drift) {
    if (reference.size() < ENOUGH_STATEMENTS) {
      return 0;
    }
    double spread =
        MAD_TO_SIGMA * median(reference.stream().mapToDouble(it -> Math.abs(it.shift - drift)));
    double error = median(reference.stream().mapToDouble(Pair::error));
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

    static Typical of(List<Histogram> runs) {
      double sum = 0;
      double error = 0;
      for (Histogram run : runs) {
        Typical typical = of(run);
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
