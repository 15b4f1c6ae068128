package reprise.store.backend;

import reprise.store.sql.table.ReadQueue;

/** Counts a gateway's clients that are behind in reading. Each can keep a page of rows unsent. */
final class Backlog implements ReadQueue.Pressure {
  /** A client is behind once this much waits for it. The kernel's buffer comes on top. */
  static final int BEHIND_BYTES = 64 << 10;

  private static final int SMALL_READ_BYTES = 32 << 10;
  private static final int PAGE_BYTES = 1 << 20;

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
  public boolean holdsBack(long position) {
    return behind > most;
  }
}
