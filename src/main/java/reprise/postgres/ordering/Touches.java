package reprise.postgres.ordering;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.model.Touch;

/** A set of touches of bounded size: past a limit, a table's rows count as the whole table. */
final class Touches {
  private static final int MAX_PER_TABLE = 1000;

  private final Map<String, Set<Touch>> byTable = new LinkedHashMap<>(4);

  static List<Touch> union(List<List<Touch>> lists) {
    var all = new ArrayList<Touch>(4);
    lists.forEach(all::addAll);
    if (all.size() < 2) {
      return all;
    }
    var set = new Touches();
    set.addAll(all);
    return set.toList();
  }

  static boolean conflict(List<Touch> first, List<Touch> second) {
    for (Touch one : first) {
      for (Touch other : second) {
        if (one.conflictsWith(other)) {
          return true;
        }
      }
    }
    return false;
  }

  void addAll(List<Touch> touches) {
    for (Touch touch : touches) {
      Set<Touch> table = byTable.computeIfAbsent(touch.table(), _ -> new LinkedHashSet<>(4));
      if (!table.contains(widened(touch)) || touch.isWholeTable()) {
        table.add(table.size() < MAX_PER_TABLE || touch.isWholeTable() ? touch : widened(touch));
      }
    }
  }

  boolean conflictsWith(Touch touch) {
    return byTable.entrySet().stream()
        .filter(table -> Touch.wholeTable(Touch.Mode.WRITE, table.getKey()).conflictsWith(touch))
        .anyMatch(table -> table.getValue().stream().anyMatch(touch::conflictsWith));
  }

  List<Touch> toList() {
    var all = new ArrayList<Touch>();
    byTable.values().forEach(all::addAll);
    return all;
  }

  private static Touch widened(Touch touch) {
    Touch.Mode mode = touch.mode() == Touch.Mode.READ ? Touch.Mode.READ : Touch.Mode.AMEND;
    return Touch.wholeTable(mode, touch.table());
  }
}
