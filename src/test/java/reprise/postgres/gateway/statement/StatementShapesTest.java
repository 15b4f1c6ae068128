package reprise.postgres.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.postgres.gateway.proxy.ProxyTest;
import reprise.postgres.sql.text.Verb;

class StatementShapesTest {
  @ParameterizedTest
  @CsvSource({
    "REPACK, MAINTENANCE, true",
    "REPACK (VERBOSE) USING INDEX, MAINTENANCE, true",
    "REPACK t USING INDEX i, MAINTENANCE, false",
    "REPACK (CONCURRENTLY) t, UNREPLAYED, false",
    "CLUSTER VERBOSE;, MAINTENANCE, true",
    "CLUSTER (VERBOSE) t, MAINTENANCE, false"
  })
  void aRewriteOfTablesGetsNoProbeAheadOfIt(String sql, Verb verb, boolean commitsAtOnce) {
    StatementShapes.Shape shape = new StatementShapes(ProxyTest.SURVEY).of(sql);
    assertThat(shape.verb()).isEqualTo(verb);
    assertThat(shape.mayStandAlone()).isTrue();
    assertThat(shape.commitsAtOnce()).isEqualTo(commitsAtOnce);
  }
}
