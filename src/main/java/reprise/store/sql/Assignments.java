package reprise.store.sql;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.SqlError;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.EvaluationFrame;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.syntax.StoreCommand.SetColumn;
import reprise.store.sql.table.StoreTable;

/** The SET clause of an UPDATE or of ON CONFLICT DO UPDATE. */
final class Assignments {
  private final List<Integer> columns = new ArrayList<>();
  private final List<TypedExpr> values = new ArrayList<>();
  final boolean changeKey;

  Assignments(Binder binder, StoreTable table, List<SetColumn> items, NameScope scope) {
    for (SetColumn item : items) {
      int column = table.require(item.column());
      values.add(binder.stored(item.value(), table.columns().get(column), scope));
      if (columns.contains(column)) {
        throw new SqlError(
            SqlError.SYNTAX, "multiple assignments to same column \"" + item.column() + "\"");
      }
      columns.add(column);
    }
    changeKey = columns.stream().anyMatch(table.key()::contains);
  }

  @Nullable Object[] apply(@Nullable Object[] old, EvaluationFrame frame) {
    frame.row = old;
    @Nullable Object[] row = old.clone();
    for (int i = 0; i < columns.size(); i++) {
      row[columns.get(i)] = values.get(i).value(frame);
    }
    return row;
  }
}
