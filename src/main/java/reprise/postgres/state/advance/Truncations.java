package reprise.postgres.state.advance;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.RecoveryPoint;

/**
 * Matches a clone's new files with a history's truncations. Its counts of commits must not fall.
 */
final class Truncations {
  private final History history;
  private final Set<String> withNewFile = new TreeSet<>();

  /** Of the tables that the commits so far have truncated. */
  private final Map<String, Long> rows = new HashMap<>();

  private int read;

  Truncations(Database clone, History history, RecoveryPoint point) {
    this.history = history;
    RecoveryPoint.filesOf(clone)
        .forEach(
            (table, file) -> {
              if (!file.equals(point.files().get(history.spelt(table)))) {
                withNewFile.add(history.spelt(table));
              }
            });
  }

  /** A table whose new file none of the first {@code count} commits made. */
  Optional<String> unexplainedBy(int count) {
    return withNewFile.stream().filter(it -> !rowsAfter(count).containsKey(it)).findFirst();
  }

  /** Whether a table that is empty in the clone shows a truncation after those commits. */
  boolean showsAfter(int count, String table) {
    return withNewFile.contains(table) && rowsAfter(count).getOrDefault(table, 1L) > 0;
  }

  private Map<String, Long> rowsAfter(int count) {
    for (; read < count; read++) {
      for (RowChange change : history.changes(history.xid(read))) {
        switch (change.kind()) {
          case TRUNCATE -> change.truncated().forEach(table -> rows.put(table, 0L));
          case INSERT -> rows.computeIfPresent(change.table(), (_, before) -> before + 1);
          case DELETE -> rows.computeIfPresent(change.table(), (_, before) -> before - 1);
          case UPDATE -> {}
        }
      }
    }
    return rows;
  }
}
