package reprise.store.kv;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;

/** When the catalog changed, from the last change that the oldest snapshot sees. */
final class SchemaChanges {
  private final LongArrayList timestamps;

  SchemaChanges(List<Long> timestamps) {
    this.timestamps = new LongArrayList(timestamps);
  }

  void noteWrite(String table, long at) {
    if (table.equals(Storage.CATALOG)) {
      timestamps.add(at);
    }
  }

  long lastSeenBy(long snapshot) {
    return timestamps.getLong(indexSeenBy(snapshot));
  }

  void forgetBefore(long horizon) {
    timestamps.removeElements(0, indexSeenBy(horizon));
  }

  private int indexSeenBy(long snapshot) {
    int index = timestamps.size() - 1;
    while (timestamps.getLong(index) > snapshot) {
      index--;
    }
    return index;
  }

  void write(ByteWriter out) {
    out.list(timestamps, Codec.LONG);
  }

  static SchemaChanges read(ByteReader in) {
    return new SchemaChanges(in.list(Codec.LONG));
  }
}
