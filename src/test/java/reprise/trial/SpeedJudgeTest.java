package reprise.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reprise.postgres.replay.profile.Hardware;
import reprise.report.RunPair;
import reprise.run.RunResult.Verdict;

class SpeedJudgeTest {
  private static final int TRIALS = 100;

  /**
   * The ratios of all statements, of the first and of the first's total time. A run's machine moves
   * all by {@code drift}, and each statement by 4% more.
   */
  private record Change(double all, double first, double firstTotal, double drift) {
    RunPair pair(Random random) {
      double machine = drift * random.nextGaussian();
      var statements = new ArrayList<RunPair.Statement>();
      for (int i = 0; i < 6; i++) {
        boolean rare = i == 5;
        double own =
            Math.log(i == 0 ? first / all : 1) + (rare ? 0.5 : 0.04) * random.nextGaussian();
        double typical = Math.log(all) + machine + own;
        double total = typical + Math.log(i == 0 ? firstTotal : 1) + 0.2 * random.nextGaussian();
        statements.add(Pairs.statement("s" + i, rare ? 2 : 1000, 100, typical, total));
      }
      return Pairs.of(Math.log(all) + machine, Math.log(all) + machine, 0, statements);
    }

    long count(Verdict verdict, int mostPairs) {
      var random = new Random(1);
      return IntStream.range(0, TRIALS)
          .filter(_ -> Pairs.trial(mostPairs, () -> pair(random)).verdict() == verdict)
          .count();
    }
  }

  @Test
  void likeServersPassOnANoisyMachine() {
    assertThat(new Change(1, 1, 1, 0.15).count(Verdict.CONSISTENT, 60)).isGreaterThanOrEqualTo(99);
  }

  @Test
  void aStatementThatIsAFifthSlowerFails() {
    assertThat(new Change(1, 1.2, 1, 0.15).count(Verdict.REGRESSIONS, 60))
        .isGreaterThanOrEqualTo(90);
  }

  @Test
  void aStatementAtOneAndAHalfTimesTheLimitSeldomPasses() {
    assertThat(new Change(1, 1.154, 1, 0.15).count(Verdict.CONSISTENT, 100))
        .isLessThanOrEqualTo(10);
  }

  @Test
  void aSlowdownOfEverythingIsNoDrift() {
    assertThat(new Change(1.4, 1.4, 1, 0.1).count(Verdict.REGRESSIONS, 60)).isEqualTo(TRIALS);
  }

  @Test
  void aFewVerySlowRequestsFail() {
    assertThat(new Change(1, 1, 4, 0.02).count(Verdict.REGRESSIONS, 60)).isEqualTo(TRIALS);
  }

  @Test
  void aStatementThatOnlyMissedTheOthersGainPasses() {
    assertThat(new Change(0.5, 1, 1, 0.1).count(Verdict.REGRESSIONS, 60)).isLessThanOrEqualTo(1);
  }

  @Test
  void tooFewPairsDecideNothing() {
    assertThat(new Change(1, 1, 1, 0).count(Verdict.INCONCLUSIVE, 2)).isEqualTo(TRIALS);
    assertThat(new Change(1, 1, 1, 1).count(Verdict.INCONCLUSIVE, 4)).isGreaterThanOrEqualTo(99);
  }

  @Test
  void halvedCoresAreBlamedOnTheProcessorAndSlowFlushesOnTheDisk() {
    var random = new Random(1);
    SpeedJudge.Result slower = Pairs.trial(60, () -> new Change(2, 2, 1, 0).pair(random));
    var baseline = new Hardware(10, 20, 500.0);
    assertThat(kinds(slower, baseline, new Hardware(10, 10, 550.0)))
        .containsExactly(Cause.Kind.PROCESSOR);
    assertThat(kinds(slower, baseline, new Hardware(10, 19, 3000.0)))
        .containsExactly(Cause.Kind.DISK);
    assertThat(kinds(slower, baseline, baseline)).containsExactly(Cause.Kind.UNKNOWN);
  }

  private static List<Cause.Kind> kinds(SpeedJudge.Result speed, Hardware a, Hardware b) {
    return Cause.all(speed, a, b).stream().map(Cause::kind).toList();
  }
}
