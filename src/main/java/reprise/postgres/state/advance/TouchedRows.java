package reprise.postgres.state.advance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import reprise.model.TableDigests;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import reprise.postgres.state.scan.ContentDigests;

/** Finds the rows that some commits touch, whether the database has had those commits or not. */
public final class TouchedRows {
  private static final long BATCH_BYTES = 16 << 20;

  private final Database database;
  private final RowKeys keys;
  private final Map<String, Optional<TableLoad>> tables = new HashMap<>();
  private final Map<TableLoad, List<RowEdit>> batch = new HashMap<>();
  private final SortedMap<String, TableDigests.Digest> removed = new TreeMap<>();
  private long bytes;

  public TouchedRows(Database database, RowKeys keys) {
    this.database = database;
    this.keys = keys;
    database.execute("SET default_transaction_read_only = off");
    database.muteEventTriggers();
  }

  public void add(RowChange change) {
    for (String name : change.truncated()) {
      table(name).ifPresent(it -> removed.put(it.digestName, ContentDigests.UNKNOWN));
    }
    if (change.kind() != RowChange.Kind.TRUNCATE) {
      table(change.table()).map(it -> it.editOf(change)).ifPresent(this::gather);
    }
  }

  /** What leaving them out adds to each table's digest. It is unknown for one that is emptied. */
  public TableDigests leftOut() {
    flush();
    for (TableLoad table : batch.keySet()) {
      TableDigests.Digest touched = table.digestOfMarked(database);
      removed.merge(
          table.digestName,
          new TableDigests.Digest(-touched.rows(), -touched.sum()),
          ContentDigests::sum);
    }
    return new TableDigests(removed);
  }

  private void gather(RowEdit edit) {
    batch.computeIfAbsent(edit.table(), _ -> new ArrayList<>()).add(edit);
    bytes += edit.bytes();
    if (bytes > BATCH_BYTES) {
      flush();
    }
  }

  private void flush() {
    batch.forEach((table, edits) -> table.mark(database, edits));
    batch.values().forEach(List::clear);
    bytes = 0;
  }

  private Optional<TableLoad> table(String name) {
    return tables.computeIfAbsent(name, _ -> TableLoad.of(database, name, keys, _ -> List.of()));
  }
}
