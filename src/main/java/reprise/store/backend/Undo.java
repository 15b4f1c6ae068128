package reprise.store.backend;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import reprise.runtime.Futures;
import reprise.store.kv.Codecs;
import reprise.store.kv.RowSource;
import reprise.store.kv.Snapshot;
import reprise.store.kv.WriteSet;

/** Builds the writes that take commits back. */
final class Undo {
  /** A larger table that a commit emptied is refilled only in part. */
  private static final int MOST_REFILLED = 65_536;

  private Undo() {}

  /** Gives each row that the encoded write sets changed the value that it had {@code before}. */
  static CompletableFuture<WriteSet> of(
      RowSource storage, Snapshot before, Collection<byte[]> commits) {
    var keys = new TreeMap<String, SortedSet<byte[]>>();
    var emptied = new TreeSet<String>();
    for (byte[] commit : commits) {
      for (WriteSet.TableWrites writes : Codecs.WRITES.decode(commit).tables()) {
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
                    .scan(before, table, new byte[0], null, MOST_REFILLED)
                    .thenAccept(
                        rows ->
                            rows.forEach(row -> requireNonNull(keys.get(table)).add(row.key()))))
        .thenCompose(
            _ ->
                Futures.all(
                    keys.entrySet().stream()
                        .map(
                            table ->
                                read(
                                    storage, before, table.getKey(), List.copyOf(table.getValue())))
                        .toList()))
        .thenApply(WriteSet::new);
  }

  private static CompletableFuture<WriteSet.TableWrites> read(
      RowSource storage, Snapshot before, String table, List<byte[]> keys) {
    return storage
        .get(before, table, keys)
        .thenApply(
            values ->
                new WriteSet.TableWrites(
                    table,
                    WriteSet.Scope.ROWS,
                    IntStream.range(0, keys.size())
                        .mapToObj(i -> new WriteSet.Change(keys.get(i), values.get(i)))
                        .toList()));
  }
}
