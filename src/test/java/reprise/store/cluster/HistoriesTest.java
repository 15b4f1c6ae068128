package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.store.kv.Model.key;
import static reprise.store.kv.Model.put;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.sim.Machine;
import reprise.sim.SimDisk;
import reprise.sim.Simulation;
import reprise.store.kv.StoreSnapshot;

/** A disk or a shard comes back from a history that a restore of all three voters has undone. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class HistoriesTest {
  private final SimStore store;
  private final Simulation sim;
  private final Machine odd;
  private int clients;

  HistoriesTest(long seed) {
    store = new SimStore(seed);
    sim = store.sim;
    odd = store.voters.getFirst();
  }

  /** With no restart, the undone history shares the backup's era. */
  @ParameterizedTest
  @ValueSource(strings = {"restart", "election", "checkpoint", "few commits"})
  void anUndoneDiskNeverWinsOverWhatWasConfirmedSince(String undone) {
    write("kept", 1);
    List<SimDisk.Image> monday = backUp();
    if (undone.equals("restart")) {
      store.machines.forEach(Machine::restart);
    }
    for (int i = 0; i < 3 && undone.equals("election"); i++) {
      store.sequencer().restart();
      sim.runFor(Duration.ofSeconds(3));
    }
    write("undone", undone.equals("checkpoint") ? 1500 : undone.equals("few commits") ? 2 : 60);
    SimDisk.Image tuesday = odd.disk().save();
    restore(monday);
    write("kept", 20);

    store.machines.forEach(Machine::kill);
    odd.disk().putBack(tuesday);
    sim.healAll();
    sim.runFor(Duration.ofSeconds(5));
    if (!odd.isUp()) {
      odd.disk().wipe();
      odd.start();
    }
    store.awaitHealthy();
    assertThat(count("kept")).isEqualTo(20);
    assertThat(count("undone")).isZero();
  }

  /** The odd disk has the later era, and fewer entries than the others know to be committed. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void onlyTheOddVoterStops(boolean afresh, boolean thirdLags) {
    write("undone", 0);
    List<SimDisk.Image> monday = backUp();
    for (int i = 0; i < 20; i++) {
      store.voters.forEach(Machine::restart);
      store.awaitHealthy();
    }
    write("undone", 1);
    SimDisk.Image tuesday = odd.disk().save();
    if (afresh) {
      store.voters.forEach(it -> it.disk().wipe());
      store.voters.forEach(Machine::start);
    } else {
      restore(monday);
    }
    sim.runUntil(() -> store.sequencer() != null, Duration.ofSeconds(10));
    if (thirdLags) {
      // It has voted in the new era, and holds no entry of it.
      store.voters.get(store.voters.getLast().equals(store.sequencer()) ? 1 : 2).kill();
    }
    write("kept", 60);

    store.machines.forEach(Machine::kill);
    odd.disk().putBack(tuesday);
    sim.healAll();
    sim.runFor(Duration.ofSeconds(5));
    assertThat(store.voters).filteredOn(it -> !it.isUp()).containsExactly(odd);
    odd.disk().wipe();
    odd.start();
    store.awaitHealthy();
    assertThat(count("kept")).isEqualTo(60);
    assertThat(count("undone")).isZero();
  }

  @Test
  void aShardThatRanThroughTheRestoreForgetsWhatWasUndone() {
    write("kept", 1);
    List<SimDisk.Image> monday = backUp();
    for (int table = 0; table < 10; table++) {
      write("undone" + table, 3);
    }
    restore(monday);
    write("kept", 2);
    assertThat(count("kept")).isEqualTo(2);
    assertThat(IntStream.range(0, 10)).allMatch(table -> count("undone" + table) == 0);
  }

  private List<SimDisk.Image> backUp() {
    return store.voters.stream().map(it -> it.disk().save()).toList();
  }

  private void restore(List<SimDisk.Image> disks) {
    IntStream.range(0, 3).forEach(at -> store.voters.get(at).disk().putBack(disks.get(at)));
    store.voters.forEach(Machine::start);
  }

  private void write(String table, int rows) {
    StoreClient client = newClient();
    for (int row = 0; row < rows; row++) {
      StoreSnapshot snapshot = sim.await(client.snapshot());
      assertThat(sim.await(client.commit(snapshot, put(table, row, "value"))).committed()).isTrue();
      client.release(snapshot);
    }
    sim.runFor(Duration.ofSeconds(6));
  }

  private int count(String table) {
    StoreClient client = newClient();
    return sim.await(client.snapshot().thenCompose(it -> client.scan(it, table, key(0), null, 100)))
        .size();
  }

  /** It is no gateway, so it remembers no commit of an earlier history. */
  private StoreClient newClient() {
    return store.client(sim.client("client-" + ++clients), "");
  }
}
