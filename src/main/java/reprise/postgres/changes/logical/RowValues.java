package reprise.postgres.changes.logical;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A row's values by their columns' names, in the table's order. It cannot change, and takes a
 * fraction of a hash map's memory. A search is linear, and compares the names' hashes first.
 */
final class RowValues extends AbstractMap<String, @Nullable String> {
  static final RowValues NONE = new RowValues(new String[0], new String[0]);

  /** Rows of one table may share this array. */
  final String[] names;

  private final @Nullable String[] values;

  RowValues(String[] names, @Nullable String[] values) {
    this.names = names;
    this.values = values;
  }

  @Override
  public int size() {
    return names.length;
  }

  @Override
  public boolean containsKey(Object name) {
    return indexOf(name) >= 0;
  }

  @Override
  public @Nullable String get(Object name) {
    int index = indexOf(name);
    return index < 0 ? null : values[index];
  }

  @Override
  public Set<Entry<String, @Nullable String>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return names.length;
      }

      @Override
      public Iterator<Entry<String, @Nullable String>> iterator() {
        return new Iterator<>() {
          private int next;

          @Override
          public boolean hasNext() {
            return next < names.length;
          }

          @Override
          public Entry<String, @Nullable String> next() {
            return new SimpleImmutableEntry<String, @Nullable String>(names[next], values[next++]);
          }
        };
      }
    };
  }

  private int indexOf(Object name) {
    int hash = name.hashCode();
    for (int i = 0; i < names.length; i++) {
      if (names[i].hashCode() == hash && names[i].equals(name)) {
        return i;
      }
    }
    return -1;
  }
}
