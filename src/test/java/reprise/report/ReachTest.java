package reprise.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.run.Counts;

class ReachTest {
  @Test
  void leavesOutTheRequestsUnderADoubt() {
    var ten = List.of(new Uncertainty.Range(11, 20));
    assertThat(under(new Uncertainty(Cause.UNLOGGED_WRITE, "", ten, List.of()))).isEqualTo(90);
    assertThat(under(Uncertainty.whole(Cause.POSSIBLE_BYPASS, ""))).isZero();
    assertThat(under(Uncertainty.whole(Cause.UNDECODED_CHANGE, ""))).isEqualTo(100);
  }

  private static double under(Uncertainty uncertainty) {
    return Reach.percent(List.of(), List.of(uncertainty), 100, new Counts(100, 0, 0, 0, 0, 0, 0));
  }
}
