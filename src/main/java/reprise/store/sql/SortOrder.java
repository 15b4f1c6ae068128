package reprise.store.sql;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Hashes;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.EvaluationFrame;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.expr.Values;
import reprise.store.sql.syntax.Literal;
import reprise.store.sql.syntax.StoreCommand;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.table.Keys;
import reprise.store.sql.table.Memory;

/** An ORDER BY clause. Rows that tie stay in key order. */
final class SortOrder {
  private static final long MAX_SORT_BYTES = 384L << 20;

  private final List<TypedExpr> keys = new ArrayList<>();
  private final List<Comparator<@Nullable Object>> orders = new ArrayList<>();

  /** Whether the rows alone do not tell which of them has which sort key. */
  private boolean hidden;

  /** The column of each item, or -1 if it is descending or no plain column. */
  final List<Integer> ascendingColumns = new ArrayList<>();

  SortOrder(Binder binder, List<StoreCommand.Ordering> items, Projection outputs, NameScope scope) {
    for (StoreCommand.Ordering item : items) {
      SyntaxNode sorted = resolve(item.value(), outputs, binder.isInline());
      TypedExpr key = binder.typed(sorted, scope);
      hidden |= !outputs.nodes.contains(sorted);
      Comparator<Object> ascending = Values.order(key.type());
      Comparator<Object> order = item.descending() ? ascending.reversed() : ascending;
      keys.add(key);
      orders.add(item.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
      ascendingColumns.add(item.descending() ? -1 : key.column());
    }
  }

  /** Tells the sink what the frame's row, which is still in the buffer, is ordered by. */
  void emit(Execution execution) {
    if (keys.isEmpty()) {
      return;
    }
    ByteWriter out = execution.buffer;
    long row = hidden ? Hashes.of(out.array(), 0, out.size()) : 0;
    out.truncate(0);
    for (TypedExpr key : keys) {
      Object value = key.value(execution.frame);
      out.bool(value != null);
      if (value != null) {
        Keys.append(key.type(), value, out);
      }
    }
    long sortKey = Hashes.of(out.array(), 0, out.size());
    execution.sink.sortKey(sortKey);
    if (hidden) {
      execution.sink.witness(Hashes.of(row, sortKey));
    }
  }

  /** A position or a name refers to the select list first. */
  private static SyntaxNode resolve(SyntaxNode item, Projection outputs, boolean inline) {
    if (item instanceof SyntaxNode.Constant(Literal(PgType type, Object value))) {
      if (type != PgType.INT4 || !(value instanceof Long position)) {
        throw new SqlError(SqlError.SYNTAX, "non-integer constant in ORDER BY");
      }
      if (position < 1 || position > outputs.nodes.size()) {
        throw new SqlError(
            SqlError.INVALID_COLUMN_REFERENCE,
            "ORDER BY position " + position + " is not in select list");
      }
      return outputs.nodes.get(position.intValue() - 1);
    }
    if (!(item instanceof SyntaxNode.ColumnName(String table, String name)) || table != null) {
      return item;
    }
    int first = outputs.names.indexOf(name);
    for (int i = first + 1; first >= 0 && i < outputs.names.size(); i++) {
      TypedExpr value = outputs.values.get(i);
      TypedExpr other = outputs.values.get(first);
      if (outputs.names.get(i).equals(name)
          && !outputs.nodes.get(i).equals(outputs.nodes.get(first))
          && (value.column() < 0
              || value.column() != other.column()
              || !value.declared().equals(other.declared()))) {
        // Two expressions can differ in no more than which parameters stand for equal literals.
        throw inline && value.column() < 0 && other.column() < 0
            ? SqlError.unsupported("ORDER BY \"" + name + "\", which names several expressions,")
            : new SqlError(SqlError.AMBIGUOUS_COLUMN, "ORDER BY \"" + name + "\" is ambiguous");
      }
    }
    return first < 0 ? item : outputs.nodes.get(first);
  }

  /** Sorts in memory, and keeps little more than the first {@code wanted} rows. */
  final class Sorter {
    private record Entry(Scan.Match match, @Nullable Object[] keys, long bytes) {}

    private final List<Entry> entries = new ArrayList<>();
    private final long wanted;
    private final Memory.Share memory;
    private long bytes;

    Sorter(long wanted, Memory.Share memory) {
      this.wanted = wanted;
      this.memory = memory;
    }

    void add(Scan.Match match, EvaluationFrame frame) {
      frame.row = match.values();
      @Nullable Object[] values = new Object[keys.size()];
      for (int i = 0; i < values.length; i++) {
        values[i] = keys.get(i).value(frame);
      }
      entries.add(
          new Entry(
              match, values, 96 + match.key().length + weight(values) + weight(match.values())));
      bytes += entries.getLast().bytes;
      memory.take(entries.getLast().bytes);
      if (entries.size() / 2 > wanted) {
        sortAndTrim();
      }
      if (bytes > MAX_SORT_BYTES) {
        throw new SqlError(SqlError.LIMIT_EXCEEDED, "ORDER BY can sort at most 384 MiB of rows");
      }
    }

    List<Scan.Match> sorted() {
      sortAndTrim();
      return entries.stream().map(Entry::match).toList();
    }

    void close() {
      memory.giveBack(bytes);
    }

    private void sortAndTrim() {
      entries.sort(this::compare);
      while (entries.size() > wanted) {
        memory.giveBack(entries.getLast().bytes);
        bytes -= entries.removeLast().bytes;
      }
    }

    private int compare(Entry a, Entry b) {
      int order = 0;
      for (int i = 0; order == 0 && i < a.keys.length; i++) {
        order = orders.get(i).compare(a.keys[i], b.keys[i]);
      }
      return order;
    }

    static long weight(@Nullable Object[] values) {
      long weight = 24L * values.length;
      for (Object value : values) {
        weight += value instanceof byte[] string ? string.length : 0;
      }
      return weight;
    }
  }
}
