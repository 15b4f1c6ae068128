package reprise.replay.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import reprise.replay.protocol.GateTimes;
import reprise.run.Timings;

class RunTallyTest {
  @Test
  void theSecondInWhichARunWasResumedKeepsBothOfItsParts() {
    var before = new RunTally(Timings.none());
    before.add(requests(1), 900);
    before.add(requests(20), 1100);
    var after = new RunTally(before.timings());
    after.add(requests(300), 1200);
    after.add(requests(4000), 2000);
    assertThat(
            after.timings().timeline().stream()
                .collect(
                    Collectors.toMap(Timings.Second::second, Timings.Second::requests, Long::sum)))
        .containsEntry(0L, 1L)
        .containsEntry(1L, 320L)
        .containsEntry(2L, 4000L);
  }

  private static GateTimes requests(long count) {
    var times = new GateTimes();
    times.latency.recordValueWithCount(100, count);
    return times;
  }
}
