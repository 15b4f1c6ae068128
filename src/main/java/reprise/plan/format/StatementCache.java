package reprise.plan.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reprise.capture.block.CallFormat;
import reprise.model.Hashes;
import reprise.model.Statement;

/** Makes equal statements of different pages one instance, in bounded memory. For one thread. */
public final class StatementCache {
  private static final int SETS = 1 << 14;
  private static final int MAX_BYTES = 16 << 20;

  /** Two entries to a set, the newer first. */
  private final @Nullable Entry[] entries = new Entry[2 * SETS];

  private final long maxBytes;
  private long bytes;

  private record Entry(byte[] encoded, Statement statement) {}

  public StatementCache() {
    this(MAX_BYTES);
  }

  public StatementCache(long maxBytes) {
    this.maxBytes = Math.min(maxBytes, MAX_BYTES);
  }

  Statement get(byte[] page, int offset, int length) {
    int set = 2 * (int) (Hashes.of(page, offset, length) & (SETS - 1));
    for (int way = set; way < set + 2; way++) {
      Entry entry = entries[way];
      if (entry != null
          && Arrays.equals(entry.encoded, 0, entry.encoded.length, page, offset, offset + length)) {
        return entry.statement;
      }
    }
    Statement statement = CallFormat.decode(page, offset, length);
    if (bytes + length > maxBytes) {
      Arrays.fill(entries, null);
      bytes = 0;
    }
    Entry evicted = entries[set + 1];
    bytes += length - (evicted == null ? 0 : evicted.encoded.length);
    entries[set + 1] = entries[set];
    entries[set] = new Entry(Arrays.copyOfRange(page, offset, offset + length), statement);
    return statement;
  }
}
