package reprise.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.capture.Uncertainty.Range;
import reprise.model.Json;
import reprise.model.OutcomeBuilder;
import reprise.model.TableDigests;

class OpenDoubtsTest {
  private static final Uncertainty LATE =
      Uncertainty.since(10, Cause.POSSIBLE_BYPASS, "late", Uncertainty.EVERY_TABLE);
  private static final Uncertainty NARROW =
      new Uncertainty(
          Cause.UNLOGGED_WRITE,
          "narrow",
          List.of(new Range(3, 4), new Range(7, 7)),
          List.of("cache"));
  private static final OpenDoubts BOTH = new OpenDoubts(List.of(LATE, NARROW), List.of());

  @Test
  void onlyAMismatchThatNoDoubtReachesIsProof() {
    for (long request = 1; request < 12; request++) {
      assertThat(BOTH.leaveProof(List.of(mismatch(request, "22012")), List.of("parcel")))
          .as("request %d", request)
          .isEqualTo(List.of(1L, 2L, 5L, 6L, 8L, 9L).contains(request));
    }
    assertThat(BOTH.describe(List.of(mismatch(7, "22012")), List.of()).orElseThrow())
        .startsWith("from request 3 on, for cache, narrow");
    assertThat(BOTH.describe(List.of(mismatch(8, "22012")), List.of())).isEmpty();
  }

  @Test
  void aTableThatNoDoubtReachesIsProof() {
    var doubts = new OpenDoubts(List.of(NARROW), List.of());
    assertThat(doubts.leaveProof(List.of(), List.of("cache", "parcel"))).isTrue();
    assertThat(doubts.leaveProof(List.of(), List.of("cache", TableDigests.overwritten("cache"))))
        .isFalse();
  }

  @Test
  void nothingAfterALockTimeoutIsProofWhileADoubtStands() {
    List<Finding> mismatches = List.of(mismatch(1, "55P03"), mismatch(2, "25P02"));
    assertThat(BOTH.leaveProof(mismatches, List.of())).isFalse();
    assertThat(BOTH.describe(mismatches, List.of())).isPresent();
    assertThat(new OpenDoubts(List.of(), List.of()).leaveProof(mismatches, List.of())).isTrue();
  }

  @Test
  void anEarlierFormatsDoubtAndTaintsSpanTheCapture() {
    Closing closing =
        Json.MAPPER.readValue(
            """
            {"streams": [], "wall_micros": 1, "digests": {"tables": {}}, "doubt": "why",
             "gaps": [{"from": "2026-01-01T00:00:00Z", "to": "2026-01-01T00:00:00Z", "cause": "lost"}],
             "caveats": [{"reason": "r", "example": "e", "requests": 1, "tables": ["cache"]}]}
            """,
            Closing.class);
    assertThat(closing.with(Uncertainty.Effect.DOUBT))
        .containsExactly(Uncertainty.whole(Cause.UNSTATED_DOUBT, "why"));
    assertThat(closing.gaps().getFirst().code()).isEqualTo(Cause.UNSTATED_GAP);
    assertThat(closing.taints("cache", Uncertainty.END, Uncertainty.END)).isTrue();
    assertThat(closing.taints("parcel", 1, Uncertainty.END)).isFalse();
    assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(closing), Closing.class))
        .isEqualTo(closing);
  }

  private static Finding mismatch(long request, String state) {
    return new Finding(request, 1, OutcomeBuilder.failed(state, "", 0));
  }
}
