package reprise.postgres.gateway.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.capture.StreamWriter;
import reprise.gateway.GatewayPeers;
import reprise.gateway.Incarnation;
import reprise.host.TestHosts;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.vault.MemoryVault;

public class ProxyTest {
  static final GatewayControl.Start START = new GatewayControl.Start("folder", 1, Set.of());
  public static final GatewayControl.Survey SURVEY =
      new GatewayControl.Survey(
          new Hints(
              Map.of(),
              List.of(),
              Set.of(),
              Set.of(),
              Set.of(),
              true,
              Set.of("t"),
              Set.of("v"),
              Map.of("t", "id"),
              Set.of(),
              Set.of(),
              Set.of()),
          new Hazards(
              Set.of(),
              Set.of(),
              new Hazards.Quoting(Set.of(), false, Set.of()),
              new Hazards.Sequences(true, Set.of(), Map.of(), Map.of(), Map.of(), Map.of()),
              Set.of(),
              Map.of(),
              Set.of(),
              Map.of(),
              false,
              false,
              0,
              0,
              Map.of()),
          START);

  private static final Node NODE =
      new Node("gateway", Node.Role.GATEWAY, Node.Side.PRODUCTION, "gateway", 1000);
  private static final Duration LIMIT = Duration.ofMinutes(1);

  private Env env;
  private RpcClient gateway;

  /** One gateway's hold may run out while another's does not, and that one has begun to record. */
  @Test
  void aSecondTryDoesNotWriteIntoTheFirstOnesStream(@TempDir Path folder) {
    try (var hosts = new TestHosts()) {
      env = hosts.loop(folder);
      Address address = hosts.node("127.0.0.1", 0).control();
      var vault = new MemoryVault();
      TestHosts.on(
          env,
          () -> {
            var control = new RpcServer(env);
            var url = ServerUrl.parse("postgresql://localhost");
            new Proxy(env, List.of(env), url, null, new Incarnation("gateway.1"), vault, null)
                .answer(
                    control,
                    new GatewayPeers(
                        env,
                        new Cluster("test", Path.of(""), List.of(), "", Map.of()),
                        NODE,
                        control));
            gateway = new RpcClient(env, address);
            return control.listen(address);
          });
      call(GatewayControl.SURVEY, SURVEY);
      String first = begin();
      call(GatewayControl.ABANDON, START.folder());
      String second = begin();
      assertThat(second).isNotEqualTo(first);
      assertThat(Incarnation.gatewayOf(second)).isEqualTo("gateway");
      assertThat(call(GatewayControl.STOP, START.folder())).isEqualTo(second);
      assertThat(
              TestHosts.on(
                  env,
                  () ->
                      StreamWriter.isSealed(
                          vault, GatewayControl.rawFolder(START.folder()), second)))
          .isTrue();
    }
  }

  /** Both go in one turn, so that the hold cannot run out between them. */
  private String begin() {
    return TestHosts.on(
        env,
        () ->
            gateway
                .call(GatewayControl.HOLD, START.folder(), LIMIT)
                .thenCombine(
                    gateway.call(GatewayControl.RECORD, START, LIMIT), (stream, _) -> stream));
  }

  private <Q, R> R call(Method<Q, R> method, Q request) {
    return TestHosts.on(env, () -> gateway.call(method, request, LIMIT));
  }
}
