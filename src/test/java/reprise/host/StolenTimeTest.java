package reprise.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StolenTimeTest {
  @Test
  void itCountsOtherProgramsAndTheHypervisorButNotIdleTimeOrItself() {
    var stat = List.of("cpu  500 100 200 9000 70 60 50 400 0 0", "cpu0 1", "cpu1 1", "intr 5");
    assertThat(StolenTime.perCore(stat, Duration.ofSeconds(2))).isEqualTo(Duration.ofSeconds(5));
  }
}
