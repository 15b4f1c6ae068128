package reprise.postgres.gateway.statement;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import reprise.model.Hashes;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.ResultColumns;

/**
 * A result's columns, and what a record keeps of them.
 *
 * @param hash that of the server's message
 */
public record ResultDescription(
    long hash,
    List<Backend.Column> columns,
    List<Integer> types,
    List<Integer> modifiers,
    List<Exchange.Origin> origins,
    int names,
    boolean binary) {
  static final ResultDescription NONE = of(0, List.of());

  private static ResultDescription of(long hash, List<Backend.Column> columns) {
    return new ResultDescription(
        hash,
        columns,
        columns.stream().map(Backend.Column::type).toList(),
        ResultColumns.modifiers(columns),
        columns.stream().map(it -> new Exchange.Origin(it.table(), it.attribute())).toList(),
        ResultColumns.hashOfNames(columns),
        columns.stream().anyMatch(it -> it.format() == 1));
  }

  /** Reads each of the server's descriptions once. Use it on one loop. */
  public static final class Reader {
    private static final int MAX_KEPT_BYTES = 1 << 20;

    private final Long2ObjectOpenHashMap<ResultDescription> known = new Long2ObjectOpenHashMap<>();
    private long keptBytes;

    /** Takes a RowDescription or a NoData. */
    ResultDescription read(Frame frame) {
      long hash = Hashes.of(frame.bytes(), frame.offset(), frame.length());
      ResultDescription found = known.get(hash);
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
