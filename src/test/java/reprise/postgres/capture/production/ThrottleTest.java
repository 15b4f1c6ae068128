package reprise.postgres.capture.production;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final long MILLI = 1_000_000;

  private long now;

  /** How long 100 pieces of 100 ms take, given the busy sessions at each millisecond. */
  private long millisWith(LongUnaryOperator busy) {
    var throttle =
        new Throttle(() -> busy.applyAsLong(now / MILLI), () -> now, nanos -> now += nanos);
    for (int piece = 0; piece < 100; piece++) {
      throttle.run(() -> now += 100 * MILLI);
    }
    return now / MILLI;
  }

  @Test
  void steadyLoadCostsNothing() {
    assertThat(millisWith(millis -> 200 + millis % 700 / 10)).isEqualTo(10_000);
  }

  @Test
  void itRestsUntilAQueueIsGone() {
    assertThat(millisWith(millis -> millis >= 2000 && millis < 3000 ? 60 : 3)).isEqualTo(11_000);
  }

  @Test
  void aQueueThatStaysDoesNotStopIt() {
    assertThat(millisWith(millis -> millis == 0 ? 3 : 60)).isEqualTo(10_000 + 91 * 1500);
  }
}
