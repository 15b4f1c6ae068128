package reprise.postgres.gateway.probe;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reprise.postgres.gateway.statement.ChangeRate;

class HotResultsTest {
  private static final long MILLI = 1_000_000;

  @Test
  void aResultIsHotWhileItChangesOften() {
    var results = new HotResults();
    var rate = new ChangeRate();
    long sameSlot = 1 + (1L << 40);
    for (long i = 0; i < 1000; i++) {
      results.note(1, i / 10, i * MILLI, rate);
      results.note(2, i / 400, i * MILLI, rate);
      if (i > 20) {
        results.note(sameSlot, 0, i * MILLI, rate);
      }
    }
    assertThat(results.isHot(1, 1000 * MILLI)).isTrue();
    assertThat(results.isHot(2, 1000 * MILLI)).isFalse();
    assertThat(results.isHot(sameSlot, 1000 * MILLI)).isFalse();
    assertThat(results.isHot(1, 5000 * MILLI)).isFalse();
  }
}
