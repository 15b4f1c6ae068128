package reprise.store.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.model.Request;
import reprise.pgwire.WireClient;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.Shape;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.vault.Vaults;

/** Captures on the replicated store, mostly of commits that it does not answer in time. */
class ClusterWindowTest {
  private final Simulation sim = new Simulation(1);
  private final SimCluster nodes = new SimCluster(sim, Shape.DEFAULT);
  private final Cluster cluster = nodes.cluster();
  private final Env env = sim.client("user");
  private final Captures captures = new Captures(env, Vaults.connect(env, cluster));
  private final CaptureSource source = StoreBackend.captureSource(env, cluster);
  private final List<Machine> stores;
  private final Machine gateway;
  private final WireClient client;

  ClusterWindowTest() {
    nodes.boot(node -> node.side() == Node.Side.PRODUCTION || node.role() == Node.Role.RECORDER);
    stores =
        cluster.nodes(Node.Role.STORE, Node.Side.PRODUCTION).stream().map(nodes::machine).toList();
    Node first = cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION).getFirst();
    gateway = nodes.machine(first);
    client = sim.await(WireClient.connect(env, first.data(), cluster.password()));
    run("create table t (k int primary key, v int); insert into t values (1, 10)");
    sim.await(captures.start("it", source));
    run("begin; update t set v = 11 where k = 1");
  }

  @Test
  void oneThatTookEffectIsRecordedOnceTheStoreIsBack() {
    stores.forEach(store -> sim.network().cutOneWay(store, gateway));
    var commit = client.query("commit");
    sim.runFor(Duration.ofMillis(100));
    stores.forEach(Machine::kill);
    assertThat(sim.await(commit).sqlState()).isEqualTo("40003");
    sim.runFor(Duration.ofSeconds(90));
    sim.healAll();
    assertThat(run("select v from t")).containsExactly("11");
    assertThat(finish().outline()).isEqualTo("[WRITE COMMIT!] [COMMIT] [READ]");
  }

  @Test
  void oneThatNeverArrivedCostsNoGap() {
    stores.forEach(store -> sim.network().cutOneWay(gateway, store));
    assertThat(sim.await(client.query("commit")).sqlState()).isEqualTo("40003");
    sim.runFor(Duration.ofSeconds(90));
    stores.forEach(Machine::restart);
    sim.healAll();
    assertThat(run("select v from t")).containsExactly("10");
    assertThat(finish().outline()).isEqualTo("[WRITE COMMIT!] [READ]");
  }

  @Test
  void oneThatArrivesMinutesLateIsRecordedOrFenced() {
    stores.forEach(store -> sim.network().cutOneWay(gateway, store));
    assertThat(sim.await(client.query("commit")).sqlState()).isEqualTo("40003");
    sim.runFor(Duration.ofSeconds(90));
    sim.healAll();
    boolean committed = run("select v from t").equals(List.of("11"));
    assertThat(finish().outline())
        .isEqualTo("[WRITE COMMIT!] " + (committed ? "[COMMIT] " : "") + "[READ]");
  }

  @Test
  void oneThatTookEffectAndThatTheStoreHasForgottenIsAGap() {
    stores.forEach(store -> sim.network().cutOneWay(store, gateway));
    var commit = client.query("commit");
    sim.runFor(Duration.ofMillis(100));
    stores.forEach(store -> sim.network().cutOneWay(gateway, store));
    assertThat(sim.await(commit).sqlState()).isEqualTo("40003");
    sim.runFor(Duration.ofSeconds(90));
    sim.healAll();
    assertThat(run("select v from t")).containsExactly("11");
    assertThat(stop().gaps())
        .singleElement()
        .extracting(Gap::cause)
        .asString()
        .contains("window: 1", "Recorded: 0");
  }

  @Test
  void anIdleGatewayWithAWrongClockTimesItsFirstRequestByTheStoresWord() {
    Node idle = cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION).getLast();
    nodes.machine(idle).jumpClock(Duration.ofHours(1));
    stores.forEach(store -> store.jumpClock(Duration.ofHours(5)));
    sim.runFor(Duration.ofSeconds(3));
    assertThat(timeOfAnIdleGatewaysFirstRequest()).isBetween(3_000_000L, 4_000_000L);
  }

  @Test
  void aNewSequencerWithAWrongClockStillKnowsTheWindowsAge() {
    sim.runFor(Duration.ofSeconds(3));
    stores.forEach(store -> store.jumpClock(Duration.ofHours(5)));
    stores.stream().filter(store -> store.metric("store_sequencer") == 1).forEach(Machine::kill);
    sim.runFor(Duration.ofSeconds(5));
    assertThat(timeOfAnIdleGatewaysFirstRequest()).isBetween(8_000_000L, 9_000_000L);
  }

  @Test
  void aStoreThatRestartsWithWrongClocksGoesOnFromTheAgeInItsLog() {
    sim.runFor(Duration.ofSeconds(10));
    stores.forEach(store -> store.jumpClock(Duration.ofHours(-5)));
    stores.forEach(Machine::restart);
    sim.runFor(Duration.ofSeconds(5));
    assertThat(timeOfAnIdleGatewaysFirstRequest()).isBetween(13_000_000L, 16_000_000L);
  }

  private long timeOfAnIdleGatewaysFirstRequest() {
    Node idle = cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION).getLast();
    sim.await(
        WireClient.connect(env, idle.data(), cluster.password())
            .thenCompose(late -> late.query("select v from t")));
    return finish().requests.stream()
        .filter(request -> request.kind() == Request.Kind.READ)
        .findFirst()
        .orElseThrow()
        .startMicros();
  }

  private List<String> run(String sql) {
    WireClient.Reply reply = sim.await(client.query(sql));
    assertThat(reply.error()).isEmpty();
    return reply.rows();
  }

  private Manifest stop() {
    return sim.await(captures.stop("it", source, Progress.NONE));
  }

  private HostileReplays finish() {
    var replays = new HostileReplays(sim, env, captures, stop());
    replays.assertConsistent();
    return replays;
  }
}
