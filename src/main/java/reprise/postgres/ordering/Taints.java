package reprise.postgres.ordering;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.model.Touch;
import reprise.postgres.objects.Footprint;
import reprise.postgres.objects.Schema;

/** The part of a database that may differ in a replay. */
final class Taints {
  private final Schema schema;
  private final Map<String, Taint> byTable = new HashMap<>();

  Taints(Schema schema) {
    this.schema = schema;
  }

  /** Returns the table's names in digests if it had no taint yet, and otherwise none. */
  List<String> add(Touch rows, long columns) {
    String table = rows.table();
    boolean first = !byTable.containsKey(table);
    byTable.computeIfAbsent(table, _ -> new Taint(schema.table(table))).add(rows, columns);
    if (!first) {
      return List.of();
    }
    return table.equals(Touch.EVERY_TABLE) ? List.of(table) : schema.table(table).qualifiedNames();
  }

  boolean reach(List<Footprint.Cells> uses) {
    if (byTable.isEmpty()) {
      return false;
    }
    for (Footprint.Cells cells : uses) {
      String table = cells.rows().table();
      Taint taint = byTable.get(table);
      if (table.equals(Touch.EVERY_TABLE)
          || (taint != null && taint.reaches(cells.rows(), cells.columns()))) {
        return true;
      }
    }
    return byTable.containsKey(Touch.EVERY_TABLE);
  }
}
