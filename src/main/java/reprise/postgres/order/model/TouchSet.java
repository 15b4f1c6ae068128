package reprise.postgres.order.model;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.model.Touch;
import reprise.postgres.analysis.keys.Spans;

/** A set of touches of bounded size: past a limit, a table's are joined into {@link Spans}. */
public final class TouchSet {
  private static final int MAX_PER_TABLE = 4 * Spans.MOST;
  private static final int MAX_SCANNED = 32;

  /** One table's touches. */
  private static final class Line {
    final Set<Touch> touches = new ObjectLinkedOpenHashSet<>(8);

    /** Whether it has the read of the whole table, and the amendment. */
    boolean allRead;

    boolean allAmended;

    void add(Touch touch) {
      boolean reads = touch.mode() == Touch.Mode.READ;
      if (touch.isWholeTable()) {
        touches.add(touch);
        allRead |= reads;
        allAmended |= touch.mode() == Touch.Mode.AMEND;
      } else if (!(reads ? allRead : allAmended)) {
        touches.add(touch);
        if (touches.size() > MAX_PER_TABLE) {
          List<Touch> fewer = Spans.cover(List.copyOf(touches));
          touches.clear();
          touches.addAll(fewer);
        }
      }
    }
  }

  private final Map<String, Line> byTable = new LinkedHashMap<>(4);

  public static List<Touch> union(List<List<Touch>> lists) {
    var all = new ArrayList<Touch>(4);
    for (int i = 0; i < lists.size(); i++) {
      List<Touch> some = lists.get(i);
      if (all.size() + some.size() > MAX_SCANNED) {
        var set = new TouchSet();
        lists.forEach(set::addAll);
        return set.toList();
      }
      for (int j = 0; j < some.size(); j++) {
        insert(some.get(j), all);
      }
    }
    return all;
  }

  /** Does for a short list what {@link #addAll} does for a set, with no hashing. */
  private static void insert(Touch touch, List<Touch> all) {
    int place = all.size();
    for (int i = 0; i < all.size(); i++) {
      Touch other = all.get(i);
      if (other.table().equals(touch.table())) {
        if (other.equals(touch)
            || (!touch.isWholeTable() && other.isWholeTable() && other.equals(widened(touch)))) {
          return;
        }
        place = i + 1;
      }
    }
    all.add(place, touch);
  }

  public static boolean conflict(List<Touch> first, List<Touch> second) {
    for (Touch one : first) {
      for (Touch other : second) {
        if (one.conflictsWith(other)) {
          return true;
        }
      }
    }
    return false;
  }

  public void addAll(List<Touch> touches) {
    for (Touch touch : touches) {
      byTable.computeIfAbsent(touch.table(), _ -> new Line()).add(touch);
    }
  }

  public boolean conflictsWith(Touch touch) {
    return byTable.entrySet().stream()
        .filter(table -> Touch.wholeTable(Touch.Mode.WRITE, table.getKey()).conflictsWith(touch))
        .anyMatch(table -> table.getValue().touches.stream().anyMatch(touch::conflictsWith));
  }

  public List<Touch> toList() {
    var all = new ArrayList<Touch>();
    byTable.values().forEach(it -> all.addAll(it.touches));
    return all;
  }

  private static Touch widened(Touch touch) {
    Touch.Mode mode = touch.mode() == Touch.Mode.READ ? Touch.Mode.READ : Touch.Mode.AMEND;
    return Touch.wholeTable(mode, touch.table());
  }
}
