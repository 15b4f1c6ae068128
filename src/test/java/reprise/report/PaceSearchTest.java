package reprise.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.plan.format.Plan;
import reprise.run.Counts;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Timings;

class PaceSearchTest {
  @ParameterizedTest
  @CsvSource({"0.3, 150", "1, 60", "3.7, 10", "3.7, 100", "2, 4", "90, 1"})
  void itEndsWithinATenthBelowWhatTheServerKeeps(double most, double flatOutSeconds) {
    List<Double> tried = speeds(new PaceSearch(60, flatOutSeconds), most);

    assertThat(tried.stream().filter(it -> it <= most).max(Double::compare).orElseThrow())
        .isBetween(most / 1.1, most);
    assertThat(tried).doesNotHaveDuplicates().hasSizeLessThan(10).anyMatch(it -> it <= 1.1);
  }

  @Test
  void noTrialIsTooShortToFallBehind() {
    assertThat(speeds(new PaceSearch(10, 1), 1000)).containsExactly(5.0, 10.0, 20.0, 1.0);
  }

  @Test
  void itGivesUpOnAServerThatIsAlwaysLate() {
    assertThat(speeds(new PaceSearch(60, 15), 0)).containsExactly(2.0, 1.0, 0.5, 0.25);
  }

  private static List<Double> speeds(PaceSearch search, double most) {
    var tried = new ArrayList<Double>();
    while (search.next().isPresent()) {
      tried.add(search.next().getAsDouble());
      search.note(tried.getLast(), tried.getLast() <= most);
    }
    return tried;
  }

  /**
   * One session is busy for a fifth of its 2.8 s, so its last request is due after 0.56 s of work.
   */
  @Test
  void aShortTrialKeepsNoPaceThatItsWorkForbids() {
    var search = new PaceSearch(2.8, 0.9);
    double kept = 0;
    for (var next = search.next(); next.isPresent(); next = search.next()) {
      double speed = next.getAsDouble();
      long late = Math.round(Math.max(0, 0.56 - 2.8 / speed) * 1e6);
      boolean onTime = Headroom.Trial.of(paced(speed, late), 2.8).keptUp();
      search.note(speed, onTime);
      kept = onTime ? Math.max(kept, speed) : kept;
    }
    assertThat(kept).isBetween(4.5, 5.5);
  }

  private static EndedRun paced(double speed, long lateMicros) {
    var plan = new Plan("p", "c", Plan.Granularity.ROW, 1, "", 1, 0, 0, List.of());
    Timings timings = Timings.none();
    timings.behindSchedule().recordValue(lateMicros);
    return new EndedRun(
        new RunInfo("r", "c", plan, Instant.EPOCH, true, speed, false, false, "", 0),
        new RunResult(
            RunResult.Verdict.CONSISTENT,
            "",
            1,
            Counts.ZERO,
            RunResult.FinalState.EQUAL,
            List.of(),
            1,
            0,
            0,
            1,
            false),
        timings,
        0);
  }
}
