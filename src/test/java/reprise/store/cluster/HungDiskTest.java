package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.store.kv.Model.put;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.store.kv.CommitResult;

/** A sequencer whose disk hangs, while its process runs and answers. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4})
class HungDiskTest {
  private static final Duration HANG = Duration.ofDays(1);

  private final SimStore store;
  private final Simulation sim;
  private final StoreClient client;
  private final Machine sequencer;

  HungDiskTest(long seed) {
    store = new SimStore(seed, _ -> Tuning.of(64 << 20, false));
    sim = store.sim;
    client = store.client(sim.client("gateway"), "gateway");
    sim.await(write());
    store.awaitHealthy();
    sequencer = store.sequencer();
  }

  @Test
  void everyCommitSucceedsAndAnotherVoterTakesOverForGood() {
    sequencer.disk().setDelay(HANG);
    for (int i = 0; i < 100; i++) {
      assertThat(sim.await(write(), Duration.ofSeconds(20)).committed()).isTrue();
    }
    Machine successor = store.sequencer();
    assertThat(successor).isNotEqualTo(sequencer);
    assertStays(successor);
    assertThat(sequencer.metric("store_log_cached_bytes")).isLessThan(16 << 20);
  }

  @Test
  void itStaysWhileAllDisksHang() {
    store.voters.forEach(voter -> voter.disk().setDelay(HANG));
    write();
    assertStays(sequencer);
  }

  private void assertStays(Machine voter) {
    long term = voter.metric("store_term");
    sim.runFor(Duration.ofMinutes(1));
    assertThat(store.sequencer()).isEqualTo(voter);
    assertThat(voter.metric("store_term")).isEqualTo(term);
  }

  private CompletableFuture<CommitResult> write() {
    return client
        .snapshot()
        .thenCompose(
            it ->
                client
                    .commit(it, put("t", 1, "x".repeat(50_000)))
                    .whenComplete((_, _) -> client.release(it)));
  }
}
