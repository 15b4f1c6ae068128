package reprise.postgres.objects;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import reprise.postgres.syntax.Expr;

/** Finds the rows of a table that a statement names by their primary keys. */
record Keys(Source source, Scope.Context context) {
  private static final int MAX_KEYS = 1000;

  /** The rows that its conditions confine it to. */
  Rows selected() {
    List<Catalog.Column> key = source.rowKey();
    if (key.isEmpty()) {
      return Rows.ANY;
    }
    List<List<Rows.Value>> keys = List.of(List.of());
    for (Catalog.Column column : key) {
      List<Rows.Value> values = compared(column, "=");
      if (values.isEmpty() || keys.size() * values.size() > MAX_KEYS) {
        return range(key.getFirst());
      }
      keys =
          keys.stream()
              .flatMap(
                  head ->
                      values.stream().map(v -> Stream.concat(head.stream(), Stream.of(v)).toList()))
              .toList();
    }
    return new Rows.Keys(keys);
  }

  /** An expression, as a value of a key column. */
  Rows.Value value(Expr expr, Catalog.Column column) {
    Set<String> casts = KeyValues.Family.of(column).map(KeyValues.Family::casts).orElse(Set.of());
    return switch (expr) {
      case Expr.Cast cast when cast.isPlain() && casts.contains(cast.type()) ->
          value(cast.operand(), column);
      case Expr.Parameter(int number) when !context.nested() -> new Rows.Parameter(number - 1);
      case Expr.Constant(String text) -> new Rows.Literal(text);
      case Expr.Name(List<String> parts, _)
          when parts.size() == 2 && parts.getFirst().matches("new|old") ->
          new Rows.Unknown(isVouchedFor(parts.getLast()));
      default -> Rows.Value.UNKNOWN;
    };
  }

  private Rows range(Catalog.Column head) {
    List<Rows.Value> equal = compared(head, "=");
    if (equal.size() == 1) {
      return new Rows.Range(equal.getFirst(), equal.getFirst());
    }
    if (KeyValues.Family.of(head).orElseThrow() != KeyValues.Family.INTEGER) {
      return Rows.ANY;
    }
    return new Rows.Range(bound(head, ">=?", Long.MIN_VALUE), bound(head, "<=?", Long.MAX_VALUE));
  }

  private Rows.Value bound(Catalog.Column column, String operators, long none) {
    return compared(column, operators).stream()
        .findFirst()
        .orElse(new Rows.Literal(Long.toString(none)));
  }

  /** The values of the first such condition on the column that are the same for all its rows. */
  private List<Rows.Value> compared(Catalog.Column column, String operators) {
    return source.constraints.stream()
        .filter(it -> it.column().equals(column.name()) && it.operator().matches(operators))
        .filter(it -> (Term.sourcesOf(it.values()) & source.bit) == 0)
        .findFirst()
        .stream()
        .flatMap(it -> it.values().stream())
        .map(it -> value(it.expr(), column))
        .toList();
  }

  /** Whether a column of a trigger's row is under a foreign key to this table. */
  private boolean isVouchedFor(String column) {
    Table own = context.triggeredBy();
    return own != null
        && source.table != null
        && own.all(Catalog.Relation::foreignKeys).stream()
            .anyMatch(it -> it.parent().equals(source.table.name) && it.columns().contains(column));
  }

  /** A locked row is read in its latest version, so only the choice of rows is open to change. */
  long exposed(Rows rows, boolean own) {
    boolean there =
        !own
            && rows instanceof Rows.Keys(var keys)
            && keys.getFirst().getFirst() instanceof Rows.Unknown(boolean exists)
            && exists;
    return there && source.table != null
        ? source.tested & ~source.table.keyMask()
        : source.tested | Table.EXISTENCE;
  }
}
