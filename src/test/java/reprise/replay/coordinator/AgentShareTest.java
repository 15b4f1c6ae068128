package reprise.replay.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import reprise.runtime.Cluster;
import reprise.runtime.Node;
import reprise.runtime.Shape;

class AgentShareTest {
  @Test
  void aDatabaseIsFedFromItsOwnMachineOrElseFromOneThatHoldsNoDatabase() {
    UnaryOperator<String> host =
        name ->
            name.matches("test-.*|agent-3") ? "a" : name.matches("test2.*|agent-1") ? "b" : name;
    assertThat(shares(4, host)).containsExactly("3 | 4 1", "1 | 2 3", "2 4 | 1 3");
  }

  @Test
  void databasesOnOneMachineDealItsAgentsOut() {
    assertThat(shares(5, _ -> "a")).containsExactly("1 4 | 5 2", "2 5 | 1 3", "3 | 4 5");
    assertThat(shares(2, _ -> "a")).containsExactly("1 | 2", "2 | 1", "1 | 2");
  }

  /** For each of three databases, the numbers of its own agents and of its spares. */
  private static List<String> shares(int agents, UnaryOperator<String> host) {
    List<Node> nodes = new Shape(1, 3, 1, agents, 3).nodes(host, 7000);
    return new Cluster("", Path.of(""), nodes, "", Map.of())
        .testDatabases().stream()
            .map(AgentShare::of)
            .map(share -> numbers(share.own()) + " | " + numbers(share.spares()))
            .toList();
  }

  private static String numbers(List<Node> agents) {
    return String.join(" ", agents.stream().map(it -> it.name().replace("agent-", "")).toList());
  }
}
