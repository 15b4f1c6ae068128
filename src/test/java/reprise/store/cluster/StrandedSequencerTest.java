package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.store.kv.Model.put;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.runtime.Futures;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.store.kv.CommitResult;

/** A sequencer that no gateway reaches gives way, and one that can serve stays. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4})
class StrandedSequencerTest {
  private static final Duration HANDOVER = Duration.ofSeconds(6);

  private final SimStore store;
  private final Simulation sim;
  private final StoreClient client;
  private final Machine busy;
  private final Machine idle;
  private final Machine sequencer;
  private long lastKey;

  StrandedSequencerTest(long seed) {
    store = new SimStore(seed);
    sim = store.sim;
    client = store.client(sim.client("busy"), "busy");
    store.client(sim.client("idle"), "idle");
    busy = sim.machine("busy");
    idle = sim.machine("idle");
    sim.await(write());
    store.awaitHealthy();
    sequencer = store.sequencer();
  }

  @Test
  void itGivesWayWhenCutOffFromAllGateways() {
    sim.network().partition(List.of(sequencer), List.of(busy, idle));
    assertReplaced();
  }

  @Test
  void itGivesWayWhenNoGatewayHearsIt() {
    List.of(busy, idle).forEach(gateway -> sim.network().cutOneWay(sequencer, gateway));
    assertReplaced();
  }

  @Test
  void itGivesWayWhenItHearsNoGateway() {
    List.of(busy, idle).forEach(gateway -> sim.network().cutOneWay(gateway, sequencer));
    assertReplaced();
  }

  @Test
  void itGivesWayWithOneVoterDown() {
    store.voters.stream().filter(it -> !it.equals(sequencer)).findFirst().orElseThrow().kill();
    sim.network().partition(List.of(sequencer), List.of(busy, idle));
    assertThat(sim.await(write(), HANDOVER.multipliedBy(3)).committed()).isTrue();
  }

  @Test
  void itStaysWhileOneGatewayReachesIt() {
    sim.network().partition(List.of(sequencer), List.of(busy));
    write();
    assertNoElection();
  }

  @Test
  void itStaysWhenNoVoterCouldDoBetter() {
    sim.network().partition(store.voters, List.of(busy, idle));
    assertNoElection();
  }

  @Test
  void itStaysWhileIdleAndUnderLoadOnSlowDisks() {
    assertNoElection();
    store.voters.forEach(voter -> voter.disk().setDelay(Duration.ofMillis(1500)));
    for (int session = 0; session < 200; session++) {
      Futures.repeat(() -> write().thenApply(_ -> true));
    }
    assertNoElection();
  }

  private void assertReplaced() {
    assertThat(sim.await(write(), HANDOVER).committed()).isTrue();
    assertThat(store.sequencer()).isNotEqualTo(sequencer);
    assertNoElection();
  }

  private void assertNoElection() {
    long term = sequencer.metric("store_term");
    sim.runFor(Duration.ofSeconds(30));
    assertThat(store.voters).allMatch(voter -> voter.metric("store_term") == term);
  }

  private CompletableFuture<CommitResult> write() {
    return client.snapshot().thenCompose(it -> client.commit(it, put("t", ++lastKey, "")));
  }
}
