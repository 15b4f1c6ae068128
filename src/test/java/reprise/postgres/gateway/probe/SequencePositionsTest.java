package reprise.postgres.gateway.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import reprise.postgres.raw.Hazards;

class SequencePositionsTest {
  private static final Map<Long, Hazards.Position> AT_START =
      Map.of(1L, new Hazards.Position(10, 1), 2L, new Hazards.Position(-10, -2));

  private final SequencePositions here = new SequencePositions(AT_START);

  @Test
  void anotherGatewaysDrawIsTheBoundOnceItIsHeardOf() {
    var there = new SequencePositions(AT_START);
    there.note(1, 20, 0);
    assertThat(before(1, 3, 23)).isEqualTo(10);
    here.hear(there.takeNews());
    assertThat(before(1, 3, 23)).isEqualTo(20);
    assertThat(there.takeNews()).isEmpty();
    here.note(1, 23, 0);
    assertThat(before(1, 2, 25)).isEqualTo(23);
  }

  @Test
  void aValueThatLeavesNoRoomForTheDrawsIsNoBound() {
    assertThat(before(1, 3, 12)).isEqualTo(SequencePositions.UNKNOWN);
    assertThat(before(2, 2, -14)).isEqualTo(-10);
    assertThat(before(2, 3, -14)).isEqualTo(SequencePositions.UNKNOWN);
  }

  @Test
  void aSetBackAtAnyGatewayEndsTheBoundsFromBeforeIt() {
    var there = new SequencePositions(AT_START);
    long earlier = here.setBacks();
    there.setBack();
    here.hear(there.takeNews());
    here.note(1, 10, earlier);
    assertThat(before(1, 10, 20)).isEqualTo(SequencePositions.UNKNOWN);
    here.note(1, 10, here.setBacks());
    assertThat(before(1, 10, 20)).isEqualTo(10);
  }

  @Test
  void drawsDoNotFillARoomInWhichAnotherHasDrawn() {
    var earlier = here.of(1);
    here.note(1, 14, 0);
    assertThat(here.before(1, new Probes.Drawn(10, 20), earlier))
        .isEqualTo(SequencePositions.UNKNOWN);
    assertThat(here.before(1, new Probes.Drawn(9, 20), earlier)).isEqualTo(10);
  }

  private long before(long sequence, long count, long last) {
    return here.before(sequence, new Probes.Drawn(count, last), here.of(sequence));
  }
}
