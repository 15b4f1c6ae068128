package reprise.postgres.order.model;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  /** A watcher, and the first of its links. */
  private static final class Entry<T> {
    final T watcher;
    @Nullable Link<T> links;

    /** The latest search that came to it. */
    long search;

    Entry(T watcher) {
      this.watcher = watcher;
    }
  }

  /** An entry's place in one bucket's list. */
  private static final class Link<T> {
    final Entry<T> entry;
    final Bucket<T> bucket;
    final @Nullable Link<T> ofSameEntry;
    @Nullable Link<T> previous;
    @Nullable Link<T> next;

    Link(Entry<T> entry, Bucket<T> bucket) {
      this.entry = entry;
      this.bucket = bucket;
      ofSameEntry = entry.links;
    }
  }

  /** The watchers of the same cells, the earliest first. */
  private static final class Bucket<T> {
    final Shelf<T> shelf;
    final long low;
    final long high;
    @Nullable Link<T> first;
    @Nullable Link<T> last;
    long search;

    Bucket(Shelf<T> shelf, long low, long high) {
      this.shelf = shelf;
      this.low = low;
      this.high = high;
    }

    void add(Entry<T> entry) {
      if (last != null && last.entry == entry) {
        return;
      }
      var link = new Link<>(entry, this);
      entry.links = link;
      link.previous = last;
      if (last == null) {
        first = link;
      } else {
        last.next = link;
      }
      last = link;
    }

    void remove(Link<T> link) {
      if (link.previous == null) {
        first = link.next;
      } else {
        link.previous.next = link.next;
      }
      if (link.next == null) {
        last = link.previous;
      } else {
        link.next.previous = link.previous;
      }
      if (first == null) {
        shelf.remove(this);
      }
    }
  }

  /** The buckets of the same columns of one table. */
  private static final class Shelf<T> {
    final long columns;
    final Long2ObjectSortedMap<Bucket<T>> rows = new Long2ObjectRBTreeMap<>();
    final List<Bucket<T>> ranges = new ArrayList<>(0);

    Shelf(long columns) {
      this.columns = columns;
    }

    Bucket<T> bucketOf(long low, long high) {
      Bucket<T> bucket = low == high ? rows.get(low) : range(low, high);
      if (bucket == null) {
        bucket = new Bucket<>(this, low, high);
        if (low == high) {
          rows.put(low, bucket);
        } else {
          ranges.add(bucket);
        }
      }
      return bucket;
    }

    private @Nullable Bucket<T> range(long low, long high) {
      for (int i = 0; i < ranges.size(); i++) {
        if (ranges.get(i).low == low && ranges.get(i).high == high) {
          return ranges.get(i);
        }
      }
      return null;
    }

    void remove(Bucket<T> bucket) {
      if (bucket.low == bucket.high) {
        rows.remove(bucket.low);
      } else {
        ranges.remove(bucket);
      }
    }
  }

  private final Map<String, List<Shelf<T>>> byTable = new HashMap<>();
  private final Map<T, Entry<T>> entries = new HashMap<>();

  /** Marks what a search has visited, so that many cells of one table cost no more visits. */
  private long search;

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
    if (all.isEmpty()) {
      return;
    }
    var entry = new Entry<>(watcher);
    entries.put(watcher, entry);
    for (int i = 0; i < all.size(); i++) {
      Touch rows = all.get(i).rows();
      shelfOf(rows.table(), all.get(i).columns()).bucketOf(rows.low(), rows.high()).add(entry);
    }
  }

  public void remove(T watcher) {
    Entry<T> entry = entries.isEmpty() ? null : entries.remove(watcher);
    for (Link<T> link = entry == null ? null : entry.links; link != null; link = link.ofSameEntry) {
      link.bucket.remove(link);
    }
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Those who watch any of the cells, in an order that only the calls so far decide. */
  public Set<T> find(List<Cells> asked) {
    var found = new LinkedHashSet<T>();
    anyMatch(asked, watcher -> !found.add(watcher));
    return found;
  }

  /** Tests each such watcher at most once. The test must not change the list. */
  public boolean anyMatch(List<Cells> asked, Predicate<T> test) {
    if (isEmpty()) {
      return false;
    }
    search++;
    List<Shelf<T>> ofEveryTable = byTable.get(Touch.EVERY_TABLE);
    for (int i = 0; i < asked.size(); i++) {
      Cells cells = asked.get(i);
      String table = cells.rows().table();
      if (table.equals(Touch.EVERY_TABLE)
          ? byTable.values().stream().anyMatch(it -> anyMatch(it, cells, test))
          : anyMatch(byTable.get(table), cells, test) || anyMatch(ofEveryTable, cells, test)) {
        return true;
      }
    }
    return false;
  }

  private boolean anyMatch(@Nullable List<Shelf<T>> shelves, Cells asked, Predicate<T> test) {
    for (int i = 0; shelves != null && i < shelves.size(); i++) {
      Shelf<T> shelf = shelves.get(i);
      if ((shelf.columns & asked.columns()) != 0
          && anyMatch(shelf, asked.rows().low(), asked.rows().high(), test)) {
        return true;
      }
    }
    return false;
  }

  private boolean anyMatch(Shelf<T> shelf, long low, long high, Predicate<T> test) {
    if (low == high) {
      Bucket<T> row = shelf.rows.get(low);
      if (row != null && anyMatch(row, test)) {
        return true;
      }
    } else if (!shelf.rows.isEmpty()) {
      for (Bucket<T> row : shelf.rows.tailMap(low).values()) {
        if (row.low > high) {
          break;
        } else if (anyMatch(row, test)) {
          return true;
        }
      }
    }
    for (int i = 0; i < shelf.ranges.size(); i++) {
      Bucket<T> range = shelf.ranges.get(i);
      if (range.low <= high && low <= range.high && anyMatch(range, test)) {
        return true;
      }
    }
    return false;
  }

  private boolean anyMatch(Bucket<T> bucket, Predicate<T> test) {
    if (bucket.search == search) {
      return false;
    }
    bucket.search = search;
    for (Link<T> link = bucket.first; link != null; link = link.next) {
      if (link.entry.search != search) {
        link.entry.search = search;
        if (test.test(link.entry.watcher)) {
          return true;
        }
      }
    }
    return false;
  }

  private Shelf<T> shelfOf(String table, long columns) {
    List<Shelf<T>> shelves = byTable.computeIfAbsent(table, _ -> new ArrayList<>(2));
    for (int i = 0; i < shelves.size(); i++) {
      if (shelves.get(i).columns == columns) {
        return shelves.get(i);
      }
    }
    shelves.add(new Shelf<>(columns));
    return shelves.getLast();
  }
}
