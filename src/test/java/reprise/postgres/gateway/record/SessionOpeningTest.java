package reprise.postgres.gateway.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.postgres.gateway.proxy.ProxyTest;
import reprise.postgres.gateway.redact.PasswordExposures;
import reprise.postgres.gateway.statement.StatementPool;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.runtime.Futures;

class SessionOpeningTest {
  @Test
  void onlyPreparesAreKeptAndThoseThatReachOutsideHaveNoPassword() {
    String query =
        "ALTER ROLE me PASSWORD 'hunter2'; /* hunter2 */ PREPARE a AS SELECT 'password=kept';"
            + " PREPARE b AS SELECT dblink_exec('password=hunter2', '')";
    assertThat(prepares(query, "a", "b"))
        .containsExactly(
            "PREPARE a AS SELECT 'password=kept'", "PREPARE b AS SELECT dblink_exec(NULL, NULL)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          'hunter2' /* hunter2 */ || '1'::int          ~ NULL || NULL::int
          CASE WHEN'hunter2'LIKE $$hunter2$$THEN 1 END ~ CASE WHEN NULL LIKE NULL THEN 1 END
          text 'hunter2', N'hunter2', U&'hunter2'      ~ text '', N'', U&''
          uri 'postgresql://me:hunter2@/none'          ~ uri 'postgresql://me:xxxxxxx@/none'
          extract('year' FROM date '2020-01-02'), B'1' ~ extract('year' FROM date '2020-01-02'), B'1'
          (SELECT 1 FROM json_table('1', '$' COLUMNS)) ~ (SELECT 1 FROM json_table(NULL, '$' COLUMNS))
          password=lower($1)                           ~ password=lower($1)
          """)
  void onlyTheStringsThatTheSyntaxNeedsAreLeft(String given, String kept) {
    String call = "PREPARE p AS SELECT dblink(%s)";
    assertThat(prepares(call.formatted(given), "p")).containsExactly(call.formatted(kept));
  }

  @Test
  void aDeallocatedStatementIsLeftOutUnlessANameIsNotFound() {
    String query = "PREPARE a AS SELECT 1; PREPARE U&\"b\" AS SELECT 2; PREPARE c AS SELECT 3";
    assertThat(prepares(query, "c")).containsExactly("PREPARE c AS SELECT 3");
    assertThat(prepares(query, "b")).hasSize(3);
  }

  private static List<String> prepares(String query, String... names) {
    var secrets =
        new SessionSecrets(
            new StatementShapes(ProxyTest.SURVEY),
            new PasswordExposures(_ -> Futures.done()),
            new SessionMemory(new StatementPool(0, _ -> {}), new ReportedSettings()));
    return SessionOpening.prepares(Map.of(query, List.of(names)), secrets);
  }
}
