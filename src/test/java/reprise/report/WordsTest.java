package reprise.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WordsTest {
  private static final String QUERY =
      "SELECT \"t\".\"id\", \"t\".\"name\", \"t\".\"price\"\n  FROM \"t\" WHERE \"t\".\"id\" = $1";

  @Test
  void aLabelThatFitsKeepsItsColumns() {
    assertThat(Words.label(QUERY, 80)).isEqualTo(QUERY.replace("\n ", ""));
  }

  @Test
  void aLongLabelLosesItsColumnsBeforeItsConditions() {
    assertThat(Words.label(QUERY, 60))
        .isEqualTo("SELECT \"t\".\"id\", … FROM \"t\" WHERE \"t\".\"id\" = $1");
    assertThat(Words.label(QUERY, 23)).isEqualTo("SELECT \"t\".\"id\", … FROM…");
  }

  @Test
  void aLongLabelKeepsItsCalls() {
    assertThat(Words.label("SELECT id, tax(price) FROM t WHERE id = $1", 21))
        .isEqualTo("SELECT id, tax(price)…");
  }
}
