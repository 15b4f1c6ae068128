package reprise.store.kv;

/**
 * Finds the oldest snapshot that a partition can afford. A snapshot costs no more than what was
 * written since, and no more than what was replaced since. So inserts alone end no snapshot, and
 * neither do deletes.
 */
final class HistoryLimit {
  private final RecentBytes written;
  private final RecentBytes replaced;

  HistoryLimit(long bytes) {
    written = new RecentBytes(bytes);
    replaced = new RecentBytes(bytes);
  }

  void add(long timestamp, long writtenBytes, long replacedBytes) {
    written.add(timestamp, writtenBytes);
    replaced.add(timestamp, replacedBytes);
  }

  long horizon() {
    return Math.min(written.since(), replaced.since());
  }
}
