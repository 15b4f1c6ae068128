package reprise.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.report.Comparison.Change;
import reprise.report.Comparison.Measure;
import reprise.run.Profile;
import reprise.run.Timings;

/** Each test runs with requests in pairs, and with only the histograms of earlier releases. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class ChangesTest {
  @Parameter boolean paired;

  private static final int PAIRS = 20;
  private static final int STRETCHES = 12;

  @Test
  void identicalRunsOnABusyMachineAreRarelyFlagged() {
    int flagged = 0;
    for (int seed = 0; seed < PAIRS; seed++) {
      Changes changes = between(run(seed, 200, _ -> 1), run(seed + 1000, 200, _ -> 1));
      flagged += changes.slower.size() + changes.faster.size() > 0 ? 1 : 0;
    }
    assertThat(flagged).isLessThanOrEqualTo(PAIRS / 10);
  }

  @Test
  void aTwentyPercentSlowdownOfOneStatementIsFound() {
    int found = 0;
    for (int seed = 0; seed < PAIRS; seed++) {
      Changes changes =
          between(run(seed, 200, _ -> 1), run(seed + 1000, 200, shape -> shape == 3 ? 1.2 : 1));
      assertThat(Stream.concat(changes.slower.stream(), changes.maybeSlower.stream()))
          .extracting(Change::statement)
          .contains("s3");
      if (changes.slower.size() == 1 && changes.slower.getFirst().statement().equals("s3")) {
        assertThat(changes.slower.getFirst().ratio()).isCloseTo(1.2, within(0.08));
        found++;
      }
    }
    assertThat(found).isGreaterThanOrEqualTo(PAIRS * 9 / 10);
  }

  @Test
  void aFewSlowRequestsDoNotInflateWhatAStatementLost() {
    Change slower =
        between(
                with(1, timed("s", 100, i -> i % 20 == 0 ? 100_000 : 100)),
                with(1, timed("s", 100, i -> i % 20 == 0 ? 110_000 : 10_100)))
            .slower
            .getFirst();
    assertThat(slower.lostMicros()).isCloseTo(100 * 10_000L, within(20_000L));
  }

  @Test
  void aStatementThatRanLessOftenLosesNoMoreThanItsTotal() {
    Change slower =
        between(with(1, timed("s", 5000, _ -> 100)), with(1, timed("s", 100, _ -> 1000)))
            .slower
            .getFirst();
    assertThat(slower.lostMicros()).isPositive().isLessThan(slower.b().totalMicros());
  }

  @Test
  void statementsThatWereTimedAsOneAreCountedAndNotJudged() {
    Changes changes =
        between(
            with(1, timed(Timings.Shape.OTHERS, 100, _ -> 100)),
            with(1, timed(Timings.Shape.OTHERS, 100, _ -> 1000)));
    assertThat(changes.compared()).isEqualTo(3);
    assertThat(changes.slower).isEmpty();
  }

  @Test
  void aSmallChangeStandsOutInSteadyRunsAndNotInUnsteadyOnes() {
    assertThat(between(run(1, 3, _ -> 1), run(1, 3, _ -> 1, _ -> 1.1)).slower).hasSize(1);
    List<Timings.Shape> before = run(1, 5, _ -> 1);
    Changes steady = between(before, run(1, 5, shape -> shape == 1 ? 1.1 : 1));
    assertThat(steady.slower).hasSize(1);
    Changes unsteady = between(before, run(1, 5, shape -> shape % 2 == 1 ? 1.1 : 0.9));
    assertThat(unsteady.slower).isEmpty();
    assertThat(unsteady.noiseRatio()).isGreaterThan(steady.noiseRatio());
  }

  @Test
  void aLargeChangeThatSetsInLateIsNotTakenForWobble() {
    List<Timings.Shape> late = run(2, 3, _ -> 1, stretch -> stretch < 6 ? 1 : 10);
    assertThat(between(run(1, 3, _ -> 1), late).slower).hasSize(1);
  }

  @Test
  void oneSlowerStatementOfThreeDoesNotMakeTheOthersFaster() {
    Changes changes = between(run(1, 3, _ -> 1), run(2, 3, shape -> shape == 1 ? 2 : 1));
    assertThat(changes.slower).hasSize(1);
    assertThat(changes.faster).isEmpty();
  }

  @Test
  void aWholeRunThatIsFarSlowerIsNotNoise() {
    Changes changes = between(run(1, 10, _ -> 1), run(2, 10, _ -> 3));
    assertThat(changes.slower).hasSize(10);
    assertThat(between(run(1, 10, _ -> 3), run(2, 10, _ -> 1)).faster).hasSize(10);
  }

  @Test
  void aLoneStatementCanBeSlower() {
    assertThat(between(run(1, 1, _ -> 1), run(1, 1, _ -> 2.5)).slower).hasSize(1);
    assertThat(between(run(1, 1, _ -> 1), run(1, 1, _ -> 1.2)).overallRatio(Measure.TYPICAL))
        .isCloseTo(1.2, within(0.02));
    assertThat(between(run(1, 1, _ -> 1), run(1, 1, _ -> 1)).slower).isEmpty();
  }

  @Test
  void aLoneStatementThatDriftCouldExplainMayBeSlower() {
    for (double slowdown : List.of(1.2, 2.0)) {
      assertThat(between(run(1, 1, _ -> 1), run(1, 1, _ -> slowdown)).maybeSlower)
          .singleElement()
          .satisfies(it -> assertThat(it.ratio()).isCloseTo(slowdown, within(0.03)));
    }
    assertThat(between(run(1, 1, _ -> 1), run(1, 1, _ -> 1.05)).maybeSlower).isEmpty();
  }

  @Test
  void onAQuietMachineALoneStatementIsSlowerByAFifth() {
    var before = List.of(run(1, 1, _ -> 1));
    assertThat(between(before, List.of(run(1, 1, _ -> 1.2)), 0).slower).hasSize(1);
    assertThat(between(before, before, 0).slower).isEmpty();
  }

  @Test
  void aLoneStatementIsNotFlaggedForTheMachinesDrift() {
    for (int seed = 0; seed < PAIRS; seed++) {
      assertThat(between(run(seed, 1, _ -> 1), run(seed + 1000, 1, _ -> 1)).slower).isEmpty();
    }
  }

  @Test
  void severalRunsASideOutweighOneOddRunAndKeepARealChange() {
    List<Timings.Shape> odd = run(4, 3, shape -> shape == 2 ? 1.18 : 1);
    assertThat(between(run(1, 3, _ -> 1), odd).slower).hasSize(1);
    var before = List.of(run(1, 3, _ -> 1), run(2, 3, _ -> 1), run(3, 3, _ -> 1));
    var same = List.of(odd, run(5, 3, _ -> 1), run(6, 3, _ -> 1));
    assertThat(between(before, same, 100).slower).isEmpty();
    var slowed = List.of(odd, run(5, 3, shape -> shape == 2 ? 1.2 : 1));
    assertThat(between(before, slowed, 100).slower)
        .extracting(Change::statement)
        .containsExactly("s2");
  }

  @Test
  void aLoneStatementInUnsteadyRunsIsNotJudgedUnlessTheMachineIsSaidToBeQuiet() {
    List<Timings.Shape> before = run(1, 1, _ -> 1);
    List<Timings.Shape> busy = run(1, 1, _ -> 1, stretch -> stretch < 6 ? 1.2 : 1.5);
    assertThat(between(before, busy).slower).isEmpty();
    assertThat(between(before, busy).overallRatio(Measure.TYPICAL)).isGreaterThan(1.2);
    assertThat(between(List.of(before), List.of(busy), 0).slower).hasSize(1);
  }

  @Test
  void aMachineThatIsOverloadedInSpellsFlagsNothing() {
    var busy = new ArrayList<Timings.Shape>();
    for (String name : List.of("s1", "s2", "s3")) {
      Timings.Shape shape = run(2, 1, _ -> 1, stretch -> stretch < 6 ? 1.2 : 3).getFirst();
      busy.add(new Timings.Shape(name, shape.production(), shape.replay()));
    }
    Changes changes = between(run(1, 3, _ -> 1), busy);
    assertThat(changes.slower).isEmpty();
    assertThat(changes.overallRatio(Measure.TYPICAL)).isGreaterThan(1.2);
  }

  @Test
  void aStatementThatWarmedUpIsNotListedButOneThatIsAQuarterFasterIs() {
    List<Timings.Shape> before = run(1, 3, _ -> 1);
    assertThat(between(before, run(1, 3, shape -> shape == 1 ? 0.93 : 1)).faster).isEmpty();
    assertThat(between(before, run(1, 3, shape -> shape == 1 ? 0.75 : 1)).faster).hasSize(1);
  }

  @Test
  void aKindOfStatementThatWarmedUpTogetherIsNotListedAsFaster() {
    assertThat(between(readsAndScans(_ -> 1), readsAndScans(_ -> 0.8)).faster).isEmpty();
  }

  @Test
  void warmingUpExcusesNeitherASlowerKindNorALargeGainNorOneStatementsGain() {
    List<Timings.Shape> before = readsAndScans(_ -> 1);
    assertThat(between(before, readsAndScans(_ -> 1.2)).slower).hasSize(3);
    assertThat(between(before, readsAndScans(_ -> 0.5)).faster).hasSize(3);
    assertThat(between(before, readsAndScans(table -> table == 0 ? 0.75 : 1)).faster).hasSize(1);
  }

  @Test
  void aColdFirstRunDoesNotMakeEveryStatementFaster() {
    var cold = new ArrayList<Timings.Shape>();
    var warm = new ArrayList<Timings.Shape>();
    for (String name : List.of("s1", "s2", "s3")) {
      cold.add(timed(name, i -> i % STRETCHES < 6 ? 1200 : 200));
      warm.add(timed(name, _ -> 100));
    }
    Changes changes = between(cold, warm);
    assertThat(changes.faster).isEmpty();
    assertThat(changes.overallRatio(Measure.TYPICAL)).isLessThan(0.6);
  }

  @Test
  void aStatementThatIsOftenAnsweredFromMemoryIsJudgedByTheRequestsThatWaited() {
    Changes changes = between(withCachedRead(45, 2, 40), withCachedRead(45, 2, 48));
    assertThat(changes.slower).hasSize(1);
    assertThat(changes.slower.getFirst().ratio()).isCloseTo(1.2, within(0.02));
    Changes tick = between(withCachedRead(45, 2, 40), withCachedRead(45, 2.2, 40));
    assertThat(tick.slower).isEmpty();
  }

  @Test
  void aCacheThatAnswersLessOftenOrFarMoreSlowlyStillShows() {
    List<Timings.Shape> before = withCachedRead(45, 2, 40);
    assertThat(between(before, withCachedRead(0, 2, 40)).slower).hasSize(1);
    assertThat(between(before, withCachedRead(20, 2, 40)).slower).hasSize(1);
    assertThat(between(before, withCachedRead(45, 9, 40)).slower).hasSize(1);
  }

  @Test
  void statementsOfAFewMicrosecondsAreJudged() {
    assertThat(between(instant(1, 2, 1), instant(2, 2, 1)).unjudged)
        .extracting(Change::statement)
        .contains("s0");
    for (int tenths = 23; tenths <= 60; tenths += 3) {
      double micros = tenths / 10.0;
      List<Timings.Shape> before = instant(1, micros, 1);
      Changes drifted = between(before, instant(2, 1.1 * micros, 1));
      assertThat(drifted.slower).isEmpty();
      assertThat(drifted.faster).isEmpty();
      assertThat(drifted.noiseRatio()).isLessThan(Comparison.TOO_NOISY);
      assertThat(between(before, instant(2, micros, 1.2)).slower)
          .as("at %s", micros)
          .extracting(Change::statement)
          .containsExactly("s0");
    }
  }

  @Test
  void aStatementThatGainedLessThanTheOthersIsNotSlower() {
    for (int last : List.of(18_000, 20_000, 20_400)) {
      Changes changes = between(naps(20_000, 20_000), naps(11_000, last));
      assertThat(changes.slower).isEmpty();
      assertThat(changes.maybeSlower).isEmpty();
      assertThat(changes.unjudged).extracting(Change::statement).contains("s5");
    }
    assertThat(between(naps(20_000, 20_000), naps(11_000, 25_000)).slower)
        .singleElement()
        .satisfies(it -> assertThat(it.ratio()).isCloseTo(1.25, within(0.02)));
  }

  @Test
  void aStatementThatMissedASmallGainOfTheOthersMayBeSlower() {
    for (int last : List.of(19_800, 20_000)) {
      Changes changes = between(naps(20_000, 20_000), naps(16_500, last));
      assertThat(changes.slower).isEmpty();
      assertThat(changes.maybeSlower)
          .singleElement()
          .satisfies(it -> assertThat(it.ratio()).isCloseTo(1.2, within(0.02)));
    }
  }

  @Test
  void aRareStatementThatIsFarSlowerIsFound() {
    for (int count : List.of(1, 2, 5, 20, 49)) {
      Changes changes =
          between(
              with(1, timed("rare", count, _ -> 300)), with(2, timed("rare", count, _ -> 90_000)));
      assertThat(changes.slower).extracting(Change::statement).containsExactly("rare");
    }
  }

  @Test
  void aRareStatementThatMetAPauseIsNotSlower() {
    for (int count : List.of(1, 2, 5, 20, 49)) {
      Timings.Shape paused = timed("rare", count, i -> i == 0 ? 12_000 : 300);
      assertThat(between(with(1, timed("rare", count, _ -> 300)), with(2, paused)).slower)
          .isEmpty();
    }
  }

  @Test
  void aStatementThatIsSlowForSomeValuesIsFound() {
    Timings.Shape after = timed("some", i -> i % 50 == 0 ? 60_000 : 200);
    assertThat(between(with(1, timed("some", _ -> 200)), with(2, after)).slower)
        .extracting(Change::statement, Change::measure)
        .containsExactly(tuple("some", Measure.TAIL));
  }

  @Test
  void aFewVerySlowRequestsShowInTheTotal() {
    Timings.Shape after = timed("some", i -> i % 2000 == 0 ? 3_000_000 : 200);
    assertThat(between(with(1, timed("some", _ -> 200)), with(2, after)).slower)
        .extracting(Change::statement, Change::measure)
        .containsExactly(tuple("some", Measure.TOTAL));
  }

  @Test
  void moreBuffersSettleAChangeThatIsWithinNoise() {
    var pairs =
        StatementPair.all(
            List.of(readsAndScans(_ -> 1)),
            List.of(readsAndScans(it -> it == 0 ? 1.06 : 1)),
            paired);
    Function<Double, Profile> using =
        buffers -> {
          var one =
              new Profile.OfStatement(
                  List.of(), new Profile.Usage(Map.of(Profile.Usage.BUFFERS, buffers), Map.of()));
          return new Profile(
              pairs.stream().collect(Collectors.toMap(it -> it.name().toString(), _ -> one)),
              Profile.Usage.NONE);
        };
    assertThat(
            new Changes(pairs, using.apply(10.0), using.apply(11.0), 100, new Decoder(true)).slower)
        .isEmpty();
    assertThat(
            new Changes(pairs, using.apply(10.0), using.apply(13.0), 100, new Decoder(true)).slower)
        .hasSize(1);
  }

  /** As in the case compare-says-why, with a quarter of its rows and no clock. */
  @Test
  void aLostIndexShowsInSixtyRequestsOnABusyMachine() {
    for (int seed = 0; seed < PAIRS; seed++) {
      assertThat(between(lookups(seed, 200), lookups(seed + 1000, 5000)).slower)
          .extracting(Change::statement)
          .contains("s0", "s1");
    }
  }

  private static List<Timings.Shape> lookups(long seed, double microsOfTwo) {
    var random = new SplittableRandom(seed);
    var run = new ArrayList<Timings.Shape>();
    for (int shape = 0; shape < 7; shape++) {
      double usual = shape < 2 ? microsOfTwo : 200;
      IntToDoubleFunction micros =
          _ ->
              usual * Math.exp(random.nextGaussian(0, 0.5))
                  + (random.nextInt(20) == 0 ? 10_000 * random.nextExponential() : 0);
      run.add(timed("s" + shape, 60, micros));
    }
    return run;
  }

  @Test
  void slowerCommitsAreFound() {
    assertThat(
            between(with(1, timed("COMMIT", _ -> 500)), with(1, timed("COMMIT", _ -> 750))).slower)
        .hasSize(1);
  }

  @Test
  void runsWithNothingInCommonCompareNothing() {
    assertThat(between(run(1, 5, _ -> 1), List.of()).compared()).isZero();
  }

  private static List<Timings.Shape> readsAndScans(IntToDoubleFunction scanSlowdown) {
    var run = new ArrayList<Timings.Shape>();
    for (int table = 0; table < 7; table++) {
      run.add(timed("SELECT a FROM t" + table + " WHERE id = $1", _ -> 100));
    }
    for (int table = 0; table < 3; table++) {
      double micros = 160 * scanSlowdown.applyAsDouble(table);
      run.add(timed("SELECT a FROM t" + table + " WHERE id BETWEEN $1 AND $2", _ -> micros));
    }
    return run;
  }

  /** Timed by counting a clock's ticks, beside a commit that waits. */
  private static List<Timings.Shape> instant(long seed, double micros, double firstSlowdown) {
    var random = new SplittableRandom(seed);
    var run = new ArrayList<>(List.of(timed("COMMIT", _ -> 900)));
    for (int shape = 0; shape < 8; shape++) {
      double usual = micros * (1 + shape / 10.0) * (shape == 0 ? firstSlowdown : 1);
      run.add(
          timed(
              "s" + shape,
              _ ->
                  Math.floor(usual * Math.exp(random.nextGaussian(0, 0.2)) + random.nextDouble())));
    }
    return run;
  }

  private static List<Timings.Shape> withCachedRead(
      int hitPercent, double hitMicros, int missMicros) {
    return List.of(
        timed(
            "cached",
            i -> i / STRETCHES % 100 < hitPercent ? hitMicros + (i % 10 - 4.5) / 10 : missMicros),
        timed("s1", _ -> 40),
        timed("s2", _ -> 40),
        timed("s3", _ -> 40));
  }

  /** Six steady statements that ran 60 times each. */
  private static List<Timings.Shape> naps(int micros, int microsOfLast) {
    return IntStream.range(0, 6)
        .mapToObj(shape -> timed("s" + shape, 60, _ -> shape == 5 ? microsOfLast : micros))
        .toList();
  }

  private static List<Timings.Shape> with(long seed, Timings.Shape another) {
    var run = new ArrayList<>(run(seed, 3, _ -> 1));
    run.add(another);
    return run;
  }

  private static Timings.Shape timed(String statement, IntToDoubleFunction microsByRequest) {
    return timed(statement, 500 * STRETCHES, microsByRequest);
  }

  private static Timings.Shape timed(
      String statement, int count, IntToDoubleFunction microsByRequest) {
    var timed = new Timings.Shape(statement, Timings.histogram(), Timings.histogram());
    for (int i = 0; i < count; i++) {
      long micros = Math.round(microsByRequest.applyAsDouble(i));
      record(timed, i, count, micros);
    }
    return timed;
  }

  private static void record(Timings.Shape timed, int index, int count, long micros) {
    timed.replay().recordValue(micros);
    timed.sample().add(1 + index % STRETCHES * 100_000L + index * 100_000L / count, micros);
  }

  private Changes between(List<List<Timings.Shape>> a, List<List<Timings.Shape>> b, double noise) {
    return new Changes(
        StatementPair.all(a, b, paired), Profile.NONE, Profile.NONE, noise, new Decoder(true));
  }

  private Changes between(List<Timings.Shape> a, List<Timings.Shape> b) {
    return between(List.of(a), List.of(b), 100);
  }

  private static List<Timings.Shape> run(long seed, int shapes, IntToDoubleFunction slowdown) {
    return run(seed, shapes, slowdown, _ -> 1);
  }

  /** The run drifts by up to 15%, each shape by about 1%, and some requests meet a long pause. */
  private static List<Timings.Shape> run(
      long seed, int shapes, IntToDoubleFunction slowdown, IntToDoubleFunction firstByStretch) {
    var random = new SplittableRandom(seed);
    double drift = random.nextDouble(0.85, 1.15);
    var run = new ArrayList<Timings.Shape>();
    for (int shape = 1; shape <= shapes; shape++) {
      double typical = 200 * drift * slowdown.applyAsDouble(shape) * random.nextGaussian(1, 0.01);
      var timed = new Timings.Shape("s" + shape, Timings.histogram(), Timings.histogram());
      for (int i = 0; i < 20_000 / shape; i++) {
        int stretch = i % STRETCHES;
        double pause = random.nextInt(20) == 0 ? 10_000 * random.nextExponential() : 0;
        double usual = typical * (shape == 1 ? firstByStretch.applyAsDouble(stretch) : 1);
        long micros = (long) (usual * Math.exp(random.nextGaussian(0, 0.5)) + pause);
        record(timed, i, 20_000 / shape, micros);
      }
      run.add(timed);
    }
    return run;
  }
}
