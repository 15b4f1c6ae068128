package reprise.store.backend.request;

import reprise.model.Hashes;
import reprise.model.Outcome;
import reprise.pgtypes.SqlError;
import reprise.store.kv.RowHashes;
import reprise.store.kv.WriteSet;

/**
 * A hash of what a request did that its outcome does not show: the keys that a commit wrote, and
 * whatever a statement gave to {@link reprise.store.sql.RowSink#witness}. A replayed request with
 * another witness has left the rows of its stamp, or put rows in another order.
 */
public final class Witness {
  /** There was nothing to witness, or the capture is older than witnesses. */
  static final int NONE = 0;

  private Witness() {}

  /** From a sum of hashes, so that their order does not matter. */
  static int of(long sum) {
    return RowHashes.brief(sum);
  }

  public static int of(WriteSet writes) {
    long sum = 0;
    for (WriteSet.TableWrites written : writes.tables()) {
      long table = Hashes.of(written.table());
      sum += table;
      for (WriteSet.Change change : written.changes()) {
        sum += RowHashes.ofKey(table, change.key(), 0, change.key().length);
      }
    }
    return of(sum);
  }

  public static boolean differs(int captured, int replayed) {
    return captured != NONE && captured != replayed;
  }

  /** The plan does not order other rows, so a write to them would race with other sessions. */
  public static SqlError otherRows() {
    return new SqlError("40000", "rolled back: it would change other rows than in production");
  }

  /** A mismatch that still shows the rows. */
  public static Outcome strayedRead(Outcome read, int witness) {
    return new Outcome(
        read.sqlState(),
        read.rowCount(),
        Hashes.of(read.digest(), witness),
        read.sample(),
        read.micros());
  }
}
