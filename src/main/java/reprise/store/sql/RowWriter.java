package reprise.store.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Hashes;
import reprise.runtime.Futures;
import reprise.store.sql.table.Keys;
import reprise.store.sql.table.StoreTable;
import reprise.store.sql.table.TableView;

/** Writes one statement's rows, and checks each against the table's constraints as it goes. */
final class RowWriter {
  /** Deals with a row whose key is taken. */
  interface Conflict {
    void resolve(byte[] key, byte[] existing, @Nullable Object[] proposed);
  }

  private final StoreTable table;
  private final Projection returning;
  private final Execution execution;
  private final TableView view;
  private Consumer<byte[]> onWrite = _ -> {};

  RowWriter(StoreTable table, Projection returning, Execution execution) {
    this.table = table;
    this.returning = returning;
    this.execution = execution;
    this.view = execution.view(table);
  }

  void reportKeysTo(Consumer<byte[]> listener) {
    onWrite = listener;
  }

  void write(byte[] key, @Nullable Object[] row) {
    table.checkNotNull(row);
    view.put(key, table.encode(row));
    onWrite.accept(key);
    returning.emit(execution, row);
  }

  void delete(Scan.Match match) {
    view.put(match.key(), null);
    returning.emit(execution, match.values());
  }

  CompletableFuture<Done> insert(List<@Nullable Object[]> rows) {
    return place(rows, List.of(), reject());
  }

  /** Gives rows new keys. As in PostgreSQL, a key must be free at the moment that it is taken. */
  CompletableFuture<Done> move(List<byte[]> oldKeys, List<@Nullable Object[]> rows) {
    return place(rows, oldKeys, reject());
  }

  CompletableFuture<Done> insert(List<@Nullable Object[]> rows, Conflict conflict) {
    return place(rows, List.of(), conflict);
  }

  private CompletableFuture<Done> place(
      List<@Nullable Object[]> rows, List<byte[]> oldKeys, Conflict conflict) {
    if (table.key().isEmpty()) {
      return Futures.then(view.awaitRoom(rows.size()), _ -> append(rows));
    }
    var keys = new ArrayList<byte[]>(rows.size());
    while (keys.size() < rows.size() && table.hasKey(rows.get(keys.size()))) {
      keys.add(Keys.of(table, rows.get(keys.size())));
      execution.readRow(table, keys.getLast());
    }
    return view.get(keys)
        .thenApply(
            found -> {
              for (int i = 0; i < rows.size(); i++) {
                // This fails at the latest on the first row that has no key.
                table.checkNotNull(rows.get(i));
                if (!oldKeys.isEmpty()) {
                  view.put(oldKeys.get(i), null);
                  execution.sink.witness(Hashes.of(keys.get(i)));
                }
                byte[] existing = view.latest(keys.get(i), found.get(i));
                if (existing == null) {
                  write(keys.get(i), rows.get(i));
                } else {
                  conflict.resolve(keys.get(i), existing, rows.get(i));
                }
              }
              return Done.DONE;
            });
  }

  private CompletableFuture<Done> append(List<@Nullable Object[]> rows) {
    if (rows.isEmpty()) {
      return Futures.done();
    }
    long now = execution.frame.inputs.nowMicros();
    return execution
        .frame
        .inputs
        .nextValues(table.rowIdCounter(), rows.size())
        .thenApply(
            first -> {
              for (int i = 0; i < rows.size(); i++) {
                write(Keys.ofRowId(first + i, now), rows.get(i));
              }
              return Done.DONE;
            });
  }

  private Conflict reject() {
    return (_, _, _) -> {
      throw table.duplicateKey();
    };
  }
}
