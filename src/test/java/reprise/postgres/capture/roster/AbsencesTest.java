package reprise.postgres.capture.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.capture.Gap;
import reprise.capture.Uncertainty.Cause;
import reprise.postgres.capture.roster.Absences.Span;

class AbsencesTest {
  private static final long MILLI = 1_000_000;
  private static final Gap GAP =
      new Gap(Instant.EPOCH, Instant.EPOCH, Cause.UNSEALED, "lost").between(10, 100);

  @Test
  void aWatcherThatStoodStillDoesNotVouchForThatTime() {
    var seen = new Absences();
    seen.refused(0, 0, 0);
    seen.refused(900 * MILLI, 900 * MILLI, 900_000);
    seen.refused(1800 * MILLI, 2000 * MILLI, 2_000_000);
    assertThat(seen.soFar(2800 * MILLI))
        .containsExactly(new Span(0, 1_900_000), new Span(2_000_000, Long.MAX_VALUE));
    assertThat(seen.soFar(2801 * MILLI)).endsWith(new Span(2_000_000, 2_800_000));
  }

  @Test
  void whatNobodyWatchedIsAGap() {
    assertThat(Absences.cutOutOf(GAP, 20, List.of(new Span(0, 15)))).containsExactly(GAP);
    assertThat(
            Absences.cutOutOf(
                GAP, 20, List.of(new Span(70, 90), new Span(20, 50), new Span(30, 60))))
        .containsExactly(GAP.between(10, 20), GAP.between(60, 70), GAP.between(90, 100));
    assertThat(Absences.cutOutOf(GAP, 20, List.of(new Span(20, Long.MAX_VALUE))))
        .containsExactly(GAP.between(10, 20));
  }
}
