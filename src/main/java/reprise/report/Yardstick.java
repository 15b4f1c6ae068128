package reprise.report;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import reprise.report.Comparison.Measure;

/** The shifts of the most frequent statements, which show what the machine did. */
record Yardstick(List<Shift> shifts) {
  private static final int MOST = 2 * 25;
  static final int FREQUENT = 50;

  /** A statement with fewer sampled requests has less say. */
  private static final double FULL_SAY = 10 * Shift.STRETCHES;

  /** A statement whose latency lies this far away, as a logarithm, has a quarter of the say. */
  private static final double NEAR = 0.5;

  /** The most by which a machine slows statements of one length more than the rest. */
  private static final double UNEVEN = 0.09;

  static Yardstick of(List<Shift> all) {
    List<Shift> frequent =
        all.stream().filter(it -> it.pair.requests() >= FREQUENT && !it.pair.isCommit()).toList();
    return new Yardstick(
        (frequent.isEmpty() ? all : frequent)
            .stream()
                .sorted(Comparator.comparingLong(it -> -it.pair.requests()))
                .limit(MOST)
                .toList());
  }

  boolean hasOnly(StatementPair pair) {
    return shifts.stream().allMatch(it -> it.pair.name().equals(pair.name()));
  }

  /** A statement with no others is its own yardstick: its change is that of the whole run. */
  Yardstick apartFrom(StatementPair pair) {
    List<Shift> others = shifts.stream().filter(it -> !it.pair.name().equals(pair.name())).toList();
    return others.isEmpty() ? this : new Yardstick(others);
  }

  /**
   * What the machine did in a stretch to statements of about that latency. Short ones follow its
   * scheduler and network, and long ones its processors and disks.
   */
  double drift(int stretch, double level) {
    List<Shift> present =
        shifts.stream()
            .filter(it -> it.ranIn(stretch))
            .sorted(Comparator.comparingDouble(it -> it.in(stretch)))
            .toList();
    if (present.isEmpty()) {
      return drift(Measure.TYPICAL);
    }
    ToDoubleFunction<Shift> say =
        it ->
            Math.min(FULL_SAY, it.pair.timed().size())
                / Math.pow(NEAR + Math.abs(it.level - level), 2);
    double left = present.stream().mapToDouble(say).sum() / 2;
    int middle = -1;
    while (left > 0) {
      left -= say.applyAsDouble(present.get(++middle));
    }
    return Math.min(
        present.get(middle).in(stretch), present.get(present.size() / 2).in(stretch) + UNEVEN);
  }

  /** The change that they share over the whole run, as a logarithm. */
  double drift(Measure measure) {
    return median(it -> measure == Measure.TYPICAL ? it.whole : it.pair.shift(measure));
  }

  double usualPause() {
    return median(it -> it.pair.b().usualPause());
  }

  private double median(ToDoubleFunction<Shift> value) {
    return Shift.median(
        shifts.stream().filter(it -> it.measure == Measure.TYPICAL).mapToDouble(value));
  }
}
