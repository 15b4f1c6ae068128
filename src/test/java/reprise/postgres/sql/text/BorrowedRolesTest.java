package reprise.postgres.sql.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BorrowedRolesTest {
  private static final DatabaseName BORROWING =
      new DatabaseName("app", "test", Set.of(), true, false, false);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SET ROLE NONE|SET ROLE TO DEFAULT",
        "SET LOCAL role = 'none'|SET LOCAL role = DEFAULT",
        "SELECT pg_catalog.set_config($1, $2, true)|SELECT reprise.set_config($1, $2, true)",
        "SELECT SESSION_USER|SELECT reprise.\"session_user\"()"
      })
  void whatWouldLeadToTheTestUrlsUserIsReplaced(String captured, String replayed) {
    assertThat(Repeatable.rewrite(captured, BORROWING)).isEqualTo(replayed);
    assertThat(Repeatable.rewrite(replayed, BORROWING)).isEqualTo(replayed);
    assertThat(Repeatable.rewrite(captured)).isEqualTo(captured);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET role = 'none'",
        "MERGE INTO t USING u ON true WHEN MATCHED THEN UPDATE SET role = 'none'",
        "SELECT set_config('role', 'none')",
        "ALTER TABLE t OWNER TO SESSION_USER",
        "REVOKE ALL ON t FROM SESSION_USER",
        "SELECT t.session_user AS session_user FROM t"
      })
  void lookAlikesStay(String captured) {
    assertThat(Repeatable.rewrite(captured, BORROWING)).isEqualTo(captured);
  }
}
