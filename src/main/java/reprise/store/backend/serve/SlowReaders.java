package reprise.store.backend.serve;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.SqlError;
import reprise.store.sql.table.ReadQueue;

/**
 * Counts a gateway's clients that are behind in reading, each of which can keep a page of rows
 * unsent, and the bytes that do wait for them.
 */
final class SlowReaders implements ReadQueue.Pressure {
  /** A client is behind once this much waits for it. The kernel's buffer comes on top. */
  static final int BEHIND_BYTES = 64 << 10;

  private static final int SMALL_READ_BYTES = 32 << 10;
  static final int PAGE_BYTES = 1 << 20;

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final long limit;
  private final long arrivingBytes;
  private long behind;
  private long unsentBytes;

  /** Reads wait beyond {@code limit}. Up to {@code arrivingBytes} are on their way by then. */
  SlowReaders(long limit, long arrivingBytes) {
    this.limit = Math.max(limit, PAGE_BYTES);
    this.arrivingBytes = arrivingBytes;
  }

  void addClients(int clients) {
    behind += clients;
  }

  void addBytes(long bytes) {
    unsentBytes += bytes;
  }

  /** Whether it takes one more row, of any size. */
  boolean hasRoom() {
    return unsentBytes <= limit + arrivingBytes;
  }

  @Override
  public boolean spares(long readBytes, long heldBytes) {
    return readBytes <= SMALL_READ_BYTES;
  }

  @Override
  public long pieceBytes() {
    return SMALL_READ_BYTES;
  }

  @Override
  public boolean holdsBack(long position) {
    return Math.max(behind * PAGE_BYTES, unsentBytes) > limit;
  }

  /** The clients that are behind may be waiting for the very read that waits for them. */
  @Override
  public @Nullable SqlError givesUpAfter(Duration standstill) {
    return standstill.compareTo(PATIENCE) < 0
        ? null
        : new SqlError(
            SqlError.OUT_OF_MEMORY,
            "out of memory: %d clients have large results that they do not read. Read fewer at once, or raise the gateway's heap_mib"
                .formatted(behind));
  }
}
