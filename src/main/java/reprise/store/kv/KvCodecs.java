package reprise.store.kv;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reprise.model.Codec;
import reprise.store.kv.VersionedRows.Cursor;
import reprise.store.kv.WriteSet.Change;
import reprise.store.kv.WriteSet.Scope;
import reprise.store.kv.WriteSet.TableWrites;

/** The binary forms that the store's log and its messages share. */
public final class KvCodecs {
  private static final List<Scope> SCOPES = List.of(Scope.values());

  private static final Codec<Change> CHANGE =
      new Codec<>(
          (it, out) -> out.bytes(it.key()).nullableBytes(it.value()),
          in -> new Change(in.bytes(), in.nullableBytes()));

  private static final Codec<TableWrites> TABLE_WRITES =
      new Codec<>(
          (it, out) -> out.string(it.table()).int8(it.scope().ordinal()).list(it.changes(), CHANGE),
          in -> new TableWrites(in.string(), SCOPES.get(in.int8()), in.list(CHANGE)));

  public static final Codec<WriteSet> WRITES =
      new Codec<>(
          (it, out) -> out.list(it.tables(), TABLE_WRITES),
          in -> new WriteSet(in.list(TABLE_WRITES)));

  public static final Codec<Row> ROW =
      new Codec<>(
          (it, out) -> out.bytes(it.key()).bytes(it.value()),
          in -> new Row(in.bytes(), in.bytes()));

  public static final Codec<Window> WINDOW =
      new Codec<>(
          (it, out) -> out.varint(it.timestamp()).string(it.folder()).signed(it.wallMicros()),
          in -> new Window(in.varint(), in.string(), in.signed()));

  public static final Codec<RowPage> PAGE =
      new Codec<>(
          (it, out) -> out.string(it.table()).varint(it.clearedAt()).bytes(it.packed()),
          in -> new RowPage(in.string(), in.varint(), in.bytes()));

  public static final Codec<Cursor> CURSOR =
      new Codec<>(
          (it, out) -> out.string(it.table()).varint(it.clearedAt()).bytes(it.key()),
          in -> new Cursor(in.string(), in.varint(), in.bytes()));

  /** Each sequence's last value. */
  public static final Codec<Map<String, Long>> SEQUENCES =
      new Codec<>(
          (it, out) -> {
            out.varint(it.size());
            it.forEach((name, last) -> out.string(name).varint(last));
          },
          in -> {
            var sequences = new TreeMap<String, Long>();
            for (int left = in.count(); left > 0; left--) {
              sequences.put(in.string(), in.varint());
            }
            return sequences;
          });

  private KvCodecs() {}
}
