package reprise.postgres.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.postgres.gateway.proxy.ProxyTest;

class ReadHistoryTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT * FROM t WHERE id = $1 | true | true",
        "SELECT * FROM t x WHERE x.id IN ($1, $2) | true | true",
        "SELECT * FROM t WHERE owner = ANY ($1) | true | false",
        "SELECT $1 | true | true",
        "SELECT * FROM t WHERE id > $1 | false | false",
        "SELECT * FROM v WHERE id = $1 | false | false",
        "WITH w AS (TABLE t) SELECT * FROM w WHERE id = $1 | false | false",
        "TABLE t | false | false"
      })
  void amidCommitsOnlyANarrowReadGoesUnpinned(String sql, boolean withChanges, boolean without) {
    for (boolean rowChanges : new boolean[] {true, false}) {
      ReadHistory history = historyOf(sql, rowChanges);
      assertThat(history.needsAPin()).isTrue();
      for (int i = 0; i < 1000; i++) {
        history.ranPinned(100, true);
      }
      assertThat(!history.needsAPin()).isEqualTo(rowChanges ? withChanges : without);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_advisory_lock($1)",
        "SELECT set_config($1, $2, true)",
        "SELECT * FROM t WHERE id = $1 FOR UPDATE"
      })
  void aQueryWithAnEffectIsNoPlainRead(String sql) {
    assertThat(historyOf(sql, true)).isNull();
  }

  @Test
  void aWideReadGoesUnpinnedOnlyWhileNothingCommits() {
    ReadHistory history = historyOf("TABLE t", true);
    assertThat(pinsUntilFree(history)).isGreaterThan(100);
    history.ranUnpinned(100, false);
    assertThat(history.needsAPin()).isFalse();
    history.ranUnpinned(100, true);
    assertThat(pinsUntilFree(history)).isGreaterThan(100);
  }

  @Test
  void aReadThatStaysSlowIsPinnedForEverLonger() {
    ReadHistory history = historyOf("SELECT * FROM t WHERE id = $1", true);
    history.ranPinned(1_000_000, true);
    assertThat(pinsUntilFree(history)).isOne();
    for (int pins : new int[] {1, 2, 4, 8}) {
      history.ranUnpinned(5000, true);
      assertThat(pinsUntilFree(history)).isEqualTo(pins);
    }
    history.ranUnpinned(100, true);
    history.ranUnpinned(5000, true);
    assertThat(pinsUntilFree(history)).isOne();
  }

  private static int pinsUntilFree(ReadHistory history) {
    int pins = 0;
    for (; history.needsAPin(); pins++) {
      history.ranPinned(100, false);
    }
    return pins;
  }

  private static ReadHistory historyOf(String sql, boolean rowChanges) {
    return new StatementShapes(ProxyTest.SURVEY.withRowChanges(rowChanges)).of(sql).reads();
  }
}
