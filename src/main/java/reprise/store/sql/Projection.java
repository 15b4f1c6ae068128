package reprise.store.sql;

import static java.util.Locale.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Statement;
import reprise.pgtypes.SqlError;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.syntax.StoreCommand.Output;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.table.Column;

/** A select list or a RETURNING list. It turns rows into the bodies of DataRow messages. */
final class Projection {
  private static final int MAX_COLUMNS = 1664;
  private static final int MAX_ROW_BYTES = 64 << 20;

  /** The items, with each star spelt out. */
  final List<SyntaxNode> nodes = new ArrayList<>();

  final List<String> names = new ArrayList<>();
  final List<TypedExpr> values = new ArrayList<>();
  private final List<ResultColumn> columns = new ArrayList<>();

  /** Call {@link #settle} before use. */
  Projection(Binder binder, List<Output> outputs, NameScope scope) {
    for (Output output : outputs) {
      if (output.value() instanceof SyntaxNode.Star(String qualifier)) {
        for (Column column : Binder.qualified(qualifier, scope).columns()) {
          add(binder, new SyntaxNode.ColumnName(null, column.name()), column.name(), scope);
        }
      } else {
        String name = output.alias() != null ? output.alias() : nameOf(output.value());
        add(binder, output.value(), name, scope);
      }
    }
  }

  static Projection returning(Binder binder, List<Output> outputs, NameScope scope) {
    return new Projection(binder, outputs, scope).settle(binder);
  }

  /** Items whose type is still unknown become text. */
  Projection settle(Binder binder) {
    values.replaceAll(binder::settle);
    for (int i = 0; i < values.size(); i++) {
      TypedExpr value = values.get(i);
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
      TypedExpr item = values.get(i);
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

  private void add(Binder binder, SyntaxNode node, String name, NameScope scope) {
    if (nodes.size() == MAX_COLUMNS) {
      throw new SqlError("54011", "target lists can have at most " + MAX_COLUMNS + " entries");
    }
    nodes.add(node);
    names.add(name);
    values.add(binder.bind(node, scope));
  }

  private static String nameOf(SyntaxNode node) {
    SyntaxNode inner = node;
    while (inner instanceof SyntaxNode.Cast cast) {
      inner = cast.operand();
    }
    return switch (inner) {
      case SyntaxNode.ColumnName column -> column.name();
      case SyntaxNode.Call call -> call.name();
      default ->
          node instanceof SyntaxNode.Cast cast
              ? cast.type().type().name().toLowerCase(ROOT)
              : "?column?";
    };
  }
}
