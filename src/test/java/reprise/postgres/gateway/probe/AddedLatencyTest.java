package reprise.postgres.gateway.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AddedLatencyTest {
  private static final int LIMIT = 1000;

  private final AddedLatency.Totals totals =
      new AddedLatency.Totals(new LongAdder(), new LongAdder());

  @Test
  void cheapProbesAreCountedAndNeverBrake() {
    assertThat(brakesAt((tally, _) -> tally.probeTook(30))).isEmpty();
    assertThat(totals.micros().sum() / totals.statements().sum()).isEqualTo(60);
  }

  @Test
  void costlyProbesBrakeWithinTwoSeconds() {
    assertThat(
            brakesAt((tally, millis) -> tally.probeTook(millis < 10_000 ? 30 : 600)).orElseThrow())
        .isBetween(11_000, 12_000);
  }

  @Test
  void aProcessThatStandsStillNowAndThenDoesNotBrake() {
    assertThat(brakesAt((tally, millis) -> tally.probeTook(millis % 2000 == 0 ? 1_500_000 : 30)))
        .isEmpty();
  }

  @Test
  void furtherTripsBrakeWhereTheServerIsFar() {
    assertThat(brakesAt((tally, _) -> trips(tally, 2000))).isPresent();
  }

  @Test
  void aQueueBeforeANearServerDoesNotBrake() {
    assertThat(brakesAt((tally, millis) -> trips(tally, millis == 0 ? 100 : 500_000))).isEmpty();
  }

  private static void trips(AddedLatency.Tally tally, int micros) {
    tally.probeTook(30);
    IntStream.range(0, 16).forEach(_ -> tally.furtherTripTook(micros));
  }

  /** In which ms of a minute, with 800 statements a second that have two probes each. */
  private OptionalInt brakesAt(ObjIntConsumer<AddedLatency.Tally> sample) {
    var latency = new AddedLatency(LIMIT);
    return IntStream.iterate(0, millis -> millis < 60_000, millis -> millis + 20)
        .filter(
            millis -> {
              var tally = new AddedLatency.Tally();
              IntStream.range(0, AddedLatency.PROBES_A_SAMPLE / 2).forEach(_ -> tally.statement());
              sample.accept(tally, millis);
              return latency.take(tally, millis * 1_000_000L, totals) > 0;
            })
        .findFirst();
  }
}
