package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.store.kv.Model.key;
import static reprise.store.kv.Model.put;
import static reprise.store.kv.Model.text;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.store.consensus.Log;
import reprise.store.kv.Row;

/** A voter's log keeps to its promised size while checkpoints are interrupted. */
@ParameterizedClass
@ValueSource(longs = {3, 7})
class CheckpointsTest {
  private static final int HEAP = 2 << 20;
  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final int ROWS = 400;
  private static final String VALUE = "x".repeat(2000);
  private static final long PROMISED = HEAP + 5L * ROWS * VALUE.length() / 2;

  private static final Tuning SIZES =
      new Tuning(
          new Log.Sizes(HEAP / 32, HEAP / 32, 384 << 20),
          HEAP / 32 * 25,
          8 << 10,
          SimStore.CLIENT_TIMEOUT,
          64 << 20,
          128 << 20,
          1 << 30,
          32 << 20,
          true);

  private final SimStore store;
  private final Simulation sim;
  private final Env env;
  private final StoreClient client;
  private int writes;
  private boolean writing;

  /** These seeds give five nodes. */
  CheckpointsTest(long seed) {
    store = new SimStore(seed, _ -> SIZES);
    sim = store.sim;
    env = sim.client("gateway");
    client = store.client(env, "gateway");
  }

  /** Slowly, and once the first sequencer collects, so that images hold few old versions. */
  @BeforeEach
  void fill() {
    sim.runFor(SimStore.CLIENT_TIMEOUT.multipliedBy(2));
    while (writes < 4 * ROWS) {
      sim.await(write());
      sim.runFor(PAUSE);
    }
  }

  @Test
  void aPartitionIsDown() {
    List<Machine> holders = store.machines.subList(3, 5);
    holders.forEach(Machine::kill);
    keepWriting();
    for (int i = 0; i < 10; i++) {
      sim.runFor(Duration.ofSeconds(20));
      assertLogsFit();
    }
    holders.forEach(Machine::start);
    assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sequencersAreLostInMidCheckpoint(boolean allVoters) {
    List<Machine> holders = store.machines.subList(3, 5);
    holders.forEach(Machine::pause);
    keepWriting();
    for (int i = 0; i < 8; i++) {
      sim.runFor(Duration.ofSeconds(10));
      assertLogsFit();
      (allVoters ? store.voters : List.of(store.sequencer())).forEach(Machine::restart);
    }
    holders.forEach(Machine::resume);
    assertRecovers();
  }

  private CompletableFuture<Boolean> write() {
    return client
        .snapshot()
        .thenCompose(
            it ->
                client
                    .commit(it, put("t", 256L * (writes % ROWS), VALUE))
                    .whenComplete((_, _) -> client.release(it)))
        .thenApply(_ -> ++writes > 0);
  }

  private void keepWriting() {
    writing = true;
    Futures.repeat(
        () ->
            write()
                .exceptionally(_ -> true)
                .thenCompose(_ -> Futures.sleep(env, PAUSE))
                .thenApply(_ -> writing));
  }

  private void assertLogsFit() {
    assertThat(store.voters.stream().map(CheckpointsTest::logBytes))
        .allSatisfy(bytes -> assertThat(bytes).isLessThan(PROMISED));
  }

  /** Without the zeros that a segment has ahead of its entries. */
  private static long logBytes(Machine voter) {
    long bytes = 0;
    for (String file : voter.disk().files()) {
      byte[] contents = voter.disk().contents(file);
      int written = file.startsWith("log/") ? contents.length : 0;
      while (written > 0 && contents[written - 1] == 0) {
        written--;
      }
      bytes += written;
    }
    return bytes;
  }

  /** Commits go on, and the checkpoint that was put together in pieces holds every row. */
  private void assertRecovers() {
    writing = false;
    Machine voter = store.voters.getFirst();
    sim.runUntil(() -> store.sequencer() != null, Duration.ofSeconds(10));
    long start = voter.metric("store_log_start");
    sim.runUntil(() -> voter.metric("store_log_start") > start, Duration.ofMinutes(2));
    store.machines.forEach(Machine::restart);
    List<Row> rows =
        sim.await(client.snapshot().thenCompose(it -> client.scan(it, "t", key(0), null, 1000)));
    assertThat(rows).hasSize(ROWS).allMatch(row -> Arrays.equals(row.value(), text(VALUE)));
    sim.await(write());
    assertLogsFit();
  }
}
