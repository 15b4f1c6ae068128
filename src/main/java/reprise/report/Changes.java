package reprise.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import reprise.report.Comparison.Change;
import reprise.report.Comparison.Measure;
import reprise.run.Profile;

/**
 * Finds the statements whose typical latency, slower half, tail or total time differs between two
 * runs by more than noise. A statement is slower only if it takes longer than before, whatever the
 * others gained. Changes and noise are logarithms. journal/comparing-runs.md has the runs behind
 * each constant.
 */
final class Changes {
  /** How far identical runs move one statement's typical latency away from the drift. */
  private static final double SCATTER = 0.065;

  /** The same for a commit, which follows the disks. */
  private static final double SCATTER_OF_COMMIT = 0.3;

  /** A busier machine does not slow all statements alike: this share of the drift is in doubt. */
  private static final double UNEVEN_DRIFT = 0.3;

  /** What rounding to whole microseconds may leave in a mean. */
  private static final double ROUNDING_MICROS = 0.3;

  /** What warm caches and compiled code may gain in a later run. */
  private static final double WARMING = Math.log(1.25);

  /**
   * A statement that fell behind the others is slower if it grew by this much, and otherwise may
   * be.
   */
  private static final double LEAST_GROWTH = 0.02;

  /** A few stretches cannot show their own spread, so two of a usual spread are added to them. */
  private static final double ASSUMED_STRETCHES = 2;

  private static final double SPREAD_OF_STRETCHES = 0.1;
  private static final double SPREAD_OF_REQUESTS = 0.7;

  /** The same for a few requests that are paired only by rank. */
  private static final double ASSUMED_REQUESTS = 10;

  /** Stands for the error that stretches would show there. */
  private static final double UNSEEN_STRETCHES = 0.012;

  /** With so many more buffers the server does more work, so half of the noise is allowed. */
  private static final double MORE_BUFFERS = 1.15;

  private static final double TAIL_NOISE = Math.log(2);
  private static final double TOTAL_NOISE = Math.log(1.5);

  /** How many of the run's longest pauses one statement may have met. */
  private static final int PAUSES = 4;

  /** With fewer requests, all of them may have met a pause. */
  private static final int FEW = 8;

  /** The chance that sampling error alone flags any statement. */
  private static final double FALSE_ALARMS = 0.005;

  /** The share of its noise beyond which a statement may be slower. */
  private static final double SUSPECT = 0.75;

  /** Ranked by total time, as are the next two. */
  final List<Change> slower = new ArrayList<>();

  final List<Change> faster = new ArrayList<>();
  final List<Change> maybeSlower = new ArrayList<>();

  /** The others in which noise would hide a slowdown of 20%, the most frequent first. */
  final List<Change> unjudged = new ArrayList<>();

  private final List<StatementPair> pairs;

  /** The two that met the longest pauses in B. */
  private final List<StatementPair> mostPaused;

  private final Yardstick yardstick;
  private final double mostDrift;
  private final Profile ofA;
  private final Profile ofB;
  private final Decoder decoder;
  private double leastNoise;

  /** {@code noisePercent} is the largest drift that is put down to the machine. */
  Changes(
      List<StatementPair> pairs, Profile ofA, Profile ofB, double noisePercent, Decoder decoder) {
    this.pairs = pairs;
    this.ofA = ofA;
    this.ofB = ofB;
    this.decoder = decoder;
    List<Shift> shifts = Shift.all(pairs);
    yardstick = Yardstick.of(shifts);
    mostDrift = Math.log1p(noisePercent / 100);
    mostPaused =
        pairs.stream()
            .sorted(Comparator.comparingDouble(it -> -it.b().longestPause()))
            .limit(2)
            .toList();
    leastNoise = pairs.isEmpty() ? 0 : Double.MAX_VALUE;
    for (int i = 0; i < shifts.size(); i += 2) {
      judge(shifts.get(i), shifts.get(i + 1));
    }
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

  /**
   * A shift, judged.
   *
   * @param net what is left of that without the machine's drift
   */
  private record Estimate(Shift shift, double net, double noise) {
    /** A small gain of the others is the machine's. A large one may be their own. */
    boolean driftIsMachines() {
      return shift.whole - net > -WARMING;
    }

    /** With no drift taken out, for a statement that is its own. */
    Estimate gross() {
      return new Estimate(shift, shift.whole, noise);
    }

    boolean isSlower() {
      return net > noise && shift.whole > (driftIsMachines() ? LEAST_GROWTH : noise / 2);
    }

    /** A cold start makes only a part of a run slow, so the median must have gained too. */
    boolean isFaster() {
      double drift = shift.whole - net;
      return shift.pair.requests() >= FEW
          && unexplained(shift.whole, drift) < -Math.hypot(noise, WARMING)
          && unexplained(shift.pair.shift(Measure.TYPICAL), drift) < -SCATTER;
    }

    boolean mayBeSlower() {
      return driftIsMachines() && net > Math.max(SUSPECT * noise, Math.log(1.1));
    }
  }

  private void judge(Shift all, Shift slowerHalf) {
    StatementPair pair = all.pair;
    Yardstick others = yardstick.apartFrom(pair);
    Estimate typical = estimate(all, others);
    Optional<Estimate> upper =
        Optional.of(slowerHalf)
            .filter(_ -> pair.timed().size() >= Yardstick.FREQUENT)
            .map(it -> estimate(it, others));
    leastNoise = Math.min(leastNoise, typical.noise);
    Optional<Change> worst =
        Stream.of(
                Optional.of(typical).filter(Estimate::isSlower).map(this::change),
                tail(pair, others),
                total(pair, others))
            .flatMap(Optional::stream)
            .max(Comparator.comparingDouble(Change::ratio))
            .or(() -> upper.filter(Estimate::isSlower).map(this::change));
    Change change = change(typical);
    if (worst.isPresent()) {
      boolean rare = worst.get().measure() != Measure.UPPER && !typical.isSlower();
      slower.add(
          worst
              .get()
              .with(Diagnosis.of(pair, rare, ofA.of(pair.name()), ofB.of(pair.name()), decoder)));
    } else if (typical.mayBeSlower()) {
      maybeSlower.add(change);
    } else if (others.hasOnly(pair) && typical.gross().mayBeSlower()) {
      maybeSlower.add(change(typical.gross()));
    } else if (typical.isFaster()) {
      faster.add(change);
    } else if (typical.noise >= Math.log(Comparison.TOO_NOISY) || typical.net > typical.noise) {
      unjudged.add(change);
    }
  }

  private Estimate estimate(Shift shift, Yardstick others) {
    StatementPair pair = shift.pair;
    double[] drift = new double[Shift.STRETCHES];
    Arrays.setAll(
        drift,
        it ->
            shift.ranIn(it) ? Math.clamp(others.drift(it, shift.level), -mostDrift, mostDrift) : 0);
    Shift.Trimmed left = shift.overStretches(it -> shift.in(it) - drift[it]);
    double net = left.mean();
    double sigmas = Math.sqrt(2 * Math.log(pairs.size() / FALSE_ALARMS));
    double micros = Math.exp(shift.level - Math.abs(shift.whole) / 2);
    double noise =
        DoubleStream.of(
                pair.isCommit() ? SCATTER_OF_COMMIT : SCATTER,
                Math.max(
                    sigmas * error(shift, left.deviation()),
                    pair.requests() < FEW ? Math.log1p(others.usualPause() / micros) : 0),
                UNEVEN_DRIFT * shift.overStretches(it -> drift[it]).mean(),
                ROUNDING_MICROS / micros)
            .reduce(0, Math::hypot);
    return new Estimate(shift, net, usesMoreBuffers(pair) && net > 0 ? noise / 2 : noise);
  }

  /** The standard error of its change. */
  private static double error(Shift shift, double spread) {
    int requests = shift.pair.timed().size();
    if (shift.pair.timed().getFirst().request() == 0) {
      return Math.hypot(
          UNSEEN_STRETCHES, error(requests, shift.range, ASSUMED_REQUESTS, SPREAD_OF_REQUESTS));
    }
    int stretches = shift.stretches();
    double usual =
        Math.hypot(
            SPREAD_OF_STRETCHES, SPREAD_OF_REQUESTS * Math.sqrt((double) stretches / requests));
    return error(stretches, spread, ASSUMED_STRETCHES, usual);
  }

  private static double error(int count, double spread, double assumed, double usual) {
    return Math.sqrt(
        ((count - 1) * spread * spread + assumed * usual * usual) / (count - 1 + assumed) / count);
  }

  private boolean usesMoreBuffers(StatementPair pair) {
    Double a = ofA.of(pair.name()).usage().counters().get(Profile.Usage.BUFFERS);
    Double b = ofB.of(pair.name()).usage().counters().get(Profile.Usage.BUFFERS);
    // A rare statement's are mostly those of a session's first look at the catalog.
    return a != null
        && b != null
        && b > MORE_BUFFERS * a + 0.5
        && pair.requests() >= Yardstick.FREQUENT;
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

  private Change change(StatementPair pair, Measure measure, Yardstick others, double noise) {
    double drift = Math.clamp(others.drift(measure), -mostDrift, mostDrift);
    return change(pair, measure, unexplained(pair.shift(measure), drift), noise);
  }

  private Change change(Estimate it) {
    double change =
        it.driftIsMachines() && it.net > 0
            ? it.net
            : unexplained(it.shift.whole, it.shift.whole - it.net);
    return change(it.shift.pair, it.shift.measure, change, it.noise);
  }

  /** Takes out as much of a change as the drift explains. */
  private static double unexplained(double shift, double drift) {
    return shift - Math.clamp(shift, Math.min(0, drift), Math.max(0, drift));
  }

  private Change change(StatementPair pair, Measure measure, double change, double noise) {
    double lostByEach = pair.b().mean() - pair.a().mean();
    if (measure == Measure.TYPICAL) {
      // Pauses can swamp that. Each request lost what a typical one did, or at most the same share.
      double same = -Math.expm1(-change) * Math.min(pair.b().median(), pair.b().mean());
      double share = Math.expm1(change) * pair.a().mean();
      lostByEach = Math.clamp(lostByEach, Math.min(same, share), Math.max(same, share));
    }
    return new Change(
        decoder.label(pair.statement()),
        measure,
        Math.exp(change),
        Math.exp(noise),
        Math.round(lostByEach * pair.inOneRun()),
        pair.a().summary(),
        pair.b().summary(),
        Diagnosis.NONE);
  }
}
