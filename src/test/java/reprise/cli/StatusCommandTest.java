package reprise.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.cli.StatusCommand.Line;
import reprise.cli.StatusCommand.State;
import reprise.runtime.Node;

class StatusCommandTest {
  @ParameterizedTest
  @CsvSource({
    "UNRESPONSIVE, UNRESPONSIVE, 2",
    "UNRESPONSIVE, STOPPED, 2",
    "UNRESPONSIVE, RUNNING, 1",
    "STOPPED, STOPPED, 1"
  })
  void asksOnceMoreIfNoNodeThatMayRunAnswers(State one, State other, int asks) {
    List<List<Line>> rounds =
        List.of(List.of(line(one), line(other)), List.of(line(State.UNRESPONSIVE)));
    var left = new ArrayDeque<>(rounds);
    assertThat(StatusCommand.againIfSilent(() -> completedFuture(left.remove())))
        .isCompletedWithValue(rounds.get(asks - 1));
  }

  private static Line line(State state) {
    return new Line("n", Node.Role.AGENT, null, null, null, null, "", state, "", 0, null, "", "");
  }
}
