package reprise.postgres.changes.logical;

import java.util.Optional;
import reprise.postgres.connection.OffLoop;
import reprise.vault.Vault;

/**
 * The row changes that are stored so far, or were before the rest were lost. It needs the capture's
 * raw folder.
 */
public final class RowPrefix {
  private final Bookmark end;
  private final RowKeys first;

  private RowPrefix(Bookmark end, RowKeys first) {
    this.end = end;
    this.first = first;
  }

  /** Empty if they were never recorded. */
  public static Optional<RowPrefix> of(OffLoop loop, Vault vault, String folder) {
    return loop.call(() -> vault.get(folder, RowRecording.BEGUN))
        .map(
            _ ->
                new RowPrefix(
                    Bookmark.latest(loop, vault, folder), Slot.firstKeys(loop, vault, folder)));
  }

  /** The keys when the recording began. */
  public RowKeys firstKeys() {
    return first;
  }

  /** It has exactly the commits that were logged before this LSN. */
  public long position() {
    return end.position();
  }

  /** The time of its last commit. One that was timed a moment before may be logged after it. */
  public long until() {
    return end.micros();
  }

  /**
   * Seals it as whole, in a capture that has copies of its parts. {@code later} are the keys now.
   */
  public void saveAs(OffLoop loop, Vault vault, String folder, RowKeys later) {
    asWhole(later).saveAs(loop, vault, folder);
  }

  /** To read it while the capture still records. {@code later} are the keys now. */
  public RowLog asLog(OffLoop loop, Vault vault, String folder, RowKeys later) {
    return new RowLog(loop, vault, folder, asWhole(later));
  }

  /** {@code later} are the keys now. */
  public RowLog.Seal asWhole(RowKeys later) {
    return end.asLast(first.and(later)).seal().orElseThrow();
  }
}
