package reprise.store.sql.table;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.store.kv.Row;
import reprise.store.kv.Storage;
import reprise.store.kv.WriteSet;
import reprise.store.kv.WriteSet.Change;
import reprise.store.kv.WriteSet.Scope;

/** One table as a transaction sees it: the snapshot's rows under its own changes. */
public final class TableView {
  private static final int REMEMBERED_ROWS = 128;
  private static final int REMEMBERED_ROW_BYTES = 8192;

  /** Rows in key order, and the key to go on from, or null at the end of the range. */
  public record Page(List<Row> rows, byte @Nullable [] next) {}

  private final Workspace workspace;
  private final String name;
  private final NavigableMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);
  private boolean cleared;
  private long bufferedBytes;

  /** The snapshot's latest answers, absent rows included, so that no call is made twice. */
  private final List<Change> remembered = new ArrayList<>();

  private int rememberedCount;

  TableView(Workspace workspace, String name) {
    this.workspace = workspace;
    this.name = name;
  }

  /** Each key's value, or null where there is no row. It makes at most one call. */
  public CompletableFuture<List<byte @Nullable []>> get(List<byte[]> keys) {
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
      return completedFuture(values);
    }
    return workspace
        .storage
        .get(workspace.snapshot, name, missing)
        .thenApply(
            stored -> {
              for (int i = 0; i < missing.size(); i++) {
                values.set(places[i], stored.get(i));
                remember(missing.get(i), stored.get(i));
              }
              return values;
            });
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
    Storage storage = workspace.storage;
    return (integerKeys
            ? storage.scanIntegers(workspace.snapshot, name, from, to, limit)
            : storage.scan(workspace.snapshot, name, from, to, limit))
        .thenApply(
            rows -> {
              if (rows.size() <= REMEMBERED_ROWS) {
                rows.forEach(row -> remember(row.key(), row.value()));
              }
              var page =
                  new Page(rows, rows.size() < limit ? null : Row.keyAfter(rows.getLast().key()));
              return changes.isEmpty() ? page : merge(page, from, to, limit);
            });
  }

  /** Writes a row, or deletes it if the value is null. */
  public void put(byte[] key, byte @Nullable [] value) {
    var change = new Change(key, value);
    int before = changes.size();
    Change replaced = cleared && value == null ? changes.remove(key) : changes.put(key, change);
    long growth = (cleared && value == null ? 0 : weight(change)) - weight(replaced);
    bufferedBytes += growth;
    workspace.account(changes.size() - before, growth);
  }

  /** Removes every row. */
  public void clear() {
    workspace.account(-changes.size(), -bufferedBytes);
    cleared = true;
    changes.clear();
    remembered.clear();
    rememberedCount = 0;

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

  private @Nullable Change known(byte[] key) {
    Change known = changes.isEmpty() ? null : changes.get(key);
    for (int i = remembered.size() - 1; known == null && i >= 0; i--) {
      known = Arrays.equals(remembered.get(i).key(), key) ? remembered.get(i) : null;
    }
    return known;
  }

  private void remember(byte[] key, byte @Nullable [] value) {
    if (value != null && value.length > REMEMBERED_ROW_BYTES) {
      return;
    }
    if (rememberedCount < REMEMBERED_ROWS) {
      remembered.add(new Change(key, value));
    } else {
      remembered.set(rememberedCount % REMEMBERED_ROWS, new Change(key, value));
    }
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

  private static long weight(@Nullable Change change) {
    if (change == null) {
      return 0;
    }
    return change.key().length + (change.value() == null ? 0L : change.value().length);
  }
}
