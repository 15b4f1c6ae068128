package reprise.store.kv;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction's changes, with each table and key at most once. */
public record WriteSet(List<TableWrites> tables) {
  /** The size of its keys and values, plus {@code perRow} for each row. */
  public long bytes(int perRow) {
    long bytes = 0;
    for (TableWrites table : tables) {
      for (Change change : table.changes) {
        bytes += perRow + change.key.length + (change.value == null ? 0 : change.value.length);
      }
    }
    return bytes;
  }

  public int rows() {
    int rows = 0;
    for (TableWrites table : tables) {
      rows += table.changes.size();
    }
    return rows;
  }

  /** What happens to a table as a whole, before its row changes. */
  public enum Scope {
    ROWS,
    /** Conflicts with every concurrent write to the table, and keeps its rows. */
    EXCLUSIVE,
    /** The same, and removes its rows. */
    CLEAR
  }

  /** The changes to one table. */
  public record TableWrites(String table, Scope scope, List<Change> changes) {}

  /** A null value deletes the row. */
  public record Change(byte[] key, byte @Nullable [] value) {}
}
