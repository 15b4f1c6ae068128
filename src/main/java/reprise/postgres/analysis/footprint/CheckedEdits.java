package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.nondeterminism.Nondeterminism;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.changes.logical.Edit;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.Versions;

/**
 * Turns a statement's row changes into edits that say how to compare a replay's writes with them.
 *
 * @param written the columns that the statement may write
 */
record CheckedEdits(RowObjects objects, RowKeys keys, Effects effects, Map<Table, Long> written) {
  /**
   * A table whose rows cannot be paired with production's is opened whole. The result is empty if
   * nothing in such a table is nondeterministic, since its rows must then not be replaced.
   *
   * @param open as {@link Nondeterminism} gives them
   */
  Optional<Map<Table, Long>> widen(List<ChangeOutline.Kind> changes, Map<Table, Long> open) {
    var wider = new HashMap<>(open);
    for (ChangeOutline.Kind change : changes) {
      Table table = objects.table(change.table());
      long columns = open.getOrDefault(table, 0L);
      if (!canBePaired(change, table, columns)) {
        if (columns == 0) {
          return Optional.empty();
        }
        wider.put(table, Table.ALL);
      }
    }
    return Optional.of(wider);
  }

  /** Without a key, the rows that a statement leaves show its work only if it wrote each once. */
  private boolean canBePaired(ChangeOutline.Kind change, Table table, long open) {
    List<String> key = keys.columns(change.table());
    if (keys.isUnique(change.table()) && (open & table.maskOrAll(key)) == 0) {
      return true;
    }
    return (open & Table.EXISTENCE) == 0
        && switch (change.kind()) {
          case INSERT -> true;
          case UPDATE ->
              !keys.isUnique(change.table()) && Nondeterminism.writesOnce(effects, table);
          case DELETE, TRUNCATE -> false;
        };
  }

  /** {@code open} is as {@link #widen} gives it. */
  List<Edit> of(List<RowChange> changes, Map<Table, Long> open) {
    var edits = new ArrayList<Edit>();
    var assigned = new HashMap<String, List<String>>();
    var latest = new HashMap<Versions.Row, Integer>();
    for (RowChange change : changes) {
      Table table = objects.table(change.table());
      boolean unique = keys.isUnique(change.table());
      boolean updates = change.kind() == RowChange.Kind.UPDATE;
      // An update leaves out the large values that stay, unless its old row is their key.
      var row = new LinkedHashMap<String, @Nullable String>();
      row.putAll(updates && !unique ? change.before() : Map.of());
      Integer earlier =
          unique ? latest.remove(new Versions.Row(change.table(), keys.before(change))) : null;
      if (earlier != null) {
        edits.set(earlier, edits.get(earlier).superseded());
        row.putAll(updates ? edits.get(earlier).row() : Map.of());
      }
      row.putAll(change.after());
      List<String> columns =
          updates
              ? assigned.computeIfAbsent(change.table(), _ -> columnsIn(written, change))
              : List.copyOf(row.keySet());
      row.keySet().removeIf(column -> updates && !isIn(written, table, column));
      Map<String, @Nullable String> left = unique ? keys.after(change) : row;
      latest.put(new Versions.Row(change.table(), left), edits.size());
      List<String> kept = columns.stream().filter(it -> !row.containsKey(it)).toList();
      var opened = new ArrayList<>(row.keySet());
      opened.addAll(kept);
      opened.removeIf(column -> !isIn(open, table, column));
      var check =
          new Edit.Check(
              earlier == null,
              left,
              isSteady(table, open) || onlyInserts(table, open),
              opened,
              kept);
      edits.add(Edit.of(change, keys, row, check));
    }
    return edits;
  }

  /** Whether a replay must write the same rows. An open value may pick another partition. */
  static boolean isSteady(Table table, Map<Table, Long> open) {
    return (open.getOrDefault(table, 0L) & (table.hasKind("p") ? Table.ALL : Table.EXISTENCE)) == 0;
  }

  /** Then the replay looks up whether an open column is in the partition key. */
  private boolean onlyInserts(Table table, Map<Table, Long> open) {
    return (open.getOrDefault(table, 0L) & Table.EXISTENCE) == 0
        && effects.accesses.stream()
            .filter(it -> it.table() == table && it.changes() != 0)
            .allMatch(it -> it.mode() == Effects.Mode.INSERT);
  }

  /** Those that its table had throughout the capture. */
  private List<String> columnsIn(Map<Table, Long> masks, RowChange change) {
    Table table = objects.table(change.table());
    return table.parts.stream()
        .filter(part -> part.qualified().equals(change.table()) && table.hasKnownColumns())
        .flatMap(part -> part.columns().stream())
        .filter(column -> !column.derived() && isIn(masks, table, column.name()))
        .map(Catalog.Column::name)
        .distinct()
        .toList();
  }

  /** A column that the catalogs lack may be any. */
  private static boolean isIn(Map<Table, Long> masks, Table table, String column) {
    long mask = masks.getOrDefault(table, 0L);
    return mask != 0 && (mask & table.maskOrAll(column)) != 0;
  }
}
