package reprise.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.run.RunResult.Verdict;

class AcceptanceTest {
  private static final Counts TWO_UNDECIDABLE = new Counts(100, 0, 0, 0, 0, 2, 0);
  private static final String OBJECTION = Acceptance.objection(0, TWO_UNDECIDABLE, 0);

  @Test
  void aListDecidesARunThatHasNothingElseAgainstIt() {
    RunResult stored =
        result(Verdict.INCONCLUSIVE, OBJECTION + ". A note.").withNoteIfAccepted("A note.");
    RunResult first = Runs.RESULT.decode(Runs.RESULT.encode(stored));
    RunResult accepted = Acceptance.judgeAgain(first, 0, 2);
    assertThat(accepted.verdict()).isEqualTo(Verdict.CONSISTENT);
    assertThat(accepted.reason()).isEqualTo("A note.");
    assertThat(Acceptance.judgeAgain(accepted, 0, 0)).isEqualTo(first);
    assertThat(Acceptance.judgeAgain(first, 0, 1).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(Acceptance.judgeAgain(first, 1, 1).verdict()).isEqualTo(Verdict.CONSISTENT);
  }

  @Test
  void noListExcusesAnotherCause() {
    assertThat(Acceptance.judgeAgain(result(Verdict.INCONCLUSIVE, OBJECTION + "; untested"), 0, 2))
        .isEqualTo(result(Verdict.INCONCLUSIVE, "untested"));
    RunResult regressed = result(Verdict.REGRESSIONS, "");
    assertThat(Acceptance.judgeAgain(regressed, 0, 2)).isEqualTo(regressed);
  }

  @Test
  void anEarlierReleasesRunDoesNotSayWhatElseWasAgainstIt() {
    RunResult again = Acceptance.judgeAgain(result(Verdict.INCONCLUSIVE, OBJECTION), 0, 2);
    assertThat(again.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(again.reason()).contains("new replay");
  }

  private static RunResult result(Verdict verdict, String reason) {
    return new RunResult(
        verdict,
        reason,
        100,
        TWO_UNDECIDABLE,
        RunResult.FinalState.EQUAL,
        List.of(),
        1,
        0,
        0,
        1,
        false);
  }
}
