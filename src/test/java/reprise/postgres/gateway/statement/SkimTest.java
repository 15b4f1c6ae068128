package reprise.postgres.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkimTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ReVoKe ALL ON t FROM u",
        "INSERT INTO t VALUES (1);create view v AS TABLE t",
        "/* select */ ALTER SERVER s OPTIONS (password 'x')",
        "DO E'BEGIN\\ncreate view v AS TABLE t; END'",
        "select\0DEALLOCATE ALL"
      })
  void aCommandIsFoundAnywhere(String text) {
    assertThat(mayDefine(text)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES ('create or alter it');",
        "name\0UPDATE t SET note = 'revoke it'",
        "BEGIN; INSERT INTO t (create_time, created) VALUES ('Walter', 'aaaaaaaaaaaaaaacreate')"
      })
  void rowsAndLongerWordsAreHarmless(String text) {
    assertThat(mayDefine(text)).isFalse();
  }

  private static boolean mayDefine(String text) {
    var skim = new Skim();
    text.chars().forEach(skim::take);
    return skim.mayDefine();
  }
}
