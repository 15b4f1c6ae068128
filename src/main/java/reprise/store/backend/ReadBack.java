package reprise.store.backend;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import reprise.model.Done;
import reprise.pgtypes.SqlError;
import reprise.runtime.Futures;
import reprise.store.kv.Snapshot;
import reprise.store.kv.Storage;
import reprise.store.kv.WriteSet;

/** Compares what a store holds right after a commit with what production's commit wrote. */
final class ReadBack {
  private static final String DATA_CORRUPTED = "XX001";
  private static final int KEYS_AT_ONCE = 1024;

  private final Storage storage;
  private final Snapshot after;
  private final List<String> differing = new ArrayList<>();

  private ReadBack(Storage storage, Snapshot after) {
    this.storage = storage;
    this.after = after;
  }

  /** Empty if the rows are production's. The caller holds a snapshot from before the commit. */
  static CompletableFuture<Optional<SqlError>> check(
      Storage storage, long timestamp, WriteSet expected) {
    var check = new ReadBack(storage, new Snapshot(timestamp, timestamp, null));
    return Futures.forEach(expected.tables(), 1, check::compare)
        .thenApply(_ -> check.differing.stream().findFirst().map(ReadBack::error));
  }

  private CompletableFuture<Done> compare(WriteSet.TableWrites writes) {
    List<WriteSet.Change> all = writes.changes();
    List<List<WriteSet.Change>> batches =
        IntStream.iterate(0, from -> from < all.size(), from -> from + KEYS_AT_ONCE)
            .mapToObj(from -> all.subList(from, Math.min(all.size(), from + KEYS_AT_ONCE)))
            .toList();
    return Futures.forEach(batches, 1, batch -> compare(writes.table(), batch))
        .thenCompose(_ -> writes.scope() == WriteSet.Scope.CLEAR ? count(writes) : Futures.done());
  }

  private CompletableFuture<Done> compare(String table, List<WriteSet.Change> changes) {
    return storage
        .get(after, table, changes.stream().map(WriteSet.Change::key).toList())
        .thenApply(
            found ->
                note(
                    table,
                    IntStream.range(0, changes.size())
                        .allMatch(i -> Arrays.equals(found.get(i), changes.get(i).value()))));
  }

  /** A table that was emptied holds the commit's own rows and no others. */
  private CompletableFuture<Done> count(WriteSet.TableWrites writes) {
    int rows = (int) writes.changes().stream().filter(change -> change.value() != null).count();
    return storage
        .scan(after, writes.table(), new byte[0], null, rows + 1)
        .thenApply(found -> note(writes.table(), found.size() <= rows));
  }

  private Done note(String table, boolean alike) {
    if (!alike) {
      differing.add(table);
    }
    return Done.DONE;
  }

  private static SqlError error(String table) {
    return new SqlError(
        DATA_CORRUPTED,
        "committed, but left other rows than production did in "
            + (table.equals(Storage.CATALOG) ? "the catalog" : table));
  }
}
