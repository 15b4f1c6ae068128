package reprise.store.cluster;

import java.util.function.LongSupplier;
import reprise.store.kv.RowSizes;

/**
 * Tells a starting shard when to read the rest of the log first. A log that a larger heap wrote can
 * pass through states that no longer fit. The shard then evicts the rows that later entries replace
 * or remove, and goes back.
 */
final class LookAhead {
  private final long slackBytes;
  private final LongSupplier liveBytes;
  private long fittingBytes;
  private long unmeasuredBytes;

  /** The last entry that was committed when the shard began to build its rows, or 0. */
  private long end;

  /** The last entry that the shard has really applied. */
  record Bookmark(long index, long term) {}

  LookAhead(Tuning tuning, LongSupplier liveBytes) {
    this.liveBytes = liveBytes;
    fittingBytes = RowSizes.fitting(tuning.rowBytes());
    slackBytes = tuning.historyBytes() / 2;
  }

  void committed(long index) {
    end = end == 0 ? index : end;
  }

  /** Ask after each entry that was applied. */
  boolean isDueAfter(long index, int entryBytes) {
    unmeasuredBytes += entryBytes;
    if (index >= end || unmeasuredBytes < slackBytes / 8) {
      return false;
    }
    unmeasuredBytes = 0;
    return liveBytes.getAsLong() > fittingBytes + slackBytes;
  }

  boolean endsAt(long index) {
    return index >= end;
  }

  /** The rows that are left are live, so looking again gains nothing until there are more. */
  void finished() {
    fittingBytes = Math.max(fittingBytes, liveBytes.getAsLong());
  }
}
