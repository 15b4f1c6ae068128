package reprise.postgres.state.advance;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some commits do to one table: the rows that they replace or delete, and the last version of
 * each that they leave.
 */
final class NetChanges {
  private static final int LINES_AT_ONCE = 256;

  /** Whether all the rows from before are gone. */
  boolean empties;

  /** How many of those it replaces or deletes by their keys. */
  long replaced;

  private boolean rekeys;
  private final List<Row> rows = new ArrayList<>();
  private final Map<String, Row> byKey = new HashMap<>();

  private static final class Row {
    /** The key that it has in the database, or null for a new one. */
    @Nullable String origin;

    /** Null once it is deleted. */
    @Nullable String cells;

    /** An equal row, in a table with no unique key. */
    @Nullable Row twin;

    boolean lacksValues() {
      return cells != null && cells.contains(RowEdit.KEPT);
    }
  }

  /** Returns about how many bytes it has grown by. */
  int add(RowEdit edit) {
    if (edit.empties()) {
      rows.clear();
      byKey.clear();
      replaced = 0;
      empties = true;
      return 0;
    }
    Row row = edit.oldKey() == null ? null : take(edit.oldKey());
    int growth =
        row == null ? edit.bytes() : RowEdit.length(edit.cells()) - RowEdit.length(row.cells);
    if (row == null) {
      row = new Row();
      row.origin = edit.oldKey();
      replaced += edit.oldKey() == null ? 0 : 1;
      rows.add(row);
    }
    rekeys |= row.origin != null && edit.cells() != null && !row.origin.equals(edit.newKey());
    row.cells = merge(row.cells, edit.cells());
    if (edit.newKey() != null) {
      row.twin = byKey.put(edit.newKey(), row);
    }
    return growth;
  }

  /**
   * What it does to the rows from before, in parts that can be written at the same time.
   *
   * @param independent whether only their keys can make two of the table's rows conflict
   */
  List<NetChanges> toOldRows(int rowsEach, boolean independent) {
    if (empties) {
      var emptying = new NetChanges();
      emptying.empties = true;
      return List.of(emptying);
    }
    return parts(row -> row.origin != null, independent && !rekeys ? rowsEach : rows.size());
  }

  /** The same for the new rows, which must be written after those. */
  List<NetChanges> newRows(int rowsEach) {
    return parts(row -> row.origin == null, rowsEach);
  }

  private List<NetChanges> parts(Predicate<Row> wanted, int rowsEach) {
    return rows.stream()
        .filter(wanted)
        .gather(Gatherers.windowFixed(rowsEach))
        .map(
            some -> {
              var part = new NetChanges();
              part.rows.addAll(some);
              part.replaced = some.getFirst().origin == null ? 0 : some.size();
              return part;
            })
        .toList();
  }

  int size() {
    return rows.size();
  }

  /** Whether a row needs large values from the one that it replaces. */
  boolean lacksValues() {
    return rows.stream().anyMatch(Row::lacksValues);
  }

  /**
   * As data for COPY. A line says whether it replaces a row and whether it leaves one, and has a
   * mask of the values that it keeps, the old key, and the new row.
   */
  Stream<byte[]> lines(int keyColumns, int columns) {
    String noKey = ("\t" + RowEdit.NULL).repeat(keyColumns);
    String noRow = ("\t" + RowEdit.NULL).repeat(columns);
    return rows.stream()
        .filter(row -> row.origin != null || row.cells != null)
        .map(
            row ->
                (row.origin == null ? "f\t" : "t\t")
                    + (row.cells == null ? "f\t" : "t\t")
                    + mask(row)
                    + Objects.requireNonNullElse(row.origin, noKey)
                    + Objects.requireNonNullElse(row.cells, noRow)
                        .replace(RowEdit.KEPT, RowEdit.NULL)
                    + "\n")
        .gather(Gatherers.windowFixed(LINES_AT_ONCE))
        .map(some -> String.join("", some).getBytes(StandardCharsets.UTF_8));
  }

  private @Nullable Row take(String key) {
    Row row = byKey.remove(key);
    if (row != null && row.twin != null) {
      byKey.put(key, row.twin);
    }
    return row;
  }

  private static @Nullable String merge(@Nullable String old, @Nullable String given) {
    if (old == null || given == null || !given.contains(RowEdit.KEPT)) {
      return given;
    }
    String[] before = old.split("\t", -1);
    String[] cells = given.split("\t", -1);
    Arrays.setAll(cells, i -> cells[i].equals(RowEdit.KEPT) ? before[i] : cells[i]);
    return String.join("\t", cells);
  }

  private static String mask(Row row) {
    return row.lacksValues()
        ? Stream.of(Objects.requireNonNull(row.cells).split("\t", -1))
            .skip(1)
            .map(cell -> cell.equals(RowEdit.KEPT) ? "k" : "-")
            .collect(Collectors.joining())
        : "";
  }
}
