package reprise.postgres.order.model;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.Table;

/**
 * Finds those who watch given cells, at a cost that does not grow with the other watchers. Modes
 * are ignored, so watch reads and ask with writes, or the other way round.
 */
public final class Watchlist<T> {
  /** Up to this many cells are searched one by one. Most watchers leave before more come. */
  private static final int MAX_LOOSE = 48;

  /** The watchers of the same columns of one table. */
  private static final class Shelf<T> {
    final TreeMap<Long, Set<T>> rows = new TreeMap<>();
    final Map<Touch, Set<T>> ranges = new HashMap<>(2);

    boolean anyMatch(Touch asked, Predicate<T> test) {
      for (Set<T> watchers : rows.subMap(asked.low(), true, asked.high(), true).values()) {
        if (watchers.stream().anyMatch(test)) {
          return true;
        }
      }
      for (Map.Entry<Touch, Set<T>> range : ranges.entrySet()) {
        if (range.getKey().low() <= asked.high()
            && asked.low() <= range.getKey().high()
            && range.getValue().stream().anyMatch(test)) {
          return true;
        }
      }
      return false;
    }
  }

  /** By table, and then by columns. */
  private final Map<String, Long2ObjectMap<Shelf<T>>> shelves = new HashMap<>();

  private record Loose<T>(T watcher, String table, long low, long high, long columns) {
    boolean matches(Cells asked) {
      Touch rows = asked.rows();
      return low <= rows.high()
          && rows.low() <= high
          && (columns & asked.columns()) != 0
          && (table.equals(rows.table())
              || table.equals(Touch.EVERY_TABLE)
              || rows.table().equals(Touch.EVERY_TABLE));
    }
  }

  /** Those on the shelves. */
  private final Map<T, List<Cells>> watched = new HashMap<>();

  private final List<Loose<T>> loose = new ArrayList<>();

  public static List<Cells> allColumns(List<Touch> rows) {
    var cells = new ArrayList<Cells>(rows.size());
    for (Touch each : rows) {
      cells.add(new Cells(each, Table.ALL));
    }
    return cells;
  }

  /** Replaces what it has watched so far. */
  public void watch(T watcher, List<Cells> all) {
    remove(watcher);
    if (loose.size() + all.size() <= MAX_LOOSE) {
      for (Cells cells : all) {
        Touch rows = cells.rows();
        loose.add(new Loose<>(watcher, rows.table(), rows.low(), rows.high(), cells.columns()));
      }
      return;
    }
    watched.put(watcher, all);
    for (Cells cells : all) {
      Touch rows = cells.rows();
      Shelf<T> shelf = shelfOf(cells);
      if (rows.low() == rows.high()) {
        shelf.rows.computeIfAbsent(rows.low(), _ -> new LinkedHashSet<>(2)).add(watcher);
      } else {
        shelf.ranges.computeIfAbsent(rows, _ -> new LinkedHashSet<>(2)).add(watcher);
      }
    }
  }

  public void remove(T watcher) {
    for (int i = loose.size() - 1; i >= 0; i--) {
      if (watcher.equals(loose.get(i).watcher)) {
        loose.set(i, loose.getLast());
        loose.removeLast();
      }
    }
    if (watched.isEmpty()) {
      return;
    }
    for (Cells cells : watched.getOrDefault(watcher, List.of())) {
      Touch rows = cells.rows();
      Shelf<T> shelf = shelfOf(cells);
      if (rows.low() == rows.high()) {
        shelf.rows.computeIfPresent(rows.low(), (_, others) -> without(others, watcher));
      } else {
        shelf.ranges.computeIfPresent(rows, (_, others) -> without(others, watcher));
      }
    }
    watched.remove(watcher);
  }

  public boolean isEmpty() {
    return watched.isEmpty() && loose.isEmpty();
  }

  /** Those who watch any of the cells, in an order that only the calls so far decide. */
  public Set<T> find(List<Cells> asked) {
    var found = new LinkedHashSet<T>();
    if (isEmpty()) {
      return found;
    }
    anyMatch(
        asked,
        watcher -> {
          found.add(watcher);
          return false;
        });
    return found;
  }

  public boolean anyMatch(List<Cells> asked, Predicate<T> test) {
    for (int i = 0; i < loose.size(); i++) {
      for (int j = 0; j < asked.size(); j++) {
        if (loose.get(i).matches(asked.get(j)) && test.test(loose.get(i).watcher)) {
          return true;
        }
      }
    }
    if (watched.isEmpty()) {
      return false;
    }
    for (Cells cells : asked) {
      String table = cells.rows().table();
      boolean everyTable = table.equals(Touch.EVERY_TABLE);
      for (String name : everyTable ? shelves.keySet() : List.of(table, Touch.EVERY_TABLE)) {
        if (anyMatch(name, cells, test)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean anyMatch(String table, Cells asked, Predicate<T> test) {
    Long2ObjectMap<Shelf<T>> byColumns = shelves.get(table);
    if (byColumns != null) {
      for (Long2ObjectMap.Entry<Shelf<T>> shelf : byColumns.long2ObjectEntrySet()) {
        if ((shelf.getLongKey() & asked.columns()) != 0
            && shelf.getValue().anyMatch(asked.rows(), test)) {
          return true;
        }
      }
    }
    return false;
  }

  private Shelf<T> shelfOf(Cells cells) {
    return shelves
        .computeIfAbsent(cells.rows().table(), _ -> new Long2ObjectOpenHashMap<>(2))
        .computeIfAbsent(cells.columns(), _ -> new Shelf<>());
  }

  /** Null, which removes a map's entry, if none is left. */
  private static <T> @Nullable Set<T> without(Set<T> watchers, T one) {
    watchers.remove(one);
    return watchers.isEmpty() ? null : watchers;
  }
}
