package reprise.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One thread applies a log while others read and fill, as a replay's loops do. Whatever the cache
 * holds must be what a plain model has at that snapshot.
 */
@SuppressWarnings("ThreadPriorityCheck") // Yielding only saves time.
class RowCacheTest {
  private static final int COMMITS = 6000;
  private static final int READERS = 3;
  private static final int READS_PER_COMMIT = 20;
  private static final int MOST_UNCOMMITTED = 16;

  private final Model model = new Model();
  private final VersionedRows shard = new VersionedRows((_, _) -> true, Long.MAX_VALUE / 4);
  private final List<LogRecord.Timed> log = new ArrayList<>();
  private final AtomicLong reads = new AtomicLong();
  private volatile long decided;
  private RowCache cache;
  private int spread;

  @ParameterizedTest
  @CsvSource({
    "1, 4, 100000",
    "2, 30, 2000",
    "3, 30, 20000",
    "4, 300, 50000",
    "5, 300, 5000000",
    "6, 300, 50000000"
  })
  void whatItHoldsIsExact(long seed, int spread, long budget) throws Exception {
    this.spread = spread;
    cache = new RowCache(0, budget);
    var random = new SplittableRandom(seed);
    drawLog(random);
    long hits = 0;
    try (var threads = Executors.newFixedThreadPool(READERS)) {
      var readers = new ArrayList<Future<Long>>();
      for (int i = 0; i < READERS; i++) {
        SplittableRandom own = random.split();
        readers.add(threads.submit(() -> read(own)));
      }
      applyLog(random, readers);
      for (Future<Long> reader : readers) {
        hits += reader.get();
      }
    } catch (ExecutionException wrong) {
      throw new AssertionError(wrong.getCause());
    }
    assertThat(hits).isGreaterThan(COMMITS / 10);
    cache.committedThrough(COMMITS);
    for (int i = 0; i < 100; i++) {
      cache.table("other").fill(Model.key(i), COMMITS, new RowCache.Fetched(0, null));
    }
    assertThat(cache.bytes()).isBetween(1L, budget);
  }

  @Test
  void aRowInUseOutlastsTheOthers() {
    RowCache.Table table = new RowCache(0, 100_000).table("orders");
    var row = new RowCache.Fetched(0, new byte[100]);
    for (int key = 0; key < 10_000; key++) {
      table.fill(Model.key(key), 0, row);
      assertThat(table.read(Model.key(0), 0)).isEqualTo(row.value());
    }
    assertThat(RowCache.isHeld(table.read(Model.key(1), 0))).isFalse();
  }

  @Test
  void aFillThatAnEvictedWriteOvertookIsRefused() {
    cache = new RowCache(0, 100_000);
    for (int at = 1; at <= 10_000; at++) {
      cache.apply(
          new LogRecord.Committed(at, 0, LogRecord.NO_TICKET, Model.put("orders", at, "new")));
    }
    RowCache.Table table = cache.table("orders");
    table.fill(Model.key(1), 0, new RowCache.Fetched(0, Model.text("old")));
    assertThat(RowCache.isHeld(table.read(Model.key(1), 10_000))).isFalse();
    table.fill(Model.key(1), 10_000, new RowCache.Fetched(1, Model.text("new")));
    assertThat(table.read(Model.key(1), 10_000)).isEqualTo(Model.text("new"));
  }

  private void drawLog(SplittableRandom random) {
    for (long at = 1; at <= COMMITS; at++) {
      WriteSet writes =
          random.nextInt(1000) == 0
              ? new WriteSet(List.of())
              : Model.randomWrites(random, spread, 300);
      log.add(
          writes.tables().isEmpty()
              ? new LogRecord.WindowClosed(at)
              : new LogRecord.Committed(at, 0, LogRecord.NO_TICKET, writes));
      model.commit(at, writes);
      shard.apply(log.getLast());
    }
  }

  /** It keeps pace with the readers, so that they meet every state however threads are run. */
  private void applyLog(SplittableRandom random, List<Future<Long>> readers) {
    long committed = 0;
    for (LogRecord.Timed record : log) {
      while (reads.get() < decided * READS_PER_COMMIT
          && readers.stream().noneMatch(Future::isDone)) {
        Thread.yield();
      }
      cache.apply(record);
      decided = record.timestamp();
      committed = Math.max(committed, decided - random.nextInt(MOST_UNCOMMITTED));
      cache.committedThrough(committed);
    }
  }

  private long read(SplittableRandom random) {
    var toSend = new ArrayDeque<Runnable>();
    var toFill = new ArrayDeque<Runnable>();
    long hits = 0;
    for (long latest; (latest = decided) < COMMITS; reads.incrementAndGet()) {
      if (reads.get() > (latest + 2) * READS_PER_COMMIT) {
        Thread.yield();
      }
      long snapshot = Math.max(0, latest - random.nextInt(1 << random.nextInt(8)));
      String name = Model.randomTable(random);
      byte[] key = Model.randomKey(random, spread);
      RowCache.Table table = cache.table(name);
      byte[] value = table.read(key, snapshot);
      if (RowCache.isHeld(value)) {
        hits++;
        assertThat(value).isEqualTo(model.get(snapshot, name, key));
      } else if (!cache.keep(table.hash(key))) {
        toSend.add(
            () -> {
              long at = table.fillTimestamp();
              RowCache.Fetched fetched = fetch(at, name, key);
              toFill.add(() -> table.fill(key, at, fetched));
            });
      }
      for (var due : List.of(toSend, toFill)) {
        while (due.size() > random.nextInt(40)) {
          due.remove().run();
        }
      }
    }
    return hits;
  }

  private synchronized RowCache.Fetched fetch(long at, String table, byte[] key) {
    return shard.fetch(at, table, key);
  }
}
