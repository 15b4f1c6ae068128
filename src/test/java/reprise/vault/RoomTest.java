package reprise.vault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RoomTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void recordersOfOneMachineFillItsDiskTogether() {
    Room tightest =
        Room.tightest(
                List.of(
                    new Room("a", "one", 700, 10),
                    new Room("b", "two", 1000, 10),
                    new Room("c", "two", 1000, 10)))
            .orElseThrow();
    assertThat(tightest.host()).isEqualTo("two");
    assertThat(tightest.secondsLeft()).isEqualTo(50);
  }

  @Test
  void theRateForgetsTheCopyOfTheBase() {
    var inflow = new Inflow();
    inflow.add(1 << 30, 0);
    for (int second = 1; second < 25; second++) {
      inflow.add(100, second * SECOND);
    }
    assertThat(inflow.perSecond(25 * SECOND)).isEqualTo(100);
    assertThat(inflow.perSecond(50 * SECOND)).isZero();
  }
}
