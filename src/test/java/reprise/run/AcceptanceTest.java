package reprise.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reprise.run.RunResult.Verdict;

class AcceptanceTest {
  private static final Counts TWO_UNDECIDABLE = new Counts(100, 0, 0, 0, 0, 2, 0);
  private static final String OBJECTION = Acceptance.objection(0, TWO_UNDECIDABLE, requests(0));

  @Test
  void aListDecidesARunThatHasNothingElseAgainstIt() {
    RunResult stored =
        result(Verdict.INCONCLUSIVE, OBJECTION + ". A note.").withNoteIfAccepted("A note.");
    RunResult first = Runs.RESULT.decode(Runs.RESULT.encode(stored));
    RunResult accepted = Acceptance.judgeAgain(first, 0, requests(2));
    assertThat(accepted.verdict()).isEqualTo(Verdict.CONSISTENT);
    assertThat(accepted.reason()).isEqualTo("A note.");
    assertThat(Acceptance.judgeAgain(accepted, 0, requests(0))).isEqualTo(first);
    assertThat(Acceptance.judgeAgain(first, 0, requests(1)).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(Acceptance.judgeAgain(first, 1, requests(1)).verdict())
        .isEqualTo(Verdict.CONSISTENT);
  }

  @Test
  void noListExcusesAnotherCause() {
    assertThat(
            Acceptance.judgeAgain(
                result(Verdict.INCONCLUSIVE, OBJECTION + "; untested"), 0, requests(2)))
        .isEqualTo(result(Verdict.INCONCLUSIVE, "untested"));
    RunResult regressed = result(Verdict.REGRESSIONS, "");
    assertThat(Acceptance.judgeAgain(regressed, 0, requests(2))).isEqualTo(regressed);
  }

  @Test
  void anEarlierReleasesRunDoesNotSayWhatElseWasAgainstIt() {
    RunResult again =
        Acceptance.judgeAgain(result(Verdict.INCONCLUSIVE, OBJECTION), 0, requests(2));
    assertThat(again.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(again.reason()).contains("new replay");
  }

  @Test
  void noShareOfUndecidableRequestsCoversAnUntestedPart() {
    var left = new Accepted(2, List.of(UntestedPart.of("a default", "it is new")));
    RunResult first = Acceptance.judgeAgain(result(Verdict.CONSISTENT, "A note."), 100, left);
    assertThat(first.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(Acceptance.parts(first.reason()))
        .isEqualTo(
            new Acceptance.Parts(
                "1 part is untested and not accepted (a default, where it is new)", "A note."));
    assertThat(Acceptance.judgeAgain(first, 0, requests(2)).verdict())
        .isEqualTo(Verdict.CONSISTENT);
  }

  @Test
  void aStatementIsAcceptedOnlyWithItsUntestedPart() {
    StatementName name = StatementName.of("SELECT f()");
    var part = UntestedPart.of(name, "now fails", "it is new");
    assertThat(Accepted.statements(Set.of(name), List.of(part))).isEmpty();
    assertThat(Accepted.statements(Set.of(name, StatementName.parse(part.name())), List.of(part)))
        .contains(name);
    assertThat(UntestedPart.CODEC.decode(UntestedPart.CODEC.encode(part))).isEqualTo(part);
  }

  private static Accepted requests(long count) {
    return new Accepted(count, List.of());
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
