package reprise.store.kv;

import java.util.List;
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
  interface Visitor {
    void visit(byte[] key, long timestamp, byte @Nullable [] value);
  }

  /** Rows to load. They take the timestamp of the load. */
  public static RowPage of(String table, List<Row> rows) {
    int bytes = rows.stream().mapToInt(row -> row.key().length + row.value().length + 8).sum();
    var out = new ByteWriter(bytes);
    rows.forEach(row -> pack(out, row.key(), 0, row.value()));
    return new RowPage(table, 0, out.toArray());
  }

  static void pack(ByteWriter out, byte[] key, long timestamp, byte @Nullable [] value) {
    out.bytes(key).varint(timestamp).nullableBytes(value);
  }

  void forEach(Visitor visitor) {
    for (var in = new ByteReader(packed); in.hasMore(); ) {
      visitor.visit(in.bytes(), in.varint(), in.nullableBytes());
    }
  }
}
