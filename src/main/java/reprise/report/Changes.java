package reprise.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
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

  /** The same for one of a few microseconds, which the compiler and the CPU's caches move more. */
  private static final double SCATTER_OF_INSTANT = 0.1;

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

  /** The most that compiling the code of one kind of statement is taken to gain on the others. */
  private static final double MOST_WARMING = Math.log(1.35);

  /** A drift beyond the allowance must exceed its own wobble so many times over. */
  private static final double DRIFT_MARGIN = 4;

  private static final double WORTH_A_MENTION = Math.log(1.1);

  /** Beyond this a wobble is itself a change, such as one that sets in late. */
  private static final double MOST_WOBBLE = 0.3;

  /** For a statement that ran in too few stretches to show its own. */
  private static final double ASSUMED_WOBBLE = 0.08;

  private static final int ENOUGH_STRETCHES = 4;

  /** The chance that sampling error alone flags any statement. */
  private static final double FALSE_ALARMS = 0.01;

  /**
   * {@code noisePercent} is the largest drift that is put down to the machine. Each side is one or
   * more runs.
   */
  static Changes between(
      List<List<Timings.Shape>> a,
      List<List<Timings.Shape>> b,
      double noisePercent,
      UnaryOperator<String> shapeText) {
    List<StatementPair> pairs = pairs(a, b);
    double medianLevel = medianLevel(pairs);
    List<StatementPair> reference =
        bestMeasured(pairs.stream().filter(it -> !it.isUnlike(medianLevel)).toList());
    double overall = median(reference.stream().mapToDouble(StatementPair::shift));
    List<StatementPair> steady = withoutOddest(reference, overall);
    double allowed = Math.log1p(noisePercent / 100);
    double sigmas = Math.sqrt(2 * Math.log(Math.max(1, pairs.size()) / FALSE_ALARMS));
    Map<Set<String>, List<StatementPair>> kinds =
        pairs.stream().collect(Collectors.groupingBy(StatementPair::operations));
    double leastNoise = pairs.isEmpty() ? 0 : Double.MAX_VALUE;
    var changes = new ArrayList<Change>();
    var unjudged = new ArrayList<Change>();
    var maybeSlower = new ArrayList<Change>();
    for (StatementPair pair : pairs) {
      List<StatementPair> others = others(pair, steady);
      boolean unlike = pair.isUnlike(medianLevel);
      double drift = median(others.stream().mapToDouble(StatementPair::shift));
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
                  unlike ? SCATTER_OF_UNLIKE : pair.isInstant() ? SCATTER_OF_INSTANT : SCATTER,
                  UNEVEN_DRIFT * excused,
                  scatter(others, drift),
                  pair.before().rounding(),
                  pair.after().rounding(),
                  // The wobble of a rare statement is its sampling error over again.
                  Math.max(chance, Math.min(MOST_WOBBLE, wobble)));
      boolean wholeRunChanged = Math.abs(drift - excused) > FASTER_MARGIN * unexcused;
      double gain = -change - noise * (wholeRunChanged ? 1 : FASTER_MARGIN);
      leastNoise = Math.min(leastNoise, noise);
      if (change > noise || (gain > 0 && gain > warming(pair, kinds, drift))) {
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

  /** Instant statements set the level only where most requests are theirs, as on the store. */
  private static double medianLevel(List<StatementPair> pairs) {
    long lead =
        pairs.stream()
            .filter(it -> !it.isCommit())
            .mapToLong(it -> it.isInstant() ? it.requests() : -it.requests())
            .sum();
    return median(
        pairs.stream()
            .filter(it -> it.isInstant() == (lead > 0))
            .mapToDouble(StatementPair::level));
  }

  /**
   * What the other statements of its kind gained on the drift. A rarer kind is compiled later,
   * often runs later. Nothing is excused the other way: a whole kind that is slower is a
   * regression.
   */
  private static double warming(
      StatementPair pair, Map<Set<String>, List<StatementPair>> kinds, double drift) {
    List<StatementPair> kin = others(pair, kinds.getOrDefault(pair.operations(), List.of()));
    return Math.min(MOST_WARMING, median(kin.stream().mapToDouble(it -> drift - it.shift())));
  }

  private static List<StatementPair> others(StatementPair pair, List<StatementPair> among) {
    return among.stream().filter(it -> !it.statement().equals(pair.statement())).toList();
  }

  private static double scatter(List<StatementPair> others, double drift) {
    double distance = median(others.stream().mapToDouble(it -> Math.abs(it.shift() - drift)));
    return Math.min(MOST_SCATTER, SCATTER_MARGIN * distance);
  }

  private static double driftIn(int stretch, List<StatementPair> others) {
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

  private static List<StatementPair> pairs(
      List<List<Timings.Shape>> a, List<List<Timings.Shape>> b) {
    Map<String, List<Timings.Shape>> inB = frequentInAll(b);
    var pairs = new ArrayList<StatementPair>();
    frequentInAll(a)
        .forEach(
            (statement, before) -> {
              List<Timings.Shape> after = inB.get(statement);
              if (after != null) {
                pairs.add(StatementPair.of(statement, before, after));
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

  private static List<StatementPair> bestMeasured(List<StatementPair> pairs) {
    return pairs.stream()
        .sorted(Comparator.comparingDouble(StatementPair::error))
        .limit(Math.clamp(pairs.size() / 2, 10, 25))
        .toList();
  }

  /**
   * Among a few statements, one that has changed would make the rest seem to change the other way.
   */
  private static List<StatementPair> withoutOddest(List<StatementPair> reference, double overall) {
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
