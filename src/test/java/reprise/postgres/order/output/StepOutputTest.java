package reprise.postgres.order.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.SessionState;

class StepOutputTest {
  private static final Touch LINE = Touch.wholeTable(Touch.Mode.WRITE, "t#by owner");

  private final Map<Long, Request> given = new TreeMap<>();
  private final StepOutput output =
      new StepOutput(
          new ClockJumps(0, List.of()),
          List.of(),
          batch -> batch.get().forEach(it -> given.put(it.key().major(), it)));

  @Test
  void aFenceIsOnTheFirstStepBehindItWheneverThatIsDecided() {
    CapturedSession early = session(1);
    CapturedSession slow = session(2);
    StepOutput.Place before = output.reserve(early);
    output.fence(List.of(LINE));
    output.reserve(session(3)).fill(null);
    StepOutput.Place first = output.reserve(slow);
    output.add(step(session(4)));
    first.fill(step(slow));
    before.fill(step(early));
    output.add(step(session(5)));
    output.flush();

    assertThat(given.keySet())
        .filteredOn(place -> given.get(place).touches().contains(LINE))
        .containsExactly(3L, 4L);
  }

  @Test
  void aSegmentEndsAtTheLastMarkBeforeAnOpenPlace() {
    CapturedSession slow = session(1);
    output.add(step(session(2)));
    output.reserve(session(3)).fill(null);
    output.mark(10);
    StepOutput.Place open = output.reserve(slow);
    output.mark(20);
    output.add(step(session(4)));
    output.mark(30);
    assertThat(output.settled()).isEqualTo(new StepOutput.Prefix(3, 1, 10));

    open.fill(step(slow));
    assertThat(output.settled()).isEqualTo(new StepOutput.Prefix(5, 3, 30));
    assertThat(given).containsOnlyKeys(1L, 3L, 4L);
    assertThat(output.ids().applyAsLong(4)).isEqualTo(3);
  }

  private static CapturedSession session(long id) {
    return new CapturedSession(id, new SessionState("", Map.of(), Map.of(), List.of(), false));
  }

  private static PendingStep step(CapturedSession client) {
    return new PendingStep(client, null, 0, new Directions(Directions.Action.NOTHING));
  }
}
