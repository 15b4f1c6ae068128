package reprise.report;

import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.report.Comparison.Measure;
import reprise.report.StatementPair.Timed;
import reprise.run.RequestSample;

/**
 * How a statement's requests, or the slower half of them, changed, in each stretch of the capture.
 * A stretch has the same requests on both sides. All figures are logarithms.
 */
final class Shift {
  static final int STRETCHES = 30;

  /** The latencies that count. Higher ones have mostly waited for other work. */
  private static final double LOWEST = 0.05;

  private static final double HIGHEST = 0.7;

  final StatementPair pair;
  final Measure measure;

  /** That of its latency on both sides, in microseconds. */
  final double level;

  /** How far the latencies that count lie apart, on both sides together. */
  final double range;

  /** That of B over A. */
  final double whole;

  /** The same for each stretch, or NaN where it did not run. */
  private final double[] byStretch = new double[STRETCHES];

  /** {@code requests} has the IDs of all statements' samples. */
  Shift(StatementPair pair, Measure measure, LongSummaryStatistics requests) {
    this.pair = pair;
    this.measure = measure;
    long span = requests.getMax() - requests.getMin() + 1;
    // Requests that are paired by rank make one stretch.
    Map<Long, List<Timed>> stretches =
        chosen().stream()
            .collect(
                Collectors.groupingBy(
                    it ->
                        it.request() == 0
                            ? 0
                            : STRETCHES * (it.request() - requests.getMin()) / span));
    Arrays.fill(byStretch, Double.NaN);
    DoubleStream.Builder levels = DoubleStream.builder();
    DoubleStream.Builder ranges = DoubleStream.builder();
    stretches.forEach(
        (stretch, timed) -> {
          DoubleSummaryStatistics a = band(timed, Timed::a);
          DoubleSummaryStatistics b = band(timed, Timed::b);
          byStretch[stretch.intValue()] = b.getAverage() - a.getAverage();
          levels.add((a.getAverage() + b.getAverage()) / 2);
          ranges.add(Math.hypot(a.getMax() - a.getMin(), b.getMax() - b.getMin()));
        });
    level = median(levels.build());
    range = median(ranges.build());
    whole = overStretches(this::in).mean();
  }

  /** For each statement its typical shift, and then that of its slower half. */
  static List<Shift> all(List<StatementPair> pairs) {
    var requests =
        pairs.stream()
            .flatMap(it -> it.sampled().stream())
            .mapToLong(Timed::request)
            .summaryStatistics();
    return pairs.stream()
        .flatMap(
            it ->
                Stream.of(Measure.TYPICAL, Measure.UPPER)
                    .map(measure -> new Shift(it, measure, requests)))
        .toList();
  }

  /** Both sides choose the slower half, so that neither's pauses count for more. */
  private List<Timed> chosen() {
    List<Timed> all = pair.timed();
    return measure == Measure.TYPICAL
        ? all
        : all.stream()
            .sorted(
                Comparator.comparingDouble((Timed it) -> it.a() * it.b())
                    .thenComparingLong(it -> RequestSample.rank(it.request())))
            .skip(all.size() * 11L / 20)
            .toList();
  }

  private static DoubleSummaryStatistics band(List<Timed> timed, ToDoubleFunction<Timed> side) {
    double[] logs =
        timed.stream().mapToDouble(side).map(it -> Math.log(Math.max(1, it))).sorted().toArray();
    int from = (int) (LOWEST * logs.length);
    int to = (int) Math.ceil(HIGHEST * logs.length);
    return Arrays.stream(logs, from, to).summaryStatistics();
  }

  boolean ranIn(int stretch) {
    return !Double.isNaN(byStretch[stretch]);
  }

  double in(int stretch) {
    return byStretch[stretch];
  }

  int stretches() {
    return (int) IntStream.range(0, STRETCHES).filter(this::ranIn).count();
  }

  /** A trimmed mean, and the deviation from which its standard error follows as a mean's would. */
  record Trimmed(double mean, double deviation) {}

  /** Over those in which it ran. */
  Trimmed overStretches(IntToDoubleFunction value) {
    double[] sorted =
        IntStream.range(0, STRETCHES).filter(this::ranIn).mapToDouble(value).sorted().toArray();
    int from = sorted.length / 4;
    int to = sorted.length - from;
    double mean = Arrays.stream(sorted, from, to).average().orElseThrow();
    double squares =
        Arrays.stream(sorted)
            .map(it -> Math.pow(Math.clamp(it, sorted[from], sorted[to - 1]) - mean, 2))
            .sum();
    return new Trimmed(
        mean, Math.sqrt(squares * sorted.length / (to - from) / Math.max(1, to - from - 1)));
  }

  /** Of no values it is 0. */
  static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    int size = sorted.length;
    return size == 0 ? 0 : (sorted[(size - 1) / 2] + sorted[size / 2]) / 2;
  }
}
