package reprise.postgres.replay.execute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SamplingTest {
  private final Sampling sampling = new Sampling();

  @Test
  void aRareStatementAlwaysGoesAloneAndAFrequentOneNowAndThen() {
    assertThat(countAlone(256)).isEqualTo(256);
    countAlone(10_000);
    assertThat(countAlone(3200)).isEqualTo(100);
  }

  @Test
  void aReplyInAClumpGetsTheLastTimeAloneUnlessItWasSlower() {
    assertThat(sampling.latency(300, true)).isEqualTo(300);
    assertThat(sampling.latency(1, false)).isEqualTo(300);
    assertThat(sampling.latency(9000, false)).isEqualTo(9000);
    assertThat(sampling.latency(100, true)).isEqualTo(100);
  }

  @Test
  void onlyAFrequentStatementIsKnownToBeQuick() {
    sampling.latency(100, true);
    countAlone(256);
    assertThat(sampling.isQuick()).isFalse();
    countAlone(1);
    assertThat(sampling.isQuick()).isTrue();
    sampling.latency(5000, true);
    assertThat(sampling.isQuick()).isFalse();
  }

  @Test
  void slowExecutionsAmongQuickOnesCountOnce() {
    var random = new SplittableRandom(1);
    long real = 0;
    long counted = 0;
    for (int i = 0; i < 12_000; i++) {
      long micros = random.nextInt(20) == 0 ? 10_000 : 100;
      boolean alone = sampling.nextGoesAlone();
      real += micros;
      counted += sampling.latency(alone || micros > 100 ? micros : 1, alone);
    }
    assertThat(counted).isEqualTo(real);
  }

  @Test
  void aStatementThatIsAlwaysSlowStaysSoInAClump() {
    sampling.latency(100, true);
    IntStream.range(0, 8).forEach(_ -> sampling.latency(5000, true));
    assertThat(sampling.latency(1, false)).isEqualTo(5000);
  }

  private long countAlone(int executions) {
    return IntStream.range(0, executions).filter(_ -> sampling.nextGoesAlone()).count();
  }
}
