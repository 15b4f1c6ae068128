package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.store.kv.Model.key;
import static reprise.store.kv.Model.put;
import static reprise.store.kv.Model.text;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.runtime.Env;
import reprise.sim.HeapWatch;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.store.kv.SnapshotTooOld;
import reprise.store.kv.StoreFull;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;
import reprise.store.kv.WriteSet.Change;
import reprise.store.kv.WriteSet.Scope;
import reprise.store.kv.WriteSet.TableWrites;

/** Nothing that holds old rows can fill a store node's heap. */
class StoreMemoryTest {
  private static final int HEAP_BYTES = 4 << 20;
  private static final int ROW_BYTES = 10_000;
  private static final int WRITES = 3 * HEAP_BYTES / ROW_BYTES;

  private final SimStore store = new SimStore(1, env -> Tuning.of(env.heapBytes(), false));
  private final Simulation sim = store.sim;
  private final StoreClient client = store.client(sim.client("gateway"), "gateway");

  @Test
  void aCapturesBaseGivesWay() {
    restartWithSmallHeaps();
    StoreSnapshot base = sim.await(client.openWindow("paused"));
    commitEach(WRITES, StoreMemoryTest::update);
    assertTooOld(client.digests(base));
    assertLastUpdateIsRead();
  }

  @Test
  void anOpenSnapshotGivesWayToUpdates() {
    assertSnapshotGivesWay(WRITES, StoreMemoryTest::update);
  }

  @Test
  void anOpenSnapshotGivesWayToAQueueOfRows() {
    assertSnapshotGivesWay(
        WRITES,
        i ->
            rows(
                Scope.ROWS,
                List.of(new Change(key(i), null), new Change(key(i + 1), text(row(i))))));
  }

  @Test
  void anOpenSnapshotGivesWayToTruncations() {
    assertSnapshotGivesWay(
        WRITES, i -> rows(Scope.CLEAR, List.of(new Change(key(0), text(row(i))))));
  }

  @Test
  void anOpenSnapshotGivesWayToTheKeysThatItMayConflictWith() {
    assertSnapshotGivesWay(
        100,
        i ->
            rows(
                Scope.ROWS,
                IntStream.range(0, 100)
                    .mapToObj(j -> new Change(key(100L * i + j), null))
                    .toList()));
  }

  @Test
  void aGatewaysCacheDoesNotOutliveASnapshotThatGaveWay() {
    restartWithSmallHeaps();
    Env env = sim.client("caching");
    var caching = new CachingClient(env, store.client(env, "caching"));
    StoreSnapshot open = sim.await(caching.snapshot());
    assertThat(sim.await(caching.scanIntegers(open, "other", key(0), key(2), 10))).isEmpty();
    assertThat(caching.get(open, "other", List.of(key(0)))).as("a cached read").isCompleted();
    commitEach(WRITES, StoreMemoryTest::update);
    sim.runFor(Duration.ofSeconds(1));
    assertTooOld(caching.get(open, "other", List.of(key(0))));
    StoreSnapshot fresh = sim.await(caching.snapshot());
    assertTooOld(caching.scanIntegers(open, "other", key(0), key(2), 10));
    sim.await(caching.get(fresh, "other", List.of(key(0))));
    assertThat(caching.get(fresh, "other", List.of(key(0)))).as("a cached read").isCompleted();
  }

  @Test
  void insertsAloneAndOneLargeCommitEndNoSnapshot() {
    restartWithSmallHeaps();
    StoreSnapshot empty = sim.await(client.snapshot());
    commitEach(60, i -> put("t", i, row(i)));
    StoreSnapshot filled = sim.await(client.snapshot());
    List<Change> all =
        IntStream.range(0, 60).mapToObj(i -> new Change(key(i), text(row(0)))).toList();
    commitEach(1, _ -> rows(Scope.ROWS, all));
    sim.runFor(Duration.ofSeconds(1));
    assertThat(sim.await(client.scan(empty, "t", key(0), null, 100))).isEmpty();
    assertThat(sim.await(client.get(filled, "t", List.of(key(7))))).containsExactly(text(row(7)));
    assertThat(sim.await(client.commit(empty, put("u", 1, "x"))).committed()).isTrue();
  }

  @Test
  void anElectionFillsNoHeap() {
    restartWithSmallHeaps();
    store.sequencer().restart();
    commitEach(WRITES, StoreMemoryTest::update);
    assertLastUpdateIsRead();
  }

  @Test
  void nodesStartFromALogThatPinsMoreThanTheirHeaps() {
    StoreSnapshot base = sim.await(client.openWindow("paused"));
    commitEach(WRITES, StoreMemoryTest::update);
    restartWithSmallHeaps();
    assertLastUpdateIsRead();
    assertTooOld(client.digests(base));
  }

  @Test
  void nodesStartFromACheckpointThatHoldsMoreThanTheirHeaps() {
    // A checkpoint is then due at 128 MiB, which the churn just passes.
    store.machines.forEach(machine -> machine.setHeap(41 * HEAP_BYTES));
    store.machines.forEach(Machine::restart);
    IntFunction<WriteSet> churn = _ -> put("churn", 0, "x".repeat(200_000));
    commitEach(700, churn);
    StoreSnapshot base = sim.await(client.openWindow("paused"));
    commitEach(600, i -> update(WRITES - 600 + i));
    sim.runUntil(() -> store.sequencer().metric("store_log_start") > 700, Duration.ofMinutes(1));
    assertThat(sim.await(client.get(base, "t", List.of(key(0))))).containsOnlyNulls();
    restartWithSmallHeaps();
    assertLastUpdateIsRead();
    assertTooOld(client.digests(base));
  }

  @ParameterizedTest
  @CsvSource({
    "cleared, false",
    "deleted, false",
    "shortened, false",
    "cleared, true",
    "deleted, true",
    "shortened, true"
  })
  void nodesStartRightAfterMoreRowsThanTheirHeapsHaveGone(String how, boolean checkpointed) {
    store.machines.forEach(machine -> machine.setHeap(10 * HEAP_BYTES));
    store.machines.forEach(Machine::restart);
    commitEach(WRITES, i -> i % 100 == 0 ? put("kept", i, row(i)) : put("t", i, row(i)));
    while (checkpointed && store.sequencer().metric("store_log_start") < WRITES) {
      commitEach(10, _ -> put("churn", 0, row(0)));
    }
    StoreSnapshot before = sim.await(client.openWindow("paused"));
    switch (how) {
      case "cleared" -> commitEach(1, _ -> rows(Scope.CLEAR, List.of()));
      case "deleted" -> commitEach(1, _ -> everyRow(null));
      default -> commitEach(1, _ -> everyRow(text("short")));
    }
    commitEach(1, _ -> put("t", 1, "again"));
    restartWithSmallHeaps();
    StoreSnapshot after = sim.await(client.snapshot());
    assertThat(sim.await(client.scan(after, "kept", key(0), null, WRITES)))
        .hasSize(Math.ceilDiv(WRITES, 100));
    assertThat(sim.await(client.scan(after, "t", key(0), null, 2 * WRITES)))
        .hasSize(how.equals("shortened") ? WRITES : 1);
    assertThat(sim.await(client.get(after, "t", List.of(key(1))))).containsExactly(text("again"));
    assertTooOld(client.digests(before));
  }

  private static WriteSet everyRow(byte @Nullable [] value) {
    return rows(
        Scope.ROWS, IntStream.range(0, WRITES).mapToObj(i -> new Change(key(i), value)).toList());
  }

  @Test
  void aFullStoreRefusesJustTheCommitsThatGrowIt() {
    restartWithSmallHeaps();
    int rows = 0;
    for (; fits(put("t", rows, row(0))); rows++) {
      assertThat(rows).isLessThan(WRITES);
    }
    // The keys share a partition, which may take two fifths of the heap before its slack.
    assertThat(rows).isEqualTo(HEAP_BYTES / 5 * 2 / (30 + 8 + row(0).length()));
    store.sequencer().restart();
    assertThat(fits(put("t", rows, row(0)))).as("an insert after an election").isFalse();
    assertThat(fits(put("t", 0, row(0) + row(0)))).as("a longer row").isFalse();
    assertThat(fits(put("t", 0, row(1)))).as("a row of the same size").isTrue();
    assertThat(fits(rows(Scope.ROWS, List.of(new Change(key(1), null))))).isTrue();
    assertThat(fits(put("t", rows, row(0)))).as("an insert after a delete").isTrue();
    assertThat(fits(rows(Scope.CLEAR, List.of(new Change(key(0), text(row(0))))))).isTrue();
    assertThat(fits(put("t", 1, row(0)))).isTrue();
  }

  @Test
  void aRefusedCommitStaysRefusedWhenALateCopyWouldFit() {
    restartWithSmallHeaps();
    commitEach(160, i -> put("t", i, row(0)));
    long snapshot = sim.await(client.snapshot()).timestamp();
    WriteSet large = put("t", 200, row(0).repeat(10));
    Runnable send = () -> sim.await(client.sequencer.commit(7, snapshot, large));
    assertThatThrownBy(send::run).matches(StoreFull::is);
    commitEach(20, i -> rows(Scope.ROWS, List.of(new Change(key(i), null))));
    assertThatThrownBy(send::run).matches(StoreFull::is);
    assertThat(fits(large)).isTrue();
  }

  private boolean fits(WriteSet writes) {
    StoreSnapshot snapshot = sim.await(client.snapshot());
    return sim.await(
        client
            .commit(snapshot, writes)
            .handle(
                (result, error) -> {
                  client.release(snapshot);
                  assertThat(error == null ? result.committed() : StoreFull.is(error)).isTrue();
                  return error == null;
                }));
  }

  private void assertSnapshotGivesWay(int commits, IntFunction<WriteSet> writes) {
    restartWithSmallHeaps();
    StoreSnapshot open = sim.await(client.snapshot());
    commitEach(commits, writes);
    sim.runFor(Duration.ofSeconds(1));
    assertTooOld(client.get(open, "other", List.of(key(0))));
    assertTooOld(client.commit(open, put("other", 0, "x")));
  }

  private void restartWithSmallHeaps() {
    store.machines.forEach(Machine::restart);
    HeapWatch.limit(sim, store.machines, HEAP_BYTES);
    store.awaitHealthy();
  }

  private void commitEach(int commits, IntFunction<WriteSet> writes) {
    for (int i = 0; i < commits; i++) {
      StoreSnapshot snapshot = sim.await(client.snapshot());
      assertThat(sim.await(client.commit(snapshot, writes.apply(i))).committed()).isTrue();
      client.release(snapshot);
      sim.runFor(Duration.ofMillis(2));
    }
  }

  private void assertLastUpdateIsRead() {
    sim.runFor(Duration.ofSeconds(1));
    StoreSnapshot now = sim.await(client.snapshot());
    assertThat(sim.await(client.get(now, "t", List.of(key((WRITES - 1) % 4)))))
        .containsExactly(text(row(WRITES - 1)));
  }

  private void assertTooOld(CompletableFuture<?> call) {
    assertThatThrownBy(() -> sim.await(call)).matches(SnapshotTooOld::is);
  }

  private static WriteSet update(int number) {
    return put("t", number % 4, row(number));
  }

  private static WriteSet rows(Scope scope, List<Change> changes) {
    return new WriteSet(List.of(new TableWrites("t", scope, changes)));
  }

  private static String row(int number) {
    return number + "x".repeat(ROW_BYTES);
  }
}
