package reprise.store.backend.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.pgtypes.SqlError;
import reprise.runtime.Futures;
import reprise.store.kv.RowSource;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;

/** Compares what a store holds right after a commit with what production's commit wrote. */
final class ReadBack {
  static final String DATA_CORRUPTED = "XX001";

  private static final int KEYS_AT_ONCE = 64;

  private final RowSource storage;
  private final StoreSnapshot after;
  private final List<String> differing = new ArrayList<>();

  private ReadBack(RowSource storage, StoreSnapshot after) {
    this.storage = storage;
    this.after = after;
  }

  /** Empty if the rows are production's. The caller holds a snapshot from before the commit. */
  static CompletableFuture<Optional<SqlError>> check(
      RowSource storage, long timestamp, WriteSet expected) {
    var check = new ReadBack(storage, new StoreSnapshot(timestamp, timestamp, null));
    return Futures.forEach(expected.tables(), 1, check::compare)
        .thenApply(_ -> check.differing.stream().findFirst().map(ReadBack::error));
  }

  private CompletableFuture<Done> compare(WriteSet.TableWrites writes) {
    return Futures.forEach(
            writes.changes(), KEYS_AT_ONCE, change -> compare(writes.table(), change))
        .thenCompose(_ -> writes.scope() == WriteSet.Scope.CLEAR ? count(writes) : Futures.done());
  }

  /** A scan always asks the shard. A cache of rows would hide a write that the shard has lost. */
  private CompletableFuture<Done> compare(String table, WriteSet.Change change) {
    byte[] key = change.key();
    return storage
        .scan(after, table, key, Arrays.copyOf(key, key.length + 1), 1)
        .thenApply(
            found ->
                note(
                    table,
                    Arrays.equals(
                        found.isEmpty() ? null : found.getFirst().value(), change.value())));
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
