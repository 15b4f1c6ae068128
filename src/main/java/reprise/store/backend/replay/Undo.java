package reprise.store.backend.replay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.runtime.Futures;
import reprise.store.kv.KvCodecs;
import reprise.store.kv.RowSource;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;

/** Builds the writes that take commits back. */
final class Undo {
  /** A larger table that a commit emptied is refilled only in part. */
  private static final int MOST_REFILLED = 65_536;

  private static final int TABLES_AT_ONCE = 8;
  private static final int KEYS_AT_ONCE = 1024;

  private final RowSource storage;
  private final StoreSnapshot before;
  private long room;

  private Undo(RowSource storage, StoreSnapshot before, long room) {
    this.storage = storage;
    this.before = before;
    this.room = room;
  }

  /**
   * Gives each row that the encoded write sets changed the value that it had {@code before}. It is
   * refused if those values take over {@code mostBytes}.
   */
  static CompletableFuture<WriteSet> of(
      RowSource storage, StoreSnapshot before, Collection<byte[]> commits, long mostBytes) {
    return new Undo(storage, before, mostBytes).of(commits);
  }

  private CompletableFuture<WriteSet> of(Collection<byte[]> commits) {
    var undone = new TreeMap<String, WriteSet.TableWrites>();
    var keys = new TreeMap<String, SortedSet<byte[]>>();
    var emptied = new TreeSet<String>();
    for (byte[] commit : commits) {
      for (WriteSet.TableWrites writes : KvCodecs.WRITES.decode(commit).tables()) {
        SortedSet<byte[]> ofTable =
            keys.computeIfAbsent(writes.table(), _ -> new TreeSet<>(Arrays::compareUnsigned));
        writes.changes().forEach(change -> ofTable.add(change.key()));
        if (writes.scope() == WriteSet.Scope.CLEAR) {
          emptied.add(writes.table());
        }
      }
    }
    return Futures.forEach(
            List.copyOf(emptied),
            1,
            table ->
                storage
                    .scanPage(before, table, new byte[0], null, MOST_REFILLED)
                    .thenAccept(
                        rows ->
                            rows.forEach(row -> requireNonNull(keys.get(table)).add(row.key()))))
        .thenCompose(
            _ ->
                Futures.forEach(
                    keys.entrySet(),
                    TABLES_AT_ONCE,
                    table ->
                        read(table.getKey(), List.copyOf(table.getValue()))
                            .thenAccept(writes -> undone.put(table.getKey(), writes))))
        .thenApply(_ -> new WriteSet(List.copyOf(undone.values())));
  }

  private CompletableFuture<WriteSet.TableWrites> read(String table, List<byte[]> keys) {
    var changes = new ArrayList<WriteSet.Change>();
    return Futures.repeat(
            () -> {
              List<byte[]> next =
                  keys.subList(
                      changes.size(), Math.min(keys.size(), changes.size() + KEYS_AT_ONCE));
              return storage
                  .get(before, table, next)
                  .thenApply(
                      values -> {
                        for (int i = 0; i < next.size(); i++) {
                          changes.add(counted(next.get(i), values.get(i)));
                        }
                        return changes.size() < keys.size();
                      });
            })
        .thenApply(_ -> new WriteSet.TableWrites(table, WriteSet.Scope.ROWS, changes));
  }

  private WriteSet.Change counted(byte[] key, byte @Nullable [] value) {
    room -= key.length + (value == null ? 0 : value.length);
    if (room < 0) {
      throw Failure.refused("the rows that its tail replaced are too large to be held");
    }
    return new WriteSet.Change(key, value);
  }
}
