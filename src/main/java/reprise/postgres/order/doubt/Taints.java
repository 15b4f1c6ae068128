package reprise.postgres.order.doubt;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import reprise.model.Touch;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.walk.Schema;

/** The part of a database that may differ in a replay. */
final class Taints {
  /** Stands for all tables that neither end of the capture has. */
  static final String TRANSIENT = "#transient";

  private final Schema schema;
  private final Map<String, Taint> byTable = new HashMap<>();

  Taints(Schema schema) {
    this.schema = schema;
  }

  /** As {@link #add(Touch, long, long)}, for a taint that never ends. */
  List<String> add(Touch rows, long columns) {
    return add(rows, columns, Long.MAX_VALUE);
  }

  /**
   * Returns the table's names in digests if it had no taint, and otherwise none.
   *
   * @param by the number of the transaction
   */
  List<String> add(Touch rows, long columns, long by) {
    String table = rows.table();
    boolean first = !byTable.containsKey(table);
    byTable.computeIfAbsent(table, _ -> new Taint(schema.table(table))).add(rows, columns, by);
    return first ? namesOf(table) : List.of();
  }

  /** The names in digests of all tables that have a taint. */
  Stream<String> names() {
    return byTable.keySet().stream().flatMap(it -> namesOf(it).stream());
  }

  boolean has(String table) {
    return byTable.containsKey(table);
  }

  List<String> namesOf(String table) {
    return table.equals(Touch.EVERY_TABLE) ? List.of(table) : schema.table(table).qualifiedNames();
  }

  /** As {@link Taint#remove}. Returns whether that has ended the table's last taint. */
  boolean remove(Cells cells, long before) {
    Taint taint = byTable.get(cells.rows().table());
    if (taint != null) {
      taint.remove(cells.rows(), cells.columns(), before);
    }
    return taint != null && taint.isEmpty() && byTable.remove(cells.rows().table(), taint);
  }

  boolean reach(List<Cells> uses) {
    if (byTable.isEmpty()) {
      return false;
    }
    for (Cells cells : uses) {
      String table = cells.rows().table();
      Taint taint = byTable.get(table);
      if (table.equals(Touch.EVERY_TABLE)
          || (byTable.containsKey(TRANSIENT) && schema.mayBeTransient(table))
          || (taint != null && taint.reaches(cells.rows(), cells.columns()))) {
        return true;
      }
    }
    return byTable.containsKey(Touch.EVERY_TABLE);
  }
}
