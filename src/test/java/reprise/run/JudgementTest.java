package reprise.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.run.RunResult.Verdict;

class JudgementTest {
  /** Each ground's words are its kind's name. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NOTE | CONSISTENT | NOTE | NOTE
          UNACCEPTED NOTE | INCONCLUSIVE | UNACCEPTED. NOTE | NOTE
          UNACCEPTED UNTESTED NOTE | INCONCLUSIVE | UNACCEPTED; UNTESTED. NOTE |
          UNACCEPTED DOUBTED NOTE | INCONCLUSIVE | DOUBTED |
          REGRESSION UNACCEPTED NOTE | REGRESSIONS | REGRESSION NOTE | NOTE
          UNTESTED REGRESSION NOTE | REGRESSIONS | REGRESSION NOTE |
          DOUBTED REGRESSION | REGRESSIONS | REGRESSION |
          REGRESSION SPOILS NOTE | INCONCLUSIVE | SPOILS |
          """)
  void theGravestGroundDecides(
      String kinds, Verdict verdict, String reason, @Nullable String ifAccepted) {
    assertThat(
            Judgement.of(
                Stream.of(kinds.split(" ", -1)).map(it -> Ground.Kind.valueOf(it).as(it)).toList()))
        .isEqualTo(new Judgement(verdict, reason, ifAccepted));
  }
}
