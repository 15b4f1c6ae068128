package reprise.store.backend;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.SqlError;
import reprise.store.sql.table.ReadQueue;

/** Counts a gateway's clients that are behind in reading. Each can keep a page of rows unsent. */
final class Backlog implements ReadQueue.Pressure {
  /** A client is behind once this much waits for it. The kernel's buffer comes on top. */
  static final int BEHIND_BYTES = 64 << 10;

  private static final int SMALL_READ_BYTES = 32 << 10;
  static final int PAGE_BYTES = 1 << 20;

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final long most;
  private long behind;

  Backlog(long bytes) {
    most = Math.max(1, bytes / PAGE_BYTES);
  }

  void add(int clients) {
    behind += clients;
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
    return behind > most;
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
