package reprise.replay.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CrashSuspectsTest {
  private final CrashSuspects suspects = new CrashSuspects();

  @Test
  void lossesInOtherPlacesHoldNothingBack() {
    for (long request = 10; request < 20; request++) {
      assertThat(suspects.note(List.of(request))).isEmpty();
    }
    assertThat(suspects.horizon(1)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aRequestIsBlamedOnlyAfterItHasRunAloneTwice() {
    assertThat(suspects.note(List.of(10L, 12L))).isEmpty();
    assertThat(suspects.note(List.of(10L, 12L, 15L))).isEmpty();

    assertThat(LongStream.of(5, 10, 11, 12, 13, 16).map(suspects::horizon))
        .containsExactly(9L, 10L, 11L, 12L, 14L, Long.MAX_VALUE);
    assertThat(suspects.note(List.of(12L))).isEmpty();
    assertThat(suspects.note(List.of(12L))).hasValue(12);
  }
}
