package reprise.postgres.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.postgres.text.Verb;

class ShapesTest {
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
    Shapes.Shape shape = new Shapes(ProxyTest.SURVEY).of(sql);
    assertThat(shape.verb()).isEqualTo(verb);
    assertThat(shape.mayStandAlone()).isTrue();
    assertThat(shape.commitsAtOnce()).isEqualTo(commitsAtOnce);
  }
}
