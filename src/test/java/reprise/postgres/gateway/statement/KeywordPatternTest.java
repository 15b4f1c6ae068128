package reprise.postgres.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeywordPatternTest {
  @ParameterizedTest
  @CsvSource({
    "CREATE, true",
    "created_at; ReName, true",
    "recreate created_at, false",
    "cr, false",
    "#2%ate, false"
  })
  void findsWhatItsPatternWould(String text, boolean found) {
    assertThat(new KeywordPattern("\\b", "create|rename", "\\b").isIn(text)).isEqualTo(found);
  }
}
