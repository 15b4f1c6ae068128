package reprise.postgres.order.bypass;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.raw.SessionState;
import reprise.postgres.raw.Snapshot;

class VisibilityHorizonsTest {
  @Test
  void aStepWithNoProbeMayHaveSeenAnyCommitUntilASnapshotSurelyFollowsIt() {
    var horizons = new VisibilityHorizons(snapshot(100, 0));
    horizons.expect(110);
    var client = new CapturedSession(1, new SessionState("", Map.of(), Map.of(), List.of(), false));
    horizons.await(client, 5, 1_000_000);
    horizons.observe(snapshot(101, 1_050_000));
    assertThat(horizons.firsts(place -> place).after(109)).isEqualTo(5);

    horizons.observe(snapshot(103, 2_000_000));
    assertThat(horizons.firsts(place -> place).after(102)).isEqualTo(5);
    assertThat(horizons.firsts(place -> place).after(103)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aStepStaysAheadOfLaterCommitsAsTheBucketsWiden() {
    var horizons = new VisibilityHorizons(snapshot(100, 0));
    var client = new CapturedSession(1, new SessionState("", Map.of(), Map.of(), List.of(), false));
    horizons.expect(1000);
    horizons.await(client, 5, 1_000_000);
    horizons.observe(snapshot(900, 2_000_000));
    horizons.expect(50_000_000);

    assertThat(horizons.firsts(place -> place).after(899)).isEqualTo(5);
    assertThat(horizons.firsts(place -> place).after(1000)).isEqualTo(Long.MAX_VALUE);
  }

  private static Snapshot snapshot(long xmax, long clock) {
    return new Snapshot(xmax, new long[0], clock);
  }
}
