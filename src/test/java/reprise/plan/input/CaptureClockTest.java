package reprise.plan.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CaptureClockTest {
  private final CaptureClock clock =
      new CaptureClock(
          List.of(1L, 101L, 201L, 301L, 401L, 501L),
          Stream.of(0L, 50L, 53L, 55L, 59L, 100L).map(it -> it * 1_000_000).toList());

  @Test
  void theBusiestPeriodHasTheMostRequestsThatFit() {
    assertThat(clock.busiest(10)).isEqualTo(new CaptureClock.Period(101, 401, 9));
    assertThat(clock.busiest(100)).isEqualTo(clock.whole());
  }

  @Test
  void oneThatIsShorterThanAnyStepIsTheQuickestStep() {
    assertThat(clock.busiest(1)).isEqualTo(new CaptureClock.Period(201, 301, 2));
  }
}
