package reprise.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import reprise.report.Comparison.Change;
import reprise.run.Course;
import reprise.run.Timings;

/**
 * Finds the statements whose latency differs between two runs by more than noise. Noise has four
 * parts: a drift that statements share, their scatter around it, each one's wobble during the runs,
 * and its sampling error. All arithmetic is on logarithms of latency.
 *
 * @param noiseRatio the least change that would stand out in the best measured statement
 * @param maybeSlower slower by more than chance, but not by more than the machine's noise
 * @param unjudged the rest of those in which noise would hide a slowdown of 20%
 */
record Changes(
    double overallRatio,
    double noiseRatio,
    int compared,
    List<Change> slower,
    List<Change> faster,
    List<Change> maybeSlower,
    List<Change> unjudged) {
  private static final int MIN_REQUESTS = 50;

  /** How far identical runs move a statement away from the drift, with no wobble to show it. */
  private static final double SCATTER = 0.05;

  /** The same for one that follows the drift only in part, or not at all. */
  private static final double SCATTER_OF_UNLIKE = 0.6;

  /** A busier machine does not slow all statements alike: this share of the drift is in doubt. */
  private static final double UNEVEN_DRIFT = 0.3;

  /** A change must exceed the others' median distance from the drift so many times over. */
  private static final double SCATTER_MARGIN = 2;

  /** Beyond this the scatter is itself a change, of many statements. */
  private static final double MOST_SCATTER = 0.3;

  /** The later run finds caches warm and code compiled, which makes some statements faster. */
  private static final double FASTER_MARGIN = 1.5;

  /** A drift beyond the allowance must exceed its own wobble so many times over. */
  private static final double DRIFT_MARGIN = 4;

  private static final double WORTH_A_MENTION = Math.log(1.1);

  /** Beyond this a wobble is itself a change, such as one that sets in late. */
  private static final double MOST_WOBBLE = 0.3;

  /** For a statement that ran in too few stretches to show its own. */
  private static final double ASSUMED_WOBBLE = 0.08;

  private static final int ENOUGH_STRETCHES = 4;

  /** A statement this much faster than the median does another kind of work, such as no I/O. */
  private static final double FAR_FASTER = Math.log(2.5);

  private static final double TRIVIAL = Math.log(10);
  private static final Pattern COMMIT = Pattern.compile("(?i)\\s*(commit|end)\\b");

  /** The chance that sampling error alone flags any statement. */
  private static final double FALSE_ALARMS = 0.01;

  /** One statement in each run of both sides. */
  private record Pair(
      String statement,
      List<Timings.Shape> a,
      List<Timings.Shape> b,
      Typical before,
      Typical after) {
    double level() {
      return Math.min(before.log(), after.log());
    }

    double shift() {
      return after.log() - before.log();
    }

    /** NaN if it did not run in that stretch of every run. */
    double shiftIn(int stretch) {
      return meanLog(b, stretch) - meanLog(a, stretch);
    }

    double error() {
      return Math.hypot(before.error(), after.error());
    }

    boolean isUnlike(double medianLevel) {
      return level() < medianLevel - FAR_FASTER || COMMIT.matcher(statement).lookingAt();
    }

    Change asChange(double change, double noise, UnaryOperator<String> shapeText) {
      Speed.Latency inA = pooled(a);
      return new Change(
          shapeText.apply(statement),
          Math.exp(change),
          Math.exp(noise),
          Math.round(Math.expm1(change) * (double) inA.totalMicros() / a.size()),
          inA,
          pooled(b));
    }

    private static double meanLog(List<Timings.Shape> runs, int stretch) {
      return runs.stream().mapToDouble(run -> run.course().meanLog(stretch)).sum() / runs.size();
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
    double overall = median(reference.stream().mapToDouble(Pair::shift));
    List<Pair> steady = withoutOddest(reference, overall);
    double allowed = Math.log1p(noisePercent / 100);
    double sigmas = Math.sqrt(2 * Math.log(Math.max(1, pairs.size()) / FALSE_ALARMS));
    double leastNoise = pairs.isEmpty() ? 0 : Double.MAX_VALUE;
    var changes = new ArrayList<Change>();
    var unjudged = new ArrayList<Change>();
    var maybeSlower = new ArrayList<Change>();
    for (Pair pair : pairs) {
      List<Pair> others =
          steady.stream().filter(it -> !it.statement.equals(pair.statement)).toList();
      boolean unlike = pair.isUnlike(medianLevel);
      double drift = median(others.stream().mapToDouble(Pair::shift));
      double excused = Math.clamp(drift, -allowed, allowed);
      double change =
          pair.shift()
              - (unlike
                  ? Math.clamp(pair.shift(), Math.min(0, excused), Math.max(0, excused))
                  : excused);
      double chance = sigmas * pair.error();
      double wobble = wobble(stretch -> pair.shiftIn(stretch) - driftIn(stretch, others));
      // With no others, all of its change may be a drift.
      double unexcused =
          others.isEmpty()
              ? Math.min(allowed, DRIFT_MARGIN * wobble)
              : Math.min(
                  Math.abs(drift - excused),
                  DRIFT_MARGIN * wobble(stretch -> driftIn(stretch, others)));
      double noise =
          unexcused
              + combined(
                  unlike ? SCATTER_OF_UNLIKE : SCATTER,
                  UNEVEN_DRIFT * excused,
                  scatter(others, drift),
                  pair.before.rounding(),
                  pair.after.rounding(),
                  // The wobble of a rare statement is its sampling error over again.
                  Math.max(chance, Math.min(MOST_WOBBLE, wobble)));
      boolean wholeRunChanged = Math.abs(drift - excused) > unexcused;
      leastNoise = Math.min(leastNoise, noise);
      if (change > noise || -change > noise * (wholeRunChanged ? 1 : FASTER_MARGIN)) {
        changes.add(pair.asChange(change, noise, shapeText));
      } else if (change > Math.max(WORTH_A_MENTION, Math.max(chance, noise / 2))) {
        maybeSlower.add(pair.asChange(change, noise, shapeText));
      } else if (noise >= Math.log(Comparison.TOO_NOISY)) {
        unjudged.add(pair.asChange(change, noise, shapeText));
      }
    }
    Comparator<Change> byTime = Comparator.comparingLong(change -> -Math.abs(change.lostMicros()));
    changes.sort(byTime);
    maybeSlower.sort(byTime);
    unjudged.sort(Comparator.comparingLong(change -> -change.a().count()));
    return new Changes(
        Math.exp(overall),
        Math.exp(leastNoise),
        pairs.size(),
        changes.stream().filter(change -> change.ratio() > 1).toList(),
        changes.stream().filter(change -> change.ratio() < 1).toList(),
        maybeSlower,
        unjudged);
  }

  private static double scatter(List<Pair> others, double drift) {
    double distance = median(others.stream().mapToDouble(it -> Math.abs(it.shift() - drift)));
    return Math.min(MOST_SCATTER, SCATTER_MARGIN * distance);
  }

  private static double driftIn(int stretch, List<Pair> others) {
    return median(others.stream().mapToDouble(it -> it.shiftIn(stretch)).filter(Double::isFinite));
  }

  /** The standard deviation from stretch to stretch. */
  private static double wobble(IntToDoubleFunction byStretch) {
    double[] changes =
        IntStream.range(0, Course.STRETCHES)
            .mapToDouble(byStretch)
            .filter(Double::isFinite)
            .toArray();
    if (changes.length < ENOUGH_STRETCHES) {
      return ASSUMED_WOBBLE;
    }
    double mean = Arrays.stream(changes).sum() / changes.length;
    double spread = combined(Arrays.stream(changes).map(change -> change - mean).toArray());
    return spread / Math.sqrt(changes.length - 1);
  }

  private static double combined(double... deviations) {
    return Arrays.stream(deviations).reduce(0, Math::hypot);
  }

  private static List<Pair> pairs(List<List<Timings.Shape>> a, List<List<Timings.Shape>> b) {
    Map<String, List<Timings.Shape>> inB = frequentInAll(b);
    var pairs = new ArrayList<Pair>();
    frequentInAll(a)
        .forEach(
            (statement, before) -> {
              List<Timings.Shape> after = inB.get(statement);
              if (after != null) {
                pairs.add(
                    new Pair(statement, before, after, Typical.of(before), Typical.of(after)));
              }
            });
    return pairs;
  }

  /** Each statement's latencies, run by run. */
  private static Map<String, List<Timings.Shape>> frequentInAll(List<List<Timings.Shape>> runs) {
    var found = new LinkedHashMap<String, List<Timings.Shape>>();
    runs.stream()
        .flatMap(List::stream)
        .filter(shape -> shape.replay().getTotalCount() >= MIN_REQUESTS)
        .forEach(
            shape -> found.computeIfAbsent(shape.statement(), _ -> new ArrayList<>()).add(shape));
    found.values().removeIf(latencies -> latencies.size() < runs.size());
    return found;
  }

  private static Speed.Latency pooled(List<Timings.Shape> runs) {
    Histogram all = Timings.histogram();
    runs.forEach(run -> all.add(run.replay()));
    return Speed.Latency.of(all);
  }

  private static List<Pair> bestMeasured(List<Pair> pairs) {
    return pairs.stream()
        .sorted(Comparator.comparingDouble(Pair::error))
        .limit(Math.clamp(pairs.size() / 2, 10, 25))
        .toList();
  }

  /**
   * Among a few statements, one that has changed would make the rest seem to change the other way.
   */
  private static List<Pair> withoutOddest(List<Pair> reference, double overall) {
    return reference.stream()
        .sorted(Comparator.comparingDouble(pair -> Math.abs(pair.shift() - overall)))
        .limit(Math.max(2, reference.size() - 1))
        .toList();
  }

  private static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    int size = sorted.length;
    return size == 0 ? 0 : (sorted[(size - 1) / 2] + sorted[size / 2]) / 2;
  }
}
