package reprise.store.kv;

/**
 * Finds the oldest snapshot that a partition can afford. A snapshot costs no more than what was
 * written since, and no more than what was replaced since. So inserts alone end no snapshot, and
 * neither do deletes.
 */
final class HistoryLimit {
  private final RecentBytes written;
  private final RecentBytes replaced;
  private final long mostAtOnce;

  /** The rest of what the last large commit replaced. It counts as later writes take its place. */
  private long uncounted;

  private long uncountedAt;

  HistoryLimit(long bytes) {
    written = new RecentBytes(bytes);
    replaced = new RecentBytes(bytes);
    mostAtOnce = bytes / 2;
  }

  void add(long timestamp, long writtenBytes, long replacedBytes) {
    written.add(timestamp, writtenBytes);
    long due = Math.min(uncounted, writtenBytes);
    uncounted -= due;
    replaced.add(uncountedAt, due);
    replaced.add(timestamp, replacedBytes);
    if (replacedBytes > mostAtOnce) {
      uncounted = replacedBytes - mostAtOnce;
      uncountedAt = timestamp;
    }
  }

  long horizon() {
    return Math.min(written.since(), replaced.since());
  }
}
