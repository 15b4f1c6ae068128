package reprise.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class BareSqlTest {
  @Test
  void keepsNamesAndNoValue() {
    Map.of(
            "SET LOCAL app.tenant TO acme", "SET LOCAL app.tenant TO ?",
            "SET ROLE \"a@b\"", "SET ROLE ?",
            "ALTER FUNCTION f SET app.x = \"y\"", "ALTER FUNCTION f SET app.x = ?",
            "LISTEN \"a@b\"", "LISTEN ?",
            "SET jit = off", "SET jit = off",
            "UPDATE t SET a = \"b\"", "UPDATE t SET a = \"b\"",
            "VALUES ('O\\'Brien', 'D\\'Arcy')", "VALUES (?",
            "SELECT a LIKE 'x' ESCAPE '\\' FROM t", "SELECT a LIKE ? ESCAPE ? FROM t")
        .forEach((sql, bare) -> assertThat(BareSql.of(sql)).isEqualTo(bare));
  }
}
