package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static reprise.host.TestHosts.on;
import static reprise.store.kv.Model.key;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.host.Host;
import reprise.host.deploy.ClusterFolder;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.RestoreTry;
import reprise.store.kv.Row;
import reprise.store.kv.RowPack;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreAdmin;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;

/**
 * Prints the store's speed below SQL, on the reference workloads' rows with uniform keys. It is not
 * run by the build: {@code mvn -Pquick test -Dtest=StoreBenchmark}.
 */
class StoreBenchmark {
  private static final List<String> TABLES =
      IntStream.range(0, Integer.getInteger("store.tables", 400)).mapToObj(i -> "t" + i).toList();
  private static final int ROWS = 25_000;
  private static final int ROWS_PER_LOAD = 5_000;
  private static final byte[] VALUE = new byte[100];

  private final Histogram snapshots = new ConcurrentHistogram(60_000_000, 2);
  private final Histogram reads = new ConcurrentHistogram(60_000_000, 2);
  private final Histogram commits = new ConcurrentHistogram(60_000_000, 2);

  private record Client(Env env, StoreClient store) {}

  @Test
  void inMemory() {
    var store = new MemoryStore();
    time("load", () -> load(store).join());
    StoreSnapshot snapshot = store.snapshot().join();
    time("digests", () -> store.digests(snapshot).join());
    var random = new SplittableRandom(1);
    time(
        "10 million reads",
        () ->
            LongStream.range(0, 10_000_000)
                .filter(_ -> read(store, snapshot, random).join().getFirst() != null)
                .count());
  }

  @Test
  void onProcesses() throws InterruptedException {
    try (var cluster = LocalCluster.up("--gateways", "1", "--agents", "1", "--planners", "1");
        var host =
            new Host(
                cluster.folder().resolve("benchmark"),
                new ClusterFolder(cluster.folder()).load().credentials(null),
                Duration.ofNanos(200_000))) {
      var clients = new ArrayList<Client>();
      for (int i = 0; i < 2; i++) {
        Env env = host.startLoop("client-" + i);
        clients.add(new Client(env, new StoreClient(env, cluster.cluster(), Node.Side.TEST, "")));
      }
      Env env = clients.getFirst().env();
      StoreClient store = clients.getFirst().store();
      on(env, () -> store.reset(RestoreTry.first(0)));
      time("load", () -> on(env, () -> load(store)));
      StoreSnapshot loaded = on(env, () -> store.snapshot());
      time("digests", () -> on(env, () -> store.digests(loaded)));
      env.execute(() -> store.release(loaded));
      drive("warm-up", clients, 100, 5);
      drive("1 session", clients.subList(0, 1), 1, 5);
      drive("100 sessions", clients, 50, 10);
      drive("1,000 sessions", clients, 500, Integer.getInteger("store.seconds", 10));
      for (Node node : cluster.cluster().nodes(Node.Role.STORE, Node.Side.TEST)) {
        cluster.pause(node.name());
        time("commit with " + node.name() + " paused", () -> on(env, () -> plainCommit(store)));
        cluster.resume(node.name());
        Thread.sleep(Duration.ofSeconds(2));
      }
      cluster
          .cluster()
          .nodes(Node.Role.STORE, Node.Side.TEST)
          .forEach(it -> cluster.kill(it.name()));
      time(
          "restart of all, to the first commit",
          () -> {
            cluster.restartStopped();
            return on(env, () -> plainCommit(store));
          });
    }
  }

  private static CompletableFuture<Done> load(StoreAdmin store) {
    return Futures.forEach(
        IntStream.range(0, TABLES.size() * ROWS / ROWS_PER_LOAD).boxed().toList(),
        8,
        part -> {
          int first = part * ROWS_PER_LOAD;
          return store.load(
              RowPack.of(
                  TABLES.get(first / ROWS),
                  IntStream.range(first, first + ROWS_PER_LOAD)
                      .mapToObj(i -> new Row(key(i % ROWS), VALUE))
                      .toList()),
              RestoreTry.first(0));
        });
  }

  private void drive(String name, List<Client> clients, int sessionsEach, int seconds) {
    List.of(snapshots, reads, commits).forEach(Histogram::reset);
    var running = new ArrayList<CompletableFuture<Done>>();
    for (int second = 0; second < seconds; second++) {
      long end = System.nanoTime() + 1_000_000_000L;
      for (Client client : clients) {
        var random = new SplittableRandom(running.size());
        Supplier<CompletableFuture<Boolean>> step =
            () -> transaction(client.store(), random).thenApply(_ -> System.nanoTime() < end);
        List<Integer> sessions = IntStream.range(0, sessionsEach).boxed().toList();
        running.add(
            Futures.done()
                .thenComposeAsync(
                    _ -> Futures.forEach(sessions, sessionsEach, _ -> Futures.repeat(step)),
                    client.env()));
      }
      running.forEach(CompletableFuture::join);
    }
    System.out.printf(
        "%s: %,d requests/s; snapshot %s; read %s; commit %s%n",
        name,
        (reads.getTotalCount() + commits.getTotalCount()) / seconds,
        show(snapshots),
        show(reads),
        show(commits));
  }

  /** Three reads, and for one transaction in three a commit of two rows: a tenth of requests. */
  private CompletableFuture<?> transaction(Storage store, SplittableRandom random) {
    return timed(snapshots, () -> store.snapshot())
        .thenCompose(
            snapshot ->
                timed(reads, () -> read(store, snapshot, random))
                    .thenCompose(_ -> timed(reads, () -> read(store, snapshot, random)))
                    .thenCompose(_ -> timed(reads, () -> read(store, snapshot, random)))
                    .thenCompose(
                        _ ->
                            random.nextInt(3) > 0
                                ? completedFuture(null)
                                : timed(commits, () -> store.commit(snapshot, writes(random))))
                    .thenRun(() -> store.release(snapshot)));
  }

  private static CompletableFuture<?> plainCommit(Storage store) {
    var random = new SplittableRandom(1);
    return store
        .snapshot()
        .thenCompose(
            snapshot ->
                read(store, snapshot, random)
                    .thenCompose(_ -> store.commit(snapshot, writes(random))));
  }

  private static CompletableFuture<List<byte[]>> read(
      Storage store, StoreSnapshot snapshot, SplittableRandom random) {
    String table = TABLES.get(random.nextInt(TABLES.size()));
    return store.get(snapshot, table, List.of(key(random.nextInt(ROWS))));
  }

  private static WriteSet writes(SplittableRandom random) {
    List<WriteSet.Change> changes =
        List.of(
            new WriteSet.Change(key(2L * random.nextInt(ROWS / 2)), VALUE),
            new WriteSet.Change(key(2L * random.nextInt(ROWS / 2) + 1), VALUE));
    String table = TABLES.get(random.nextInt(TABLES.size()));
    return new WriteSet(List.of(new WriteSet.TableWrites(table, WriteSet.Scope.ROWS, changes)));
  }

  private static <T> CompletableFuture<T> timed(
      Histogram micros, Supplier<CompletableFuture<T>> call) {
    long start = System.nanoTime();
    return call.get()
        .whenComplete((_, _) -> micros.recordValue((System.nanoTime() - start) / 1000));
  }

  private static String show(Histogram micros) {
    return "p50 %d p99 %d max %d us"
        .formatted(
            micros.getValueAtPercentile(50), micros.getValueAtPercentile(99), micros.getMaxValue());
  }

  private static void time(String name, Supplier<?> work) {
    long start = System.nanoTime();
    var _ = work.get();
    System.out.printf("%s: %.2f s%n", name, (System.nanoTime() - start) / 1e9);
  }
}
