package reprise.postgres.proxy;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import reprise.model.Hashes;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.raw.Exchange;
import reprise.postgres.server.ResultColumns;

/**
 * A result's columns, and what a record keeps of them.
 *
 * @param hash that of the server's message
 */
record Description(
    long hash,
    List<Backend.Column> columns,
    List<Integer> types,
    List<Integer> modifiers,
    List<Exchange.Origin> origins,
    int names,
    boolean binary) {
  static final Description NONE = of(0, List.of());

  private static Description of(long hash, List<Backend.Column> columns) {
    return new Description(
        hash,
        columns,
        columns.stream().map(Backend.Column::type).toList(),
        ResultColumns.modifiers(columns),
        columns.stream().map(it -> new Exchange.Origin(it.table(), it.attribute())).toList(),
        ResultColumns.hashOfNames(columns),
        columns.stream().anyMatch(it -> it.format() == 1));
  }

  /** Reads each of the server's descriptions once. Use it on one loop. */
  static final class Reader {
    private static final int MAX_KEPT_BYTES = 1 << 20;

    private final Long2ObjectOpenHashMap<Description> known = new Long2ObjectOpenHashMap<>();
    private long keptBytes;

    /** Takes a RowDescription or a NoData. */
    Description read(Frame frame) {
      long hash = Hashes.of(frame.bytes(), frame.offset(), frame.length());
      Description found = known.get(hash);
      if (found == null) {
        found =
            Backend.parse(frame) instanceof Backend.RowDescription row
                ? of(hash, row.columns())
                : NONE;
        keptBytes += frame.length();
        if (keptBytes > MAX_KEPT_BYTES) {
          known.clear();
          keptBytes = frame.length();
        }
        known.put(hash, found);
      }
      return found;
    }
  }
}
