package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.store.kv.FaultInjector;
import reprise.store.kv.Model;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;
import reprise.store.kv.WriteSet;

/** The mutants of tools/mutants show that a replay then catches real faults in the shards. */
class ShardChecksTest {
  private static final int READS = 400;

  @Test
  void everyReadThatTheCacheAnswersAlsoReachesAShard() {
    assertThat(shardReads("")).isGreaterThanOrEqualTo(READS);
  }

  @Test
  void aPlantedFaultChangesTheWayOfNoRead() {
    assertThat(shardReads("phantom")).isEqualTo(shardReads(""));
  }

  /** Of a row that the replay has written, and that is in its cache from then on. */
  private static long shardReads(String fault) {
    var store = new SimStore(1);
    var sim = store.sim;
    store.awaitHealthy();
    long attempt = sim.await(store.client(sim.client("user"), "").beginAttempt("run", true, fault));
    var replay = new ReplayLoop(store, attempt);
    var row = new WriteSet.Change(Model.key(1), Model.key(2));
    var writes = new WriteSet.TableWrites("t", WriteSet.Scope.ROWS, List.of(row));
    StoreSnapshot first = sim.await(replay.snapshot(new Ticket(attempt, 1)));
    sim.await(replay.commit(first, new WriteSet(List.of(writes)), new Ticket(attempt, 2)));

    long before = store.machines.stream().mapToLong(it -> it.metric("store_reads")).sum();
    for (int i = 0; i < READS; i++) {
      StoreSnapshot snapshot = sim.await(replay.snapshot(new Ticket(attempt, 3 + i)));
      sim.await(new FaultInjector(replay).get(snapshot, "t", List.of(row.key())));
    }
    return store.machines.stream().mapToLong(it -> it.metric("store_reads")).sum() - before;
  }
}
