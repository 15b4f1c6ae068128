package reprise.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.sim.Simulation;

class GatewayPeersTest {
  private static final Node OLD = gateway("old");
  private static final Node ADDED = gateway("added");
  private static final Method<Done, Done> NEWS = Method.of("test.news", Codec.DONE);
  private static final Duration A_WHILE = Duration.ofSeconds(30);

  private final Simulation sim = new Simulation(1);
  private final Map<Node, GatewayPeers> peers = new HashMap<>();
  private final Map<Node, Env> loops = new HashMap<>();
  private final List<Node> heard = new ArrayList<>();
  private boolean recording;

  @Test
  void aPeerThatWasSilentLearnsOfAGatewayThatRecords() {
    boot(OLD, List.of(OLD));
    boot(ADDED, List.of(OLD, ADDED));
    sim.runFor(A_WHILE);
    assertThat(peers.get(OLD).clients()).isEmpty();
    sim.machine("old").pause();
    recording = true;
    sim.runFor(A_WHILE);
    sim.machine("old").resume();
    sim.runFor(A_WHILE);
    assertThat(peers.get(OLD).clients()).hasSize(1);
    assertThat(peers.get(ADDED).clients()).hasSize(1);
  }

  @Test
  void newsReachesAGatewayThatOnlyAPeerKnows() {
    Node witness = gateway("witness");
    boot(OLD, List.of(OLD, witness));
    boot(witness, List.of(OLD, witness, ADDED));
    boot(ADDED, List.of(OLD, witness, ADDED));
    sim.runFor(A_WHILE);
    var heardByThen = new ArrayList<Node>();
    Env env = loops.get(OLD);
    env.execute(
        () ->
            Futures.detach(
                env,
                peers
                    .get(OLD)
                    .tell(NEWS, Done.DONE, A_WHILE)
                    .thenRun(() -> heardByThen.addAll(heard))));
    sim.runFor(A_WHILE);
    assertThat(heardByThen).containsExactly(witness, ADDED);
  }

  private void boot(Node node, List<Node> known) {
    var cluster = new Cluster("test", Path.of(""), known, "", Map.of());
    sim.machine(
        node.host(),
        env -> {
          var control = new RpcServer(env);
          var its = new GatewayPeers(env, cluster, node, control);
          its.keepIntroducingWhile(() -> recording);
          peers.put(node, its);
          loops.put(node, env);
          control.answer(
              NEWS,
              _ -> {
                heard.add(node);
                return Done.DONE;
              });
          return control.listen(node.control());
        });
  }

  private static Node gateway(String name) {
    return new Node(name, Node.Role.GATEWAY, Node.Side.PRODUCTION, name, 1000);
  }
}
