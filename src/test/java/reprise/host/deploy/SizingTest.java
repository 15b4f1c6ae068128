package reprise.host.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.runtime.Node;
import reprise.runtime.Shape;

class SizingTest {
  private static final int LARGE_MIB = 128 << 10;

  private static List<Node> nodes(Shape shape) {
    return shape.nodes(_ -> "127.0.0.1", 7400);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8, 32})
  void plannersShareOneBudget(int planners) {
    var sizing = new Sizing(nodes(new Shape(2, 3, planners, 2)), 32, LARGE_MIB, false);
    assertThat(planners * sizing.heapMib(Node.Role.PLANNER))
        .isEqualTo(Math.max(8 << 10, planners * 384));
    assertThat(sizing.heapMib(Node.Role.STORE)).isEqualTo(8 << 10);
  }

  @Test
  void fiveHundredAgentsFitALargeMachine() {
    List<Node> nodes = nodes(new Shape(2, 3, 8, 500));
    var sizing = new Sizing(nodes, 32, LARGE_MIB, false);
    assertThat(500 * sizing.heapMib(Node.Role.AGENT)).isLessThan(LARGE_MIB / 2);
    assertThat(sizing.jvmFlags(new NodeSettings(nodes.getLast()))).contains("-XX:+UseSerialGC");
  }

  @Test
  void aSmallMachineGetsSmallHeapsAndNoPolling() {
    List<Node> nodes = nodes(Shape.DEFAULT);
    var sizing = new Sizing(nodes, 2, 8 << 10, false);
    assertThat(nodes).allMatch(node -> sizing.heapMib(node.role()) <= 1536);
    assertThat(nodes).allMatch(node -> sizing.pollMicros(new NodeSettings(node)) == 0);
  }
}
