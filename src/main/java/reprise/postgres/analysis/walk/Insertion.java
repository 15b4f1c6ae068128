package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.ColumnFills;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;

/** Which values an INSERT or a COPY gives each column, and which it leaves to their defaults. */
public final class Insertion {
  public final Command.Insert insert;
  public final Table table;

  /** The columns that it names, or all of them in their order. None if that is not known. */
  public final List<String> columns;

  /** Its rows of expressions. None if they come from a query or from COPY. */
  public final List<List<Expr>> rows;

  public Insertion(Command.Insert insert, Table table) {
    this.insert = insert;
    this.table = table;
    columns =
        insert.columns().isEmpty() ? table.columnsOf(insert.target().name()) : insert.columns();
    rows =
        insert.rows() instanceof Command.Query query
                && query.body() instanceof Command.Values values
                && query.isBare()
            ? values.rows()
            : List.of();
  }

  public boolean isFromQuery() {
    return insert.rows() != null && rows.isEmpty();
  }

  /** Whether a conflict or a condition may leave out a row that has got its defaults. */
  boolean mayDropRows() {
    return insert.onConflict() == Command.OnConflict.SKIP
        || insert.filtersUpdates()
        || (insert.rows() == null && !insert.conditions().isEmpty());
  }

  /**
   * Whether it may give an identity a value that the server ignores or refuses. A client's own
   * refusal is recorded, and one that code catches is not.
   */
  boolean defies(Catalog.Column column, boolean isCode) {
    boolean heedless =
        insert.overridesUser()
            ? ColumnFills.isIdentity(column)
            : column.always() && isCode && insert.rows() != null && !insert.overridesSystem();
    return heedless && mayGive(column.name());
  }

  /** Whether it may give the column a value other than DEFAULT. */
  private boolean mayGive(String column) {
    return (rows.isEmpty() || columns.isEmpty())
        ? insert.columns().isEmpty() || insert.columns().contains(column)
        : columns.contains(column) && givesSometimes(column);
  }

  /** Whether some of its rows may leave a column to its default. */
  public boolean mayOmit(String column) {
    int index = columns.indexOf(column);
    if (insert.rows() == null && insert.columns().isEmpty()) {
      return insert.marksDefaults();
    }
    if (index < 0 || insert.overridesUser() || insert.marksDefaults()) {
      return true;
    }
    return rows.isEmpty()
        ? insert.columns().isEmpty()
        : rows.stream().anyMatch(row -> mayOmit(row, index));
  }

  /** Whether some of the rows that it lists give a column a value. */
  boolean givesSometimes(String column) {
    int index = columns.indexOf(column);
    return (insert.marksDefaults() && index >= 0)
        || rows.stream().anyMatch(row -> !isPlaced(row, index) || gives(row, index));
  }

  /** The values that it gives some of its columns, as keys of the given types. */
  RowReach keys(List<String> names, List<Catalog.Column> types, KeyFinder keys) {
    if (names.isEmpty() || rows.isEmpty() || columns.isEmpty() || insert.overridesUser()) {
      return RowReach.ANY;
    }
    List<Integer> places = names.stream().map(columns::indexOf).toList();
    List<RowReach.Value> defaults = names.stream().map(this::fill).toList();
    var all = new ArrayList<List<RowReach.Value>>();
    for (List<Expr> row : rows) {
      var values = new ArrayList<RowReach.Value>();
      for (int i = 0; i < names.size(); i++) {
        int place = places.get(i);
        values.add(
            !isPlaced(row, place)
                ? RowReach.Value.UNKNOWN
                : gives(row, place) ? keys.value(row.get(place), types.get(i)) : defaults.get(i));
      }
      all.add(values);
    }
    return new RowReach.Keys(all);
  }

  /** How many of a row's items come before its first star, and so are one to a column. */
  public static int placed(List<Expr> row) {
    return (int) row.stream().takeWhile(it -> !Expr.spreads(it)).count();
  }

  private static boolean isPlaced(List<Expr> row, int index) {
    int placed = placed(row);
    return placed == row.size() || index < placed;
  }

  /** A row has a value for each column that is named, and may otherwise end early. */
  private boolean mayOmit(List<Expr> row, int index) {
    if (isPlaced(row, index)) {
      return !gives(row, index);
    }
    return index > placed(row)
        && (insert.columns().isEmpty()
            || row.subList(placed(row), row.size()).contains(Expr.DEFAULT));
  }

  private static boolean gives(List<Expr> row, int index) {
    return index >= 0 && index < row.size() && !Expr.DEFAULT.equals(row.get(index));
  }

  private RowReach.Value fill(String column) {
    return table.all(Catalog.Relation::columns).stream()
        .filter(candidate -> candidate.name().equals(column))
        .map(candidate -> ColumnFills.sequenceOf(candidate.fill()))
        .filter(sequence -> !sequence.isEmpty() && table.hasStandIn(column))
        .<RowReach.Value>map(RowReach.Drawn::new)
        .findFirst()
        .orElse(RowReach.Value.UNKNOWN);
  }
}
