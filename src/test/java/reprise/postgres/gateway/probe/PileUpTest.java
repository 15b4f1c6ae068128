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
}
