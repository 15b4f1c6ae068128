package reprise.postgres.state.advance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.model.TableDigests.Digest;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.SessionPool;
import reprise.runtime.Futures;

/**
 * The sessions that load batches of net changes. They share a large table, unless all is to be
 * rolled back: then only its own session sees its earlier batches.
 */
final class Loaders implements AutoCloseable {
  /** Fewer take less time than a login. */
  private static final int ROWS_WORTH_A_SESSION = 2000;

  private final ServerUrl url;
  private final int most;
  private final boolean keep;
  private final String setup;
  private final BiConsumer<String, Failure> failed;
  private final List<Loader> loaders = new ArrayList<>();
  private final Map<TableLoad, Loader> loaderOf = new HashMap<>();
  private final SortedMap<String, Digest> added = new ConcurrentSkipListMap<>();

  private final class Loader {
    long rows;
    @Nullable Database session;
    CompletableFuture<?> work = Futures.done();

    CompletableFuture<?> start(TableLoad table, NetChanges changes, CompletableFuture<?> after) {
      rows += changes.size();
      work =
          work.runAfterBothAsync(
              after,
              () -> load(table, changes),
              Thread.ofPlatform().daemon().name("loader")::start);
      return work;
    }

    private void load(TableLoad table, NetChanges changes) {
      if (session == null) {
        session = new Database(url);
        session.execute(setup);
      }
      session.execute(keep ? "BEGIN" : "SAVEPOINT load");
      try {
        added.merge(
            table.digestName,
            keep ? table.write(session, changes) : table.forecast(session, changes),
            Digest::plus);
        session.execute(keep ? "COMMIT" : "RELEASE load");
      } catch (Failure failure) {
        failed.accept(table.name, failure);
        session.execute(keep ? "ROLLBACK" : "ROLLBACK TO load");
      }
    }
  }

  /**
   * They belong to the same run as {@code own}, if that belongs to one.
   *
   * @param keep false if all that they write is to be rolled back
   * @param failed hears of a table that could not be loaded, and may throw
   */
  Loaders(Database own, boolean keep, BiConsumer<String, Failure> failed) {
    this.failed = failed;
    this.keep = keep;
    url = own.url();
    most = SessionPool.sizeFor(own, 1);
    setup =
        """
        SET default_transaction_read_only = off; SET synchronous_commit = off; SET work_mem = '32MB';
        SET session_replication_role = replica; SET reprise.applying = 'on'; SET reprise.run = %s;
        SET default_transaction_isolation = 'read committed'; %s
        """
            .formatted(
                Database.literal(own.text("SELECT current_setting('reprise.run', true)")),
                keep ? "" : "COMMIT; BEGIN");
  }

  /** Waits for the batch before, and begins this one. */
  void start(Map<TableLoad, NetChanges> batch) {
    await();
    loaders.forEach(loader -> loader.rows = 0);
    int rowsEach =
        Math.max(
            ROWS_WORTH_A_SESSION,
            batch.values().stream().mapToInt(NetChanges::size).sum() / (2 * most));
    batch.entrySet().stream()
        .sorted(Comparator.comparingInt(it -> -it.getValue().size()))
        .forEachOrdered(it -> start(it.getKey(), it.getValue(), rowsEach));
  }

  private void start(TableLoad table, NetChanges changes, int rowsEach) {
    if (!keep) {
      var _ =
          loaderOf.computeIfAbsent(table, _ -> leastBusy()).start(table, changes, Futures.done());
      return;
    }
    CompletableFuture<?> old =
        CompletableFuture.allOf(
            changes.toOldRows(rowsEach, table.hasIndependentRows).stream()
                .map(part -> leastBusy().start(table, part, Futures.done()))
                .toArray(CompletableFuture<?>[]::new));
    for (NetChanges part : changes.newRows(rowsEach)) {
      var _ = leastBusy().start(table, part, old);
    }
  }

  /** What all the batches add to each table's digest. */
  TableDigests finish() {
    await();
    return new TableDigests(new TreeMap<>(added));
  }

  /** A session that only disconnects may hold its locks a little longer. */
  @Override
  public void close() {
    for (Loader loader : loaders) {
      boolean sound = loader.work.handle((_, error) -> error == null).join();
      try (Database session = loader.session) {
        if (sound && session != null) {
          session.execute("ROLLBACK; DISCARD TEMP");
        }
      }
    }
  }

  private void await() {
    loaders.forEach(loader -> OffLoop.await(loader.work));
  }

  private Loader leastBusy() {
    if (loaders.size() < most && loaders.stream().allMatch(it -> it.rows >= ROWS_WORTH_A_SESSION)) {
      loaders.add(new Loader());
    }
    return Collections.min(loaders, Comparator.comparingLong(it -> it.rows));
  }
}
