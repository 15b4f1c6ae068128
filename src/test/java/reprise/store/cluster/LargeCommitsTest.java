package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.store.kv.Model.key;
import static reprise.store.kv.Model.put;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reprise.model.Done;
import reprise.runtime.Futures;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.store.consensus.Log;
import reprise.store.kv.CommitResult;
import reprise.store.kv.WriteSet;

/** Nodes whose heaps have room for one large commit at a time. */
class LargeCommitsTest {
  private static final int ROWS = 220;
  private static final int ROW_BYTES = 10_000;
  private static final Tuning SIZES =
      new Tuning(
          new Log.Sizes(1 << 20, 4 << 10, 384 << 20),
          16 << 20,
          64 << 10,
          SimStore.CLIENT_TIMEOUT,
          128 << 20,
          128 << 20,
          1 << 30,
          32 << 20,
          true);

  private final SimStore store = new SimStore(1, _ -> SIZES);
  private final Simulation sim = store.sim;
  private final StoreClient client = store.client(sim.client("gateway"), "gateway");

  @Test
  void theyStillTakeTurnsAfterASlowCheckpoint() {
    restart(48 << 20);
    IntStream.range(0, 4).forEach(table -> sim.await(rewrite(table, 1)));
    CompletableFuture<?> all =
        Futures.all(IntStream.range(0, 4).mapToObj(table -> rewrite(table, 4)).toList());
    var peak = new LongAccumulator(Math::max, 0);
    Machine sequencer = store.sequencer();
    long start = sequencer.metric("store_log_start");
    sim.runUntil(
        () -> {
          peak.accumulate(sequencer.metric("store_log_cached_bytes"));
          return all.isDone();
        },
        Duration.ofMinutes(10));
    assertThat(peak.get()).isBetween((long) ROWS * ROW_BYTES, 2L * ROWS * ROW_BYTES);
    assertThat(all).isCompleted();
    assertThat(sequencer.metric("store_log_start")).as("after a checkpoint").isGreaterThan(start);
  }

  @Test
  void aFollowerThatCatchesUpGetsOneAtATime() {
    restart(32 << 20);
    Machine follower =
        store.voters.stream().filter(it -> it != store.sequencer()).findFirst().orElseThrow();
    sim.network().isolate(follower);
    sim.await(rewrite(0, 4), Duration.ofMinutes(1));
    long end = store.sequencer().metric("store_log_index");
    sim.healAll();
    follower.disk().setDelay(Duration.ofMillis(100));
    var peak = new LongAccumulator(Math::max, 0);
    sim.runUntil(
        () -> {
          peak.accumulate(follower.metric("store_log_cached_bytes"));
          return follower.metric("store_log_index") >= end;
        },
        Duration.ofMinutes(1));
    assertThat(peak.get()).isBetween((long) ROWS * ROW_BYTES, 2L * ROWS * ROW_BYTES);
  }

  @Test
  void oneThatTookItsOwnRoomIsNotRefusedWhenItsAnswerIsLost() {
    restart(32 << 20);
    WriteSet writes = put("t", 0, "x".repeat(2_700_000));
    CompletableFuture<CommitResult> answer = commit(writes);
    sim.runUntil(
        () -> store.sequencer().metric("store_log_cached_bytes") > 2 << 20, Duration.ofSeconds(10));
    assertThat(answer).isNotDone();
    sim.network().resetLinks(sim.machine("gateway"));
    assertThat(sim.await(answer).committed()).isTrue();
    assertThatThrownBy(() -> sim.await(commit(writes))).hasMessageContaining("may write at most");
  }

  @Test
  void aPlaceLapsesOnlyWhileItsCommitIsAway() {
    Machine node = sim.machine("gateway");
    node.setHeap(32 << 20);
    node.restart();
    sim.runUntil(node::isReady, Duration.ofSeconds(5));
    var commits = new LargeCommits(node.env());
    var answer = new CompletableFuture<CommitResult>();
    assertThat(commits.admit(ask(1), 0)).isTrue();
    commits.keepUntil(1, answer);
    sim.runFor(Duration.ofSeconds(20));
    assertThat(commits.admit(ask(2), 0)).isFalse();
    assertThat(commits.admit(ask(1), 0)).as("a second copy").isFalse();
    answer.cancel(false);
    assertThat(commits.admit(ask(2), 0)).isTrue();
    sim.runFor(Duration.ofSeconds(20));
    assertThat(commits.admit(ask(3), 0)).isTrue();
  }

  private static LargeCommits.Ask ask(long transaction) {
    return new LargeCommits.Ask(transaction, ROWS * ROW_BYTES, ROWS);
  }

  private void restart(long heapBytes) {
    store.machines.forEach(node -> node.setHeap(heapBytes));
    store.machines.forEach(Machine::restart);
    store.awaitHealthy();
    store.machines.stream()
        .filter(node -> node != store.sequencer())
        .forEach(node -> node.disk().setDelay(Duration.ofMillis(100)));
  }

  private CompletableFuture<Done> rewrite(int table, int times) {
    List<WriteSet.Change> rows =
        IntStream.range(0, ROWS)
            .mapToObj(i -> new WriteSet.Change(key(i), new byte[ROW_BYTES]))
            .toList();
    var writes =
        new WriteSet(List.of(new WriteSet.TableWrites("t" + table, WriteSet.Scope.ROWS, rows)));
    int[] left = {times};
    return Futures.repeat(() -> commit(writes).thenApply(_ -> --left[0] > 0));
  }

  private CompletableFuture<CommitResult> commit(WriteSet writes) {
    return client
        .snapshot()
        .thenCompose(it -> client.commit(it, writes).whenComplete((_, _) -> client.release(it)));
  }
}
