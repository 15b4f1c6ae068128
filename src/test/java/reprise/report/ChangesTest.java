package reprise.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import reprise.run.Timings;

class ChangesTest {
  private static final int PAIRS = 20;

  @Test
  void identicalRunsOnABusyMachineAreRarelyFlagged() {
    int flagged = 0;
    for (int seed = 0; seed < PAIRS; seed++) {
      Changes changes = between(run(seed, 200, _ -> 1), run(seed + 1000, 200, _ -> 1));
      flagged += changes.slower().size() + changes.faster().size() > 0 ? 1 : 0;
    }
    assertThat(flagged).isLessThanOrEqualTo(PAIRS / 10);
  }

  @Test
  void aTwentyPercentSlowdownOfOneStatementIsFound() {
    int found = 0;
    for (int seed = 0; seed < PAIRS; seed++) {
      Changes changes =
          between(run(seed, 200, _ -> 1), run(seed + 1000, 200, shape -> shape == 3 ? 1.2 : 1));
      if (changes.slower().size() == 1 && changes.slower().getFirst().statement().equals("s3")) {
        assertThat(changes.slower().getFirst().ratio()).isCloseTo(1.2, within(0.08));
        found++;
      }
    }
    assertThat(found).isGreaterThanOrEqualTo(PAIRS * 9 / 10);
  }

  @Test
  void aWholeRunThatIsFarSlowerIsNotNoise() {
    Changes changes = between(run(1, 10, _ -> 1), run(2, 10, _ -> 3));
    assertThat(changes.slower()).hasSize(10);
    assertThat(between(run(1, 10, _ -> 3), run(2, 10, _ -> 1)).faster()).hasSize(10);
  }

  @Test
  void aLoneStatementCanBeSlower() {
    assertThat(between(run(1, 1, _ -> 1), run(1, 1, _ -> 1.2)).slower()).hasSize(1);
    assertThat(between(run(1, 1, _ -> 1), run(1, 1, _ -> 1)).slower()).isEmpty();
  }

  @Test
  void severalRunsASideOutweighOneOddRunAndKeepARealChange() {
    List<Timings.Shape> odd = run(4, 3, shape -> shape == 2 ? 1.18 : 1);
    assertThat(between(run(1, 3, _ -> 1), odd).slower()).hasSize(1);
    var before = List.of(run(1, 3, _ -> 1), run(2, 3, _ -> 1), run(3, 3, _ -> 1));
    var same = List.of(odd, run(5, 3, _ -> 1), run(6, 3, _ -> 1));
    assertThat(Changes.between(before, same, 100, text -> text).slower()).isEmpty();
    var slowed = List.of(odd, run(5, 3, shape -> shape == 2 ? 1.2 : 1));
    assertThat(Changes.between(before, slowed, 100, text -> text).slower())
        .extracting(Comparison.Change::statement)
        .containsExactly("s2");
  }

  @Test
  void runsWithNothingInCommonCompareNothing() {
    assertThat(between(run(1, 5, _ -> 1), List.of()).compared()).isZero();
  }

  private static Changes between(List<Timings.Shape> a, List<Timings.Shape> b) {
    return Changes.between(List.of(a), List.of(b), 100, statement -> statement);
  }

  /** The run drifts by up to 15%, each shape by about 1%, and some requests meet a long pause. */
  private static List<Timings.Shape> run(long seed, int shapes, IntToDoubleFunction slowdown) {
    var random = new SplittableRandom(seed);
    double drift = random.nextDouble(0.85, 1.15);
    var run = new ArrayList<Timings.Shape>();
    for (int shape = 1; shape <= shapes; shape++) {
      double typical = 200 * drift * slowdown.applyAsDouble(shape) * random.nextGaussian(1, 0.01);
      Histogram micros = Timings.histogram();
      for (int i = 0; i < 20_000 / shape; i++) {
        double pause = random.nextInt(20) == 0 ? 10_000 * random.nextExponential() : 0;
        micros.recordValue((long) (typical * Math.exp(random.nextGaussian(0, 0.5)) + pause));
      }
      run.add(new Timings.Shape("s" + shape, Timings.histogram(), micros));
    }
    return run;
  }
}
