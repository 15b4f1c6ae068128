package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.model.Failure;
import reprise.sim.Machine;
import reprise.store.kv.FaultInjector;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.Model;
import reprise.store.kv.ReplayStorage;
import reprise.store.kv.RestoreTry;
import reprise.store.kv.Row;
import reprise.store.kv.RowPack;
import reprise.store.kv.StoreAdmin;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;

/**
 * Replays rounds of overlapping transactions while nodes fail, going back to a saved mark whenever
 * an attempt ends. Every answer, planted faults included, must be that of an undisturbed store.
 */
class TicketsUnderFaultsTest {
  private static final int KEYS = 20;
  private static final int SESSIONS = 4;
  private static final int POSITIONS_PER_ROUND = 400;
  private static final List<String> FAULTS =
      List.of("", "stale-read", "lost-write", "phantom", "slow:orders:50");

  private SimStore store;
  private long seed;

  @ParameterizedTest
  @MethodSource("reprise.store.cluster.SimStore#seeds")
  void aRepeatedTicketGetsItsFirstAnswer(long seed) {
    this.seed = seed;
    store = new SimStore(seed);
    String fault = FAULTS.get((int) (seed % FAULTS.size()));
    StoreClient cluster = store.client(store.sim.client("gateway"), "gateway");
    var calm = new MemoryStore();
    var havoc = new Havoc(store);
    long calmAttempt = restoreAndBegin(calm, fault);
    long attempt = restoreAndBegin(cluster, fault);
    var loop = new ReplayLoop(store, attempt);
    var expected = new ArrayList<List<String>>();
    int mark = 0;
    boolean restarted = false;
    for (int round = 0; !restarted || round < expected.size(); round++) {
      if (round == expected.size()) {
        expected.add(round(calm, calmAttempt, round));
      }
      try {
        assertThat(round(loop, attempt, round)).isEqualTo(expected.get(round));
        store.sim.runFor(Duration.ofMillis(store.sim.random().nextInt(60)));
        if (store.sim.random().nextInt(30) == 0) {
          mark = round;
          await(cluster.forgetBelow(attempt, (long) mark * POSITIONS_PER_ROUND));
        }
        if (havoc.isOver() && !restarted) {
          restarted = true;
          store.machines.forEach(Machine::losePower);
          store.sim.healAll();
          await(cluster.forgetBelow(attempt, 0));
          throw new AssertionError("an attempt outlived its sequencer");
        }
      } catch (CompletionException ended) {
        assertThat(Failure.describe(ended)).contains("is over");
        attempt = await(cluster.beginAttempt("run", false, fault));
        loop.close();
        loop = new ReplayLoop(store, attempt);
        round = mark - 1;
      }
    }
    assertThat(await(cluster.endRun("run", attempt))).isZero();
    assertThat(await(cluster.snapshot().thenCompose(cluster::digests)))
        .isEqualTo(await(calm.snapshot().thenCompose(calm::digests)));
  }

  private long restoreAndBegin(StoreAdmin admin, String fault) {
    await(
        admin.load(
            RowPack.of("left over", List.of(new Row(Model.key(1), Model.key(1)))),
            RestoreTry.first(0)));
    await(admin.reset(RestoreTry.first(0)));
    List<Row> rows =
        LongStream.range(0, KEYS).mapToObj(i -> new Row(Model.key(37 * i), Model.key(i))).toList();
    await(admin.load(RowPack.of("orders", rows), RestoreTry.first(0)));
    return await(admin.beginAttempt("run", true, fault));
  }

  /** Each session begins, reads and commits, in an order drawn from the round's number. */
  private List<String> round(ReplayStorage storage, long attempt, int round) {
    var rows = new FaultInjector(storage);
    var random = new Random(seed * 1_000_003 + round);
    var turns = new ArrayList<Integer>();
    for (int i = 0; i < 3 * SESSIONS; i++) {
      turns.add(i % SESSIONS);
    }
    Collections.shuffle(turns, random);
    var snapshots = new StoreSnapshot[SESSIONS];
    int[] steps = new int[SESSIONS];
    var answers = new ArrayList<String>();
    long position = (long) round * POSITIONS_PER_ROUND;
    try {
      for (int session : turns) {
        var ticket = new Ticket(attempt, position++);
        StoreSnapshot snapshot = snapshots[session];
        switch (steps[session]++) {
          case 0 -> snapshots[session] = await(storage.snapshot(ticket));
          case 1 -> {
            String table = Model.randomTable(random);
            byte[] key = Model.randomKey(random, KEYS);
            answers.add(Model.show(await(rows.get(snapshot, table, List.of(key))).getFirst()));
            answers.addAll(Model.show(await(rows.scan(snapshot, table, key, null, 5))));
          }
          default -> {
            var writes = Model.randomWrites(random, KEYS, 200);
            answers.add("committed " + await(storage.commit(snapshot, writes, ticket)).committed());
          }
        }
      }
    } finally {
      for (StoreSnapshot snapshot : snapshots) {
        if (snapshot != null) {
          storage.release(snapshot);
        }
      }
    }
    return answers;
  }

  private <T> T await(CompletableFuture<T> call) {
    return store.sim.await(call);
  }
}
