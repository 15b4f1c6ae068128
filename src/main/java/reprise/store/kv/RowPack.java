package reprise.store.kv;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/**
 * Rows in bulk, compressed: a part of a capture's base, or of the changes since. It goes from the
 * recorders through the log to the shards as it is.
 *
 * <p>It is a version byte, the plain size and one zstd frame of runs. A run is a table's name,
 * whether the table is emptied first, a count, and each key and value. In version 1 no table is
 * emptied and no row deleted.
 */
public final class RowPack {
  /** About how much a full pack holds, before compression. */
  public static final int USUAL_BYTES = 4 << 20;

  /** The value length of a deleted row. */
  public static final int DELETED = Leaf.NONE;

  /** No table can have this name. Its one row holds each sequence's last value. */
  private static final String SEQUENCES = "\0sequences";

  private static final int VERSION = 2;
  private static final int LEVEL = 1;

  private final byte[] stored;
  private final int version;
  private final int plainBytes;
  private final int frameAt;
  private byte @Nullable [] plain;

  /** Takes rows where they lie. */
  public interface Rows {
    void row(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength);
  }

  /** Takes a pack's runs. */
  public interface Visitor {
    Rows run(String table, boolean emptied);

    default void sequences(Map<String, Long> last) {}
  }

  public RowPack(byte[] stored) {
    this.stored = stored;
    var header = new ByteReader(stored);
    version = header.int8();
    if (version < 1 || version > VERSION) {
      throw Failure.refused(
          "the capture's base has format version %s, and this release reads 1 to %s"
              .formatted(version, VERSION));
    }
    plainBytes = header.smallVarint();
    frameAt = header.position();
  }

  public static RowPack of(String table, List<Row> rows) {
    return new Builder().add(table, rows).finish();
  }

  public byte[] stored() {
    return stored;
  }

  public int plainBytes() {
    return plainBytes;
  }

  /** The first call decompresses it, and keeps the result. */
  public void forEach(Visitor visitor) {
    forEach(byte[]::new, visitor);
  }

  /** {@code room} gives an array of at least that length to decompress into. */
  public void forEach(IntFunction<byte[]> room, Visitor visitor) {
    for (var in = new ByteReader(plain(room), 0, plainBytes); in.hasMore(); ) {
      String table = in.string();
      boolean emptied = version > 1 && in.bool();
      Rows rows =
          table.equals(SEQUENCES)
              ? (bytes, _, _, at, length) ->
                  visitor.sequences(new ByteReader(bytes, at, length).value(KvCodecs.SEQUENCES))
              : visitor.run(table, emptied);
      readRows(in, version > 1 ? 1 : 0, rows);
    }
  }

  /** Reads a list of changes, in the form that it also has in {@link KvCodecs#WRITES}. */
  public static void readChanges(ByteReader in, Rows rows) {
    readRows(in, 1, rows);
  }

  private static void readRows(ByteReader in, int addedToLength, Rows rows) {
    for (int left = in.count(); left > 0; left--) {
      int keyLength = in.smallVarint();
      int keyAt = in.skip(keyLength);
      int valueLength = in.smallVarint() - addedToLength;
      rows.row(in.array(), keyAt, keyLength, in.skip(Math.max(0, valueLength)), valueLength);
    }
  }

  private byte[] plain(IntFunction<byte[]> room) {
    if (plain == null) {
      byte[] bytes = room.apply(plainBytes);
      try {
        int frame = stored.length - frameAt;
        if (Zstd.decompressByteArray(bytes, 0, plainBytes, stored, frameAt, frame) != plainBytes) {
          throw Failure.refused("the capture's base is damaged: a part has the wrong length");
        }
      } catch (ZstdException damage) {
        throw Failure.refused("the capture's base is damaged: " + damage.getMessage());
      }
      plain = bytes;
    }
    return plain;
  }

  /** Builds one pack. Rows belong to the table that was named last. */
  public static final class Builder implements Rows {
    private final ByteWriter runs = new ByteWriter();
    private final ByteWriter rows = new ByteWriter();

    private @Nullable String table;
    private int count;

    /** Goes on with that table's rows. */
    public Builder table(String name) {
      return name.equals(table) ? this : beginRun(name, false);
    }

    public Builder empty(String name) {
      return beginRun(name, true);
    }

    @Override
    public void row(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
      rows.varint(keyLength).raw(bytes, keyAt, keyLength);
      rows.varint(valueLength + 1L).raw(bytes, valueAt, Math.max(0, valueLength));
      count++;
    }

    public Builder add(String name, List<Row> all) {
      table(name);
      all.forEach(row -> rows.bytes(row.key()).nullableBytes(row.value()));
      count += all.size();
      return this;
    }

    public Builder addSequences(Map<String, Long> last) {
      return add(SEQUENCES, List.of(new Row(new byte[0], KvCodecs.SEQUENCES.encode(last))));
    }

    /** The bytes held so far, before compression. */
    public int size() {
      return runs.size() + rows.size();
    }

    /** It may run on another thread once nothing more is added. */
    public RowPack finish() {
      endRun();
      byte[] frame = Zstd.compress(runs.toArray(), LEVEL);
      return new RowPack(new ByteWriter().int8(VERSION).varint(runs.size()).raw(frame).toArray());
    }

    private Builder beginRun(String name, boolean emptied) {
      endRun();
      runs.string(name).bool(emptied);
      table = name;
      return this;
    }

    private void endRun() {
      if (table != null) {
        runs.varint(count).raw(rows.array(), 0, rows.size());
        rows.truncate(0);
        count = 0;
        table = null;
      }
    }
  }
}
