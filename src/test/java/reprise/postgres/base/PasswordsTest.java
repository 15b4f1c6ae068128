package reprise.postgres.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PasswordsTest {
  @Test
  void blanksAPasswordWhereverTheDumpIsCut() {
    String dump = "OPTIONS (password 'it''s', user 'me')";
    for (int cut = 1; cut < dump.length(); cut++) {
      var passwords = new Passwords(Map.of("password 'it''s'", "password 'xxxxx'"));
      var stored = new StringBuilder();
      for (String part : List.of(dump.substring(0, cut), dump.substring(cut), "")) {
        stored.append(new String(passwords.blank(part.getBytes(UTF_8)), UTF_8));
      }
      assertThat(stored).hasToString("OPTIONS (password 'xxxxx', user 'me')");
    }
  }
}
