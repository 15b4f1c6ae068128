package reprise.store.kv;

import org.jspecify.annotations.Nullable;
import reprise.store.kv.VersionedRows.Cursor;

/**
 * A checkpoint whose images are not complete yet. The log says how far it has come, so any
 * sequencer can go on with it.
 *
 * @param priorBulkBytes the size of the rows in the last complete one, and of those loaded since
 * @param next null if a version of the log that does not say so has images for it
 */
public record PendingCheckpoint(long timestamp, long priorBulkBytes, @Nullable Place next) {
  /** A place in the walk through all rows, which holds for one number of partitions. */
  public record Place(int partitions, int partition, Cursor cursor) {
    static final Place START = new Place(0, 0, Cursor.START);

    public boolean holdsFor(int count) {
      return partitions == 0 || partitions == count;
    }
  }

  PendingCheckpoint at(@Nullable Place place) {
    return new PendingCheckpoint(timestamp, priorBulkBytes, place);
  }
}
