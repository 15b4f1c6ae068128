package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static reprise.store.kv.Model.show;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.sim.Machine;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.Model;
import reprise.store.kv.RestoreTry;
import reprise.store.kv.RowPack;
import reprise.store.kv.StoreAdmin.ClosedWindow;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Window;
import reprise.store.kv.WriteSet;

/**
 * Gateways run transactions and a capture opens and closes windows while nodes fail. No call may
 * fail, and afterwards every answer is checked against a {@link Model} of the confirmed commits.
 */
class TransactionsUnderFaultsTest {
  private static final int KEYS = 60;

  private final Model model = new Model();
  private final TreeMap<Long, WriteSet> commits = new TreeMap<>();
  private final TreeMap<Long, ClosedWindow> windows = new TreeMap<>();
  private final Set<Long> sequenceValues = new HashSet<>();
  private final List<Runnable> checks = new ArrayList<>();
  private SimStore store;
  private Havoc havoc;
  private RandomGenerator random;

  /** The latest timestamp that any client has been told of. */
  private long known;

  @ParameterizedTest
  @MethodSource("reprise.store.cluster.SimStore#seeds")
  void everyAnswerHolds(long seed) {
    store = new SimStore(seed);
    random = store.sim.random();
    Env adminLoop = store.sim.client("admin");
    StoreClient admin = store.client(adminLoop, "");
    String identity = store.sim.await(admin.identity());
    havoc = new Havoc(store);
    var work = new ArrayList<CompletableFuture<Done>>();
    for (String gateway : List.of("a", "b", "c")) {
      Env env = store.sim.client(gateway);
      StoreClient client = store.client(env, gateway);
      for (int session = 0; session < 3; session++) {
        int thinkMillis = gateway.equals("c") ? 3000 : 60;
        work.add(untilHealed(env, thinkMillis, () -> transaction(env, client, gateway)));
      }
    }
    work.add(untilHealed(adminLoop, 1000, () -> capture(adminLoop, admin)));
    store.sim.await(Futures.all(work), Havoc.LENGTH.plusSeconds(15));
    store.awaitHealthy();

    store.machines.forEach(Machine::losePower);
    store.sim.healAll();
    StoreSnapshot last = store.sim.await(admin.snapshot(), Duration.ofSeconds(10));
    store.sim.await(readAll(admin, last));
    var digests = store.sim.await(admin.digests(last));

    commits.forEach(model::commit);
    checks.forEach(Runnable::run);
    assertThat(store.sim.await(admin.identity())).isEqualTo(identity);
    assertThat(last.timestamp())
        .as("one timestamp for each commit that was answered: none lost, none applied twice")
        .isEqualTo(1 + commits.size() + 2L * windows.size());
    var copy = new MemoryStore();
    for (String table : Model.TABLES) {
      copy.load(
              RowPack.of(table, model.scan(last.timestamp(), table, new byte[0], null, 1000)),
              RestoreTry.first(0))
          .join();
    }
    assertThat(digests).isEqualTo(copy.digests(copy.snapshot().join()).join());
  }

  private CompletableFuture<Done> untilHealed(
      Env env, int thinkMillis, Supplier<CompletableFuture<?>> step) {
    return Futures.repeat(
        () -> {
          boolean again = !havoc.isOver();
          return think(env, thinkMillis).thenCompose(_ -> step.get()).thenApply(_ -> again);
        });
  }

  private CompletableFuture<Done> think(Env env, int millis) {
    return Futures.sleep(env, Duration.ofNanos(random.nextLong(millis * 1_000_000L)));
  }

  private CompletableFuture<?> transaction(Env env, StoreClient client, String gateway) {
    if (random.nextInt(20) == 0) {
      return client
          .nextValues("ids", 1, Long.MAX_VALUE)
          .thenAccept(value -> assertThat(sequenceValues.add(value)).as("a fresh value").isTrue());
    }
    long knownBefore = known;
    return client
        .snapshot()
        .thenCompose(
            snapshot -> {
              assertThat(snapshot.timestamp()).isGreaterThanOrEqualTo(knownBefore);
              told(gateway, snapshot.timestamp(), snapshot.window());
              return think(env, random.nextInt(50) == 0 ? 3000 : 5)
                  .thenCompose(
                      _ -> random.nextBoolean() ? get(client, snapshot) : scan(client, snapshot))
                  .thenCompose(
                      _ ->
                          random.nextInt(3) == 0
                              ? completedFuture(null)
                              : commit(client, snapshot, gateway))
                  .thenRun(() -> client.release(snapshot));
            });
  }

  private CompletableFuture<Void> get(StoreClient client, StoreSnapshot snapshot) {
    String table = Model.randomTable(random);
    List<byte[]> keys =
        Stream.generate(() -> Model.randomKey(random, KEYS)).limit(random.nextInt(4)).toList();
    return client
        .get(snapshot, table, keys)
        .thenAccept(
            values ->
                checks.add(
                    () ->
                        assertThat(values)
                            .containsExactlyElementsOf(
                                keys.stream()
                                    .map(key -> model.get(snapshot.timestamp(), table, key))
                                    .toList())));
  }

  private CompletableFuture<Void> scan(StoreClient client, StoreSnapshot snapshot) {
    byte[] from = Model.randomKey(random, KEYS);
    byte[] to = Model.randomKey(random, KEYS);
    return scan(client, snapshot, Model.randomTable(random), from, to, random.nextInt(20));
  }

  private CompletableFuture<Void> scan(
      StoreClient client, StoreSnapshot snapshot, String table, byte[] from, byte[] to, int limit) {
    return client
        .scan(snapshot, table, from, to, limit)
        .thenAccept(
            rows ->
                checks.add(
                    () ->
                        assertThat(show(rows))
                            .isEqualTo(
                                show(model.scan(snapshot.timestamp(), table, from, to, limit)))));
  }

  private CompletableFuture<Done> readAll(StoreClient client, StoreSnapshot snapshot) {
    return Futures.forEach(
        Model.TABLES, 1, table -> scan(client, snapshot, table, new byte[0], null, 1000));
  }

  private CompletableFuture<Void> commit(
      StoreClient client, StoreSnapshot snapshot, String gateway) {
    WriteSet writes = Model.randomWrites(random, KEYS, 200);
    return client
        .commit(snapshot, writes)
        .thenAccept(
            result -> {
              told(gateway, result.timestamp(), result.window());
              if (result.committed()) {
                assertThat(commits.put(result.timestamp(), writes)).isNull();
              }
              long before = result.timestamp() - (result.committed() ? 1 : 0);
              checks.add(
                  () ->
                      assertThat(model.conflicts(snapshot.timestamp(), before, writes))
                          .isEqualTo(!result.committed()));
            });
  }

  /** A gateway hears of a window exactly inside it, and only if it is on the roster. */
  private void told(String gateway, long timestamp, Window window) {
    known = Math.max(known, timestamp);
    checks.add(
        () -> {
          var span = windows.floorEntry(timestamp);
          if (span == null || timestamp >= span.getValue().end().timestamp()) {
            assertThat(window).isNull();
          } else {
            assertThat(window.timestamp()).isEqualTo(span.getKey());
            assertThat(span.getValue().roster()).contains(gateway);
          }
        });
  }

  private CompletableFuture<?> capture(Env env, StoreClient admin) {
    String folder = "capture-" + windows.size();
    return admin
        .openWindow(folder)
        .thenCompose(
            base -> {
              known = Math.max(known, base.timestamp());
              return think(env, 2000)
                  .thenCompose(_ -> readAll(admin, base))
                  .thenCompose(_ -> admin.unpin(folder))
                  .thenCompose(_ -> admin.closeWindow(folder))
                  .thenCompose(
                      closed -> {
                        known = Math.max(known, closed.end().timestamp());
                        windows.put(base.timestamp(), closed);
                        return think(env, 500).thenCompose(_ -> readAll(admin, closed.end()));
                      });
            })
        .thenCompose(_ -> admin.unpin(folder));
  }
}
