package reprise.store.sql.table;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.runtime.Futures;
import reprise.store.kv.Row;
import reprise.store.kv.RowSource;
import reprise.store.kv.WriteSet;
import reprise.store.kv.WriteSet.Change;
import reprise.store.kv.WriteSet.Scope;

/** One table as a transaction sees it: the snapshot's rows under its own changes. */
public final class TableView {
  private static final int REMEMBERED_ROWS = 128;
  private static final int REMEMBERED_BYTES = 16 << 10;

  /** A range is asked of several partitions, and each may answer with all the rows wanted. */
  private static final int RANGE_COPIES = 3;

  /** Rows in key order, and the key to go on from, or null at the end of the range. */
  public record Page(List<Row> rows, byte @Nullable [] next) {}

  private final Workspace workspace;
  private final String name;
  private final NavigableMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);
  private boolean cleared;
  private boolean written;
  private long bufferedBytes;

  /** The snapshot's latest answers, absent rows included, so that no call is made twice. */
  private final List<Change> remembered = new ArrayList<>();

  private int rememberedCount;
  private long rememberedBytes;
  private final ReadQueue.RowSize rowSize;

  TableView(Workspace workspace, String name) {
    this.workspace = workspace;
    this.name = name;
    rowSize = workspace.reads.rowSize(name);
  }

  /** Each key's value, or null where there is no row. It makes one call, unless memory is short. */
  public CompletableFuture<List<byte @Nullable []>> get(List<byte[]> keys) {
    if (!cleared && !keys.isEmpty() && !knowsAny(keys)) {
      return read(keys);
    }
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    var missing = new ArrayList<byte[]>(keys.size());
    var places = new int[keys.size()];
    for (int i = 0; i < keys.size(); i++) {
      Change known = known(keys.get(i));
      values.add(known == null ? null : known.value());
      if (known == null && !cleared) {
        places[missing.size()] = i;
        missing.add(keys.get(i));
      }
    }
    if (missing.isEmpty()) {
      return Futures.then(awaitRoom(keys.size()), _ -> completedFuture(values));
    }
    return read(missing)
        .thenApply(
            stored -> {
              for (int i = 0; i < missing.size(); i++) {
                values.set(places[i], stored.get(i));
              }
              return values;
            });
  }

  /** Waits as a read would, for a statement that writes that many rows and reads none. */
  public CompletableFuture<Done> awaitRoom(int rows) {
    return workspace.reads.awaitRoom(workspace, (long) rows * rowSize.bytes);
  }

  private CompletableFuture<List<byte @Nullable []>> read(List<byte[]> keys) {
    int now = workspace.reads.rowsNow(workspace, keys.size(), rowSize.bytes);
    if (now < keys.size()) {
      return read(keys.subList(0, now))
          .thenCompose(
              first -> {
                first.forEach(value -> workspace.noteInPiece(lengthOf(value)));
                return read(keys.subList(now, keys.size())).thenApply(rest -> joined(first, rest));
              });
    }
    CompletableFuture<List<byte @Nullable []>> reading =
        workspace.reads.read(
            workspace,
            (long) keys.size() * rowSize.bytes,
            () -> workspace.storage.get(workspace.snapshot, name, keys),
            keys.size() > 1 ? null : values -> lengthOf(values.getFirst()));
    if (!Futures.succeeded(reading)) {
      return reading.thenApply(values -> noted(keys, values));
    }
    noted(keys, reading.join());
    return reading;
  }

  private List<byte @Nullable []> noted(List<byte[]> keys, List<byte @Nullable []> values) {
    int largest = 0;
    for (int i = 0; i < keys.size(); i++) {
      byte[] value = values.get(i);
      remember(keys.get(i), value);
      largest = Math.max(largest, lengthOf(value));
    }
    rowSize.note(largest);
    return values;
  }

  private boolean knowsAny(List<byte[]> keys) {
    for (int i = 0; i < keys.size(); i++) {
      if (known(keys.get(i)) != null) {
        return true;
      }
    }
    return false;
  }

  /** A key's value now, given what {@link #get} said before the latest changes. */
  public byte @Nullable [] latest(byte[] key, byte @Nullable [] earlier) {
    Change change = changes.get(key);
    if (change != null) {
      return change.value();
    }
    return cleared ? null : earlier;
  }

  /** At most {@code limit} rows, from {@code from} up to but without {@code to}. */
  public CompletableFuture<Page> page(
      byte[] from, byte @Nullable [] to, int limit, boolean integerKeys) {
    if (cleared) {
      return completedFuture(merge(new Page(List.of(), null), from, to, limit));
    }
    return scan(from, to, limit, integerKeys)
        .thenApply(
            found -> {
              List<Row> rows = RowSource.firstPage(found);
              int largest = 0;
              for (Row row : rows) {
                largest = Math.max(largest, row.value().length);
                if (rows.size() <= REMEMBERED_ROWS) {
                  remember(row.key(), row.value());
                }
              }
              rowSize.note(largest);
              boolean more = rows.size() == limit || RowSource.fillPage(rows);
              var page = new Page(rows, more ? Row.keyAfter(rows.getLast().key()) : null);
              return changes.isEmpty() ? page : merge(page, from, to, limit);
            });
  }

  /** Pieces are joined again, so that pages end at the same rows however short memory is. */
  private CompletableFuture<List<Row>> scan(
      byte[] from, byte @Nullable [] to, int limit, boolean integerKeys) {
    int now = workspace.reads.rowsNow(workspace, limit, (long) RANGE_COPIES * rowSize.bytes);
    RowSource storage = workspace.storage;
    CompletableFuture<List<Row>> reading =
        workspace.reads.read(
            workspace,
            (now == 1 ? 1L : RANGE_COPIES) * now * rowSize.bytes,
            () ->
                integerKeys
                    ? storage.scanIntegers(workspace.snapshot, name, from, to, now)
                    : storage.scanPage(workspace.snapshot, name, from, to, now),
            now > 1 ? null : rows -> rows.isEmpty() ? 0 : rows.getFirst().value().length);
    if (now == limit) {
      return reading;
    }
    return reading.thenCompose(
        first -> {
          for (Row row : first) {
            rowSize.note(row.value().length);
            workspace.noteInPiece(row.key().length + row.value().length);
          }
          return first.size() < now
              ? completedFuture(first)
              : scan(Row.keyAfter(first.getLast().key()), to, limit - now, integerKeys)
                  .thenApply(rest -> joined(first, rest));
        });
  }

  private static <T extends @Nullable Object> List<T> joined(List<T> first, List<T> rest) {
    return Stream.concat(first.stream(), rest.stream()).toList();
  }

  /** Writes a row, or deletes it if the value is null. */
  public void put(byte[] key, byte @Nullable [] value) {
    noteWritten();
    rowSize.note(lengthOf(value));
    var change = new Change(key, value);
    int before = changes.size();
    Change replaced = cleared && value == null ? changes.remove(key) : changes.put(key, change);
    long growth = (cleared && value == null ? 0 : weight(change)) - weight(replaced);
    bufferedBytes += growth;
    workspace.account(changes.size() - before, growth);
  }

  /** Removes every row. */
  public void clear() {
    noteWritten();
    workspace.account(-changes.size(), -bufferedBytes);
    cleared = true;
    changes.clear();
    remembered.clear();
    rememberedCount = 0;
    rememberedBytes = 0;

    bufferedBytes = 0;
  }

  /** A view that does not see the transaction's later changes. */
  public TableView frozen() {
    var copy = new TableView(workspace, name);
    copy.changes.putAll(changes);
    copy.cleared = cleared;
    return copy;
  }

  boolean isChanged() {
    return cleared || !changes.isEmpty();
  }

  WriteSet.TableWrites writes() {
    return new WriteSet.TableWrites(
        name, cleared ? Scope.CLEAR : Scope.ROWS, new ArrayList<>(changes.values()));
  }

  private void noteWritten() {
    if (!written) {
      written = true;
      workspace.written.add(this);
    }
  }

  private @Nullable Change known(byte[] key) {
    Change known = changes.isEmpty() ? null : changes.get(key);
    for (int i = remembered.size() - 1; known == null && i >= 0; i--) {
      known = Arrays.equals(remembered.get(i).key(), key) ? remembered.get(i) : null;
    }
    return known;
  }

  private void remember(byte[] key, byte @Nullable [] value) {
    var row = new Change(key, value);
    int place = rememberedCount % REMEMBERED_ROWS;
    long growth = weight(row) - (place < remembered.size() ? weight(remembered.get(place)) : 0);
    if (rememberedBytes + growth > REMEMBERED_BYTES) {
      return;
    }
    if (place < remembered.size()) {
      remembered.set(place, row);
    } else {
      remembered.add(row);
    }
    rememberedBytes += growth;
    rememberedCount++;
  }

  private Page merge(Page stored, byte[] from, byte @Nullable [] to, int limit) {
    byte[] end = stored.next() != null ? stored.next() : to;
    Map<byte[], Change> own = end == null ? changes.tailMap(from) : changes.subMap(from, end);
    var pending = own.values().iterator();
    Change change = pending.hasNext() ? pending.next() : null;
    var rows = new ArrayList<Row>();
    int at = 0;
    while (change != null || at < stored.rows().size()) {
      if (rows.size() == limit) {
        return new Page(rows, Row.keyAfter(rows.getLast().key()));
      }
      int order =
          change == null || at == stored.rows().size()
              ? 1
              : Arrays.compareUnsigned(stored.rows().get(at).key(), change.key());
      if (change == null || order < 0) {
        rows.add(stored.rows().get(at++));
        continue;
      }
      at += order == 0 ? 1 : 0;
      if (change.value() != null) {
        rows.add(new Row(change.key(), change.value()));
      }
      change = pending.hasNext() ? pending.next() : null;
    }
    return new Page(rows, stored.next());
  }

  private static int lengthOf(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }

  private static long weight(@Nullable Change change) {
    if (change == null) {
      return 0;
    }
    return change.key().length + (change.value() == null ? 0L : change.value().length);
  }
}
