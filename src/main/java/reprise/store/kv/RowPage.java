package reprise.store.kv;

import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * Row versions of one table in bulk, packed so that the sequencer can log them without reading
 * them. A row's versions come oldest first.
 *
 * @param clearedAt when the table was last cleared before these versions were written, or 0
 */
public record RowPage(String table, long clearedAt, byte[] packed) {
  /** Takes a page's versions. */
  public interface Visitor {
    void visit(byte[] key, long timestamp, byte @Nullable [] value);
  }

  static void pack(ByteWriter out, byte[] key, long timestamp, byte @Nullable [] value) {
    out.bytes(key).varint(timestamp).nullableBytes(value);
  }

  public void forEach(Visitor visitor) {
    for (var in = new ByteReader(packed); in.hasMore(); ) {
      visitor.visit(in.bytes(), in.varint(), in.nullableBytes());
    }
  }
}
