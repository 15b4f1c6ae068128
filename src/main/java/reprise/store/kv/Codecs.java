package reprise.store.kv;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.store.kv.WriteSet.Change;
import reprise.store.kv.WriteSet.Scope;
import reprise.store.kv.WriteSet.TableWrites;

/** The binary forms that the store's log and its messages share. */
public final class Codecs {
  private static final List<Scope> SCOPES = List.of(Scope.values());

  private Codecs() {}

  public static <T extends @Nullable Object> void writeList(
      Collection<T> items, ByteWriter out, Consumer<T> writeItem) {
    out.varint(items.size());
    items.forEach(writeItem);
  }

  public static <T extends @Nullable Object> List<T> readList(ByteReader in, Supplier<T> readItem) {
    int count = in.count();
    var items = new ArrayList<T>(count);
    for (int i = 0; i < count; i++) {
      items.add(readItem.get());
    }
    return items;
  }

  public static void writeWindow(Window window, ByteWriter out) {
    out.varint(window.timestamp()).string(window.folder()).signed(window.wallMicros());
  }

  public static Window readWindow(ByteReader in) {
    return new Window(in.varint(), in.string(), in.signed());
  }

  public static void writePage(RowPage page, ByteWriter out) {
    out.string(page.table()).varint(page.clearedAt()).bytes(page.packed());
  }

  public static RowPage readPage(ByteReader in) {
    return new RowPage(in.string(), in.varint(), in.bytes());
  }

  public static void writeWrites(WriteSet writes, ByteWriter out) {
    out.varint(writes.tables().size());
    for (TableWrites table : writes.tables()) {
      out.string(table.table()).int8(table.scope().ordinal());
      writeList(table.changes(), out, row -> out.bytes(row.key()).nullableBytes(row.value()));
    }
  }

  public static WriteSet readWrites(ByteReader in) {
    Supplier<Change> change = () -> new Change(in.bytes(), in.nullableBytes());
    return new WriteSet(
        readList(
            in, () -> new TableWrites(in.string(), SCOPES.get(in.int8()), readList(in, change))));
  }
}
