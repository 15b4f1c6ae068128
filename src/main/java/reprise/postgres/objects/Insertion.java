package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.List;
import reprise.postgres.syntax.Command;
import reprise.postgres.syntax.Expr;

/** Which values an INSERT or a COPY gives each column, and which it leaves to their defaults. */
final class Insertion {
  final Command.Insert insert;
  final Table table;

  /** The columns that it names, or all of them in their order. None if that is not known. */
  final List<String> columns;

  /** Its rows of expressions. None if they come from a query or from COPY. */
  final List<List<Expr>> rows;

  Insertion(Command.Insert insert, Table table) {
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

  boolean isFromQuery() {
    return insert.rows() != null && rows.isEmpty();
  }

  /** Whether some of its rows may leave a column to its default. */
  boolean mayOmit(String column) {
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
  Rows keys(List<String> names, List<Catalog.Column> types, Keys keys) {
    if (names.isEmpty() || rows.isEmpty() || columns.isEmpty() || insert.overridesUser()) {
      return Rows.ANY;
    }
    List<Integer> places = names.stream().map(columns::indexOf).toList();
    List<Rows.Value> defaults = names.stream().map(this::fill).toList();
    var all = new ArrayList<List<Rows.Value>>();
    for (List<Expr> row : rows) {
      var values = new ArrayList<Rows.Value>();
      for (int i = 0; i < names.size(); i++) {
        int place = places.get(i);
        values.add(
            !isPlaced(row, place)
                ? Rows.Value.UNKNOWN
                : gives(row, place)
                    ? keys.converted(row.get(place), types.get(i))
                    : defaults.get(i));
      }
      all.add(values);
    }
    return new Rows.Keys(all);
  }

  /** How many of a row's items come before its first star, and so are one to a column. */
  static int placed(List<Expr> row) {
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

  private Rows.Value fill(String column) {
    return table.all(Catalog.Relation::columns).stream()
        .filter(candidate -> candidate.name().equals(column))
        .map(candidate -> Writes.sequenceOf(candidate.fill()))
        .filter(sequence -> !sequence.isEmpty() && table.hasStandIn(column))
        .<Rows.Value>map(Rows.Drawn::new)
        .findFirst()
        .orElse(Rows.Value.UNKNOWN);
  }
}
