package reprise.store.sql;

import static java.util.Locale.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Statement;
import reprise.pgtypes.SqlError;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.Expr;
import reprise.store.sql.expr.Scope;
import reprise.store.sql.syntax.Command.Output;
import reprise.store.sql.syntax.Node;
import reprise.store.sql.table.Column;

/** A select list or a RETURNING list. It turns rows into the bodies of DataRow messages. */
final class Projection {
  private static final int MAX_COLUMNS = 1664;
  private static final int MAX_ROW_BYTES = 64 << 20;

  /** The items, with each star spelt out. */
  final List<Node> nodes = new ArrayList<>();

  final List<String> names = new ArrayList<>();
  final List<Expr> values = new ArrayList<>();
  private final List<ResultColumn> columns = new ArrayList<>();

  /** Call {@link #settle} before use. */
  Projection(Binder binder, List<Output> outputs, Scope scope) {
    for (Output output : outputs) {
      if (output.value() instanceof Node.Star(String qualifier)) {
        for (Column column : Binder.qualified(qualifier, scope).columns()) {
          add(binder, new Node.ColumnName(null, column.name()), column.name(), scope);
        }
      } else {
        String name = output.alias() != null ? output.alias() : nameOf(output.value());
        add(binder, output.value(), name, scope);
      }
    }
  }

  static Projection returning(Binder binder, List<Output> outputs, Scope scope) {
    return new Projection(binder, outputs, scope).settle(binder);
  }

  /** Items whose type is still unknown become text. */
  Projection settle(Binder binder) {
    values.replaceAll(binder::settle);
    for (int i = 0; i < values.size(); i++) {
      Expr value = values.get(i);
      columns.add(
          new ResultColumn(
              names.get(i), value.type().oid, value.type().size, value.declared().modifier()));
    }
    return this;
  }

  List<ResultColumn> columns() {
    return columns;
  }

  /** Counts the row, and sends it if there are columns. */
  void emit(Execution execution, @Nullable Object[] row) {
    execution.rowCount++;
    if (values.isEmpty()) {
      return;
    }
    execution.frame.row = row;
    ByteWriter out = execution.buffer;
    out.truncate(0);
    out.int16(values.size());
    for (int i = 0; i < values.size(); i++) {
      Expr item = values.get(i);
      Object value = item.value(execution.frame);
      int lengthAt = out.size();
      out.int32(-1);
      if (value == null) {
        continue;
      }
      if (Statement.isBinary(execution.resultFormats, i)) {
        item.type().writeBinary(value, out);
      } else {
        out.raw(item.type().toText(value, execution.frame.zone));
      }
      out.setInt32(lengthAt, out.size() - lengthAt - 4);
      checkSize(out);
    }
    execution.sink.row(out.array(), 0, out.size());
  }

  static void checkSize(ByteWriter row) {
    if (row.size() > MAX_ROW_BYTES) {
      throw new SqlError(SqlError.LIMIT_EXCEEDED, "a row of the result is larger than 64 MiB");
    }
  }

  private void add(Binder binder, Node node, String name, Scope scope) {
    if (nodes.size() == MAX_COLUMNS) {
      throw new SqlError("54011", "target lists can have at most " + MAX_COLUMNS + " entries");
    }
    nodes.add(node);
    names.add(name);
    values.add(binder.bind(node, scope));
  }

  private static String nameOf(Node node) {
    Node inner = node;
    while (inner instanceof Node.Cast cast) {
      inner = cast.operand();
    }
    return switch (inner) {
      case Node.ColumnName column -> column.name();
      case Node.Call call -> call.name();
      default ->
          node instanceof Node.Cast cast ? cast.type().type().name().toLowerCase(ROOT) : "?column?";
    };
  }
}
