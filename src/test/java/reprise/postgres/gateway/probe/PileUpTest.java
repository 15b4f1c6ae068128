package reprise.postgres.gateway.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.postgres.raw.Snapshot;

class PileUpTest {
  @ParameterizedTest
  @CsvSource({
    "2000, 50000, 16000, true",
    "2000, 50000, 14000, false",
    "2000, 500, 60000, false",
    "900, 50000, 20000, false"
  })
  void probingEndsOnlyWhenManyWritersMakeItCostly(
      int writers, int probesPerSecond, int millis, boolean ends) {
    var pileUp = new PileUp();
    var running = new long[writers];
    assertThat(
            LongStream.iterate(
                    0,
                    clock -> clock < millis * 1000L,
                    clock -> clock + 1_000_000 / probesPerSecond)
                .anyMatch(clock -> pileUp.isDeepenedBy(new Snapshot(writers, running, clock))))
        .isEqualTo(ends);
  }

  @ParameterizedTest
  @CsvSource({"50000, 2000, true", "50000, 1000, false", "5000, 10000, false"})
  void onAWarmGatewayASeverePileUpEndsProbingWithinTwoSeconds(
      int probesPerSecond, int millis, boolean ends) {
    var pileUp = new PileUp();
    assertThat(pileUp.isDeepenedBy(new Snapshot(0, new long[0], 0))).isFalse();
    var running = new long[2000];
    long from = 60_000_000;
    assertThat(
            LongStream.iterate(
                    from,
                    clock -> clock < from + millis * 1000L,
                    clock -> clock + 1_000_000 / probesPerSecond)
                .anyMatch(clock -> pileUp.isDeepenedBy(new Snapshot(2000, running, clock))))
        .isEqualTo(ends);
  }
}
