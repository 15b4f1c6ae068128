package reprise.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import reprise.report.Comparison.Change;
import reprise.report.Comparison.Measure;
import reprise.report.Latencies.Band;
import reprise.run.Timings;

/**
 * Finds the statements whose typical latency, slower half, tail or total time differs between two
 * runs by more than noise. A statement is slower only if it takes longer than before, whatever the
 * others gained. Changes and noise are logarithms. journal/comparing-runs.md has the runs behind
 * each constant.
 */
final class Changes {
  /** How far identical runs move one statement's typical latency away from the drift. */
  private static final double SCATTER = 0.085;

  /** The same for a commit, which follows the disks. */
  private static final double SCATTER_OF_COMMIT = 0.3;

  /** A busier machine does not slow all statements alike: this share of the drift is in doubt. */
  private static final double UNEVEN_DRIFT = 0.2;

  /** What rounding to whole microseconds may leave in a mean. */
  private static final double ROUNDING_MICROS = 0.3;

  /** What warm caches and compiled code may gain in a later run. */
  private static final double WARMING = Math.log(1.25);

  /** The slower half waited for other work, so it gets these multiples of scatter and noise. */
  private static final double UPPER_SCATTER = 2;

  private static final double UPPER_NOISE = 3;

  /** Identical runs seldom leave a statement so far behind the others. */
  private static final double LAG = 0.14;

  /** A statement that lags is slower if it grew by this much, and otherwise may be. */
  private static final double LEAST_GROWTH = 0.02;

  private static final double TAIL_NOISE = Math.log(2);
  private static final double TOTAL_NOISE = Math.log(1.5);

  /** How many of the run's longest pauses one statement may have met. */
  private static final int PAUSES = 4;

  /** With fewer requests, all of them may have met a pause. */
  private static final int FEW = 8;

  /** The chance that sampling error alone flags any statement. */
  private static final double FALSE_ALARMS = 0.01;

  /** The share of its noise beyond which a statement may be slower. */
  private static final double SUSPECT = 0.75;

  /** Ranked by total time, as are the next two. */
  final List<Change> slower = new ArrayList<>();

  final List<Change> faster = new ArrayList<>();
  final List<Change> maybeSlower = new ArrayList<>();

  /** The others in which noise would hide a slowdown of 20%, the most frequent first. */
  final List<Change> unjudged = new ArrayList<>();

  /** The requests of both sides whose statements were too many to be timed apart. */
  final long unnamed;

  private final List<StatementPair> pairs;

  /** The two that met the longest pauses in B. */
  private final List<StatementPair> mostPaused;

  private final Yardstick yardstick;
  private final double mostDrift;
  private final int runsOfA;
  private final int runsOfB;
  private final UnaryOperator<String> shapeText;
  private double leastNoise;

  /**
   * {@code noisePercent} is the largest drift that is put down to the machine. Each side is one or
   * more runs.
   */
  Changes(
      List<List<Timings.Shape>> a,
      List<List<Timings.Shape>> b,
      double noisePercent,
      UnaryOperator<String> shapeText) {
    this.shapeText = shapeText;
    pairs = StatementPair.all(a, b);
    yardstick = Yardstick.of(pairs);
    mostDrift = Math.log1p(noisePercent / 100);
    runsOfA = a.size();
    runsOfB = b.size();
    unnamed =
        Stream.concat(a.stream(), b.stream())
            .flatMap(List::stream)
            .filter(Timings.Shape::isOthers)
            .mapToLong(it -> it.replay().getTotalCount())
            .sum();
    mostPaused =
        pairs.stream()
            .sorted(Comparator.comparingDouble(it -> -it.b().longestPause()))
            .limit(2)
            .toList();
    leastNoise = pairs.isEmpty() ? 0 : Double.MAX_VALUE;
    pairs.forEach(pair -> judge(pair, yardstick.apartFrom(pair)));
    Stream.of(slower, faster, maybeSlower)
        .forEach(list -> list.sort(Comparator.comparingLong(it -> -Math.abs(it.lostMicros()))));
    unjudged.sort(Comparator.comparingLong(it -> -it.a().count()));
  }

  int compared() {
    return pairs.size();
  }

  /** The least change that would stand out in the best measured statement. */
  double noiseRatio() {
    return Math.exp(leastNoise);
  }

  /** The change of the whole run. */
  double overallRatio(Measure measure) {
    return Math.exp(yardstick.drift(measure));
  }

  private void judge(StatementPair pair, Yardstick others) {
    double shift = pair.shift(Measure.TYPICAL);
    double drift = others.drift(Measure.TYPICAL);
    double againstOthers = shift - Math.clamp(drift, -mostDrift, mostDrift);
    double chance = chance(pair, others, Latencies::typical);
    double noise =
        Math.hypot(scatter(pair), measuredNoise(pair, others, Measure.TYPICAL, Latencies::typical));
    leastNoise = Math.min(leastNoise, noise);
    // A small gain of the others is the machine's. A large one may be their own.
    boolean machine = drift > -WARMING;
    boolean lags = machine && againstOthers > Math.max(noise, LAG);
    boolean grew =
        shift > (lags ? Math.max(LEAST_GROWTH, chance / 2) : Math.hypot(SCATTER, chance));
    Change typical =
        lags
            ? change(pair, Measure.TYPICAL, againstOthers, noise)
            : change(pair, Measure.TYPICAL, others, noise);
    Optional<Change> worst =
        Stream.of(
                Optional.of(typical).filter(_ -> grew && againstOthers > noise),
                tail(pair, others),
                total(pair, others))
            .flatMap(Optional::stream)
            .max(Comparator.comparingDouble(Change::ratio))
            .or(() -> upper(pair, others));
    if (worst.isPresent()) {
      slower.add(worst.get());
    } else if (lags || (grew && againstOthers > SUSPECT * noise && typical.ratio() > 1.1)) {
      maybeSlower.add(typical);
    } else if (pair.requests() >= FEW && Math.log(typical.ratio()) < -Math.hypot(noise, WARMING)) {
      faster.add(typical);
    } else if (noise >= Math.log(Comparison.TOO_NOISY) || againstOthers > noise) {
      unjudged.add(typical);
    }
  }

  private static double scatter(StatementPair pair) {
    return pair.isCommit() ? SCATTER_OF_COMMIT : SCATTER;
  }

  /** The noise that these runs show, on top of the scatter of any runs. */
  private double measuredNoise(
      StatementPair pair, Yardstick others, Measure measure, Function<Latencies, Band> band) {
    return DoubleStream.of(
            chance(pair, others, band),
            UNEVEN_DRIFT * others.drift(measure),
            others.scatter(measure),
            ROUNDING_MICROS
                / Math.min(band.apply(pair.a()).micros(), band.apply(pair.b()).micros()))
        .reduce(0, Math::hypot);
  }

  /** What so few requests may differ by. The margin grows with the number of statements. */
  private double chance(StatementPair pair, Yardstick others, Function<Latencies, Band> band) {
    double sigmas = Math.sqrt(2 * Math.log(pairs.size() / FALSE_ALARMS));
    Band a = band.apply(pair.a());
    return Math.max(
        sigmas * Math.hypot(a.error(), band.apply(pair.b()).error()),
        pair.requests() < FEW ? Math.log1p(others.usualPause() / a.micros()) : 0);
  }

  private Optional<Change> upper(StatementPair pair, Yardstick others) {
    double noise =
        Math.hypot(
            UPPER_SCATTER * scatter(pair),
            UPPER_NOISE * measuredNoise(pair, others, Measure.UPPER, Latencies::upper));
    return beyond(noise, Math.exp(pair.shift(Measure.UPPER)), pair, Measure.UPPER, others)
        .filter(_ -> pair.requests() >= Yardstick.FREQUENT);
  }

  private Optional<Change> tail(StatementPair pair, Yardstick others) {
    double proved = (pair.b().tailAtLeast() - others.usualPause()) / pair.a().tailAtMost();
    return beyond(TAIL_NOISE, proved, pair, Measure.TAIL, others)
        .filter(_ -> pair.requests() >= FEW);
  }

  private Optional<Change> total(StatementPair pair, Yardstick others) {
    double longest =
        mostPaused.stream()
            .filter(it -> !it.statement().equals(pair.statement()))
            .mapToDouble(it -> it.b().longestPause())
            .max()
            .orElse(pair.b().longestPause());
    double paused = PAUSES * longest / (double) pair.b().count();
    double proved = (pair.b().mean() - paused) / pair.a().mean();
    double noise = TOTAL_NOISE + (pair.isCommit() || pair.requests() < FEW ? TOTAL_NOISE : 0);
    return beyond(noise, proved, pair, Measure.TOTAL, others);
  }

  /** {@code proved} is the ratio of B over A that neither chance nor pauses explain. */
  private Optional<Change> beyond(
      double noise, double proved, StatementPair pair, Measure measure, Yardstick others) {
    return proved > Math.exp(noise + Math.clamp(others.drift(measure), 0, mostDrift))
        ? Optional.of(change(pair, measure, others, noise))
        : Optional.empty();
  }

  /** Takes out as much of the statement's change as the drift explains. */
  private Change change(StatementPair pair, Measure measure, Yardstick others, double noise) {
    double shift = pair.shift(measure);
    double drift = Math.clamp(others.drift(measure), -mostDrift, mostDrift);
    return change(
        pair, measure, shift - Math.clamp(shift, Math.min(0, drift), Math.max(0, drift)), noise);
  }

  private Change change(StatementPair pair, Measure measure, double change, double noise) {
    double lostByEach = pair.b().mean() - pair.a().mean();
    if (measure == Measure.TYPICAL) {
      // Pauses can swamp that. Each request lost what a typical one did, or at most the same share.
      double same = -Math.expm1(-change) * Math.min(pair.b().typical().micros(), pair.b().mean());
      double share = Math.expm1(change) * pair.a().mean();
      lostByEach = Math.clamp(lostByEach, Math.min(same, share), Math.max(same, share));
    }
    double requests =
        Math.min((double) pair.a().count() / runsOfA, (double) pair.b().count() / runsOfB);
    return new Change(
        shapeText.apply(pair.statement()),
        measure,
        Math.exp(change),
        Math.exp(noise),
        Math.round(lostByEach * requests),
        pair.a().summary(),
        pair.b().summary());
  }
}
