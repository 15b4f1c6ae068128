package reprise.report;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import reprise.report.Comparison.Measure;

/** The most frequent statements, which show what the machine did to all of them. */
record Yardstick(List<StatementPair> pairs) {
  private static final int MOST = 25;
  static final int FREQUENT = 50;

  static Yardstick of(List<StatementPair> all) {
    List<StatementPair> frequent =
        all.stream().filter(it -> it.requests() >= FREQUENT && !it.isCommit()).toList();
    return new Yardstick(
        (frequent.isEmpty() ? all : frequent)
            .stream().sorted(Comparator.comparingLong(it -> -it.requests())).limit(MOST).toList());
  }

  /** A statement with no others is its own yardstick: its change is that of the whole run. */
  Yardstick apartFrom(StatementPair pair) {
    List<StatementPair> others =
        pairs.stream().filter(it -> !it.statement().equals(pair.statement())).toList();
    return others.isEmpty() ? this : new Yardstick(others);
  }

  /** The change that they share, as a logarithm. */
  double drift(Measure measure) {
    return median(it -> it.shift(measure));
  }

  /** How far their changes lie from the drift. */
  double scatter(Measure measure) {
    double drift = drift(measure);
    return median(it -> Math.abs(it.shift(measure) - drift));
  }

  double usualPause() {
    return median(it -> it.b().usualPause());
  }

  private double median(ToDoubleFunction<StatementPair> value) {
    double[] sorted = pairs.stream().mapToDouble(value).sorted().toArray();
    int size = sorted.length;
    return size == 0 ? 0 : (sorted[(size - 1) / 2] + sorted[size / 2]) / 2;
  }
}
