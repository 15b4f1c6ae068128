package reprise.postgres.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CueTest {
  @ParameterizedTest
  @CsvSource({
    "CREATE, true",
    "created_at; ReName, true",
    "recreate created_at, false",
    "cr, false",
    "#2%ate, false"
  })
  void findsWhatItsPatternWould(String text, boolean found) {
    assertThat(new Cue("\\b", "create|rename", "\\b").isIn(text)).isEqualTo(found);
  }
}
