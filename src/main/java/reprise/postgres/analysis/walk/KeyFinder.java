package reprise.postgres.analysis.walk;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.sql.parse.Expr;

/** Finds the rows of a table that a statement names by their primary keys. */
record KeyFinder(Source source, Scope scope, Analysis analysis) {
  private static final int MAX_KEYS = 1000;

  /** The rows that its conditions confine it to. */
  RowReach selected() {
    List<Catalog.Column> key = source.rowKey();
    if (key.isEmpty() || analysis.schema.hasOwnComparisons()) {
      return RowReach.ANY;
    }
    List<List<RowReach.Value>> keys = List.of(List.of());
    for (Catalog.Column column : key) {
      List<RowReach.Value> values = compared(column, "=");
      if (values.isEmpty() || keys.size() * values.size() > MAX_KEYS) {
        return range(keys, column);
      }
      keys =
          keys.stream()
              .flatMap(
                  head ->
                      values.stream().map(v -> Stream.concat(head.stream(), Stream.of(v)).toList()))
              .toList();
    }
    return new RowReach.Keys(keys);
  }

  /** For any columns, key or not, the values that its conditions confine them to. */
  Map<Catalog.Column, RowReach> equalities() {
    var all = new HashMap<Catalog.Column, RowReach>();
    for (Catalog.Column column : source.columns()) {
      List<RowReach.Value> values = KeyValues.canPlace(column) ? compared(column, "=") : List.of();
      if (!values.isEmpty() && values.size() <= MAX_KEYS) {
        all.put(column, new RowReach.Keys(values.stream().map(List::of).toList()));
      }
    }
    return analysis.schema.hasOwnComparisons() ? Map.of() : all;
  }

  /** An expression that is compared with the column, or stored in it. */
  RowReach.Value value(Expr expr, Catalog.Column column) {
    Set<String> casts = KeyValues.Family.of(column).map(KeyValues.Family::casts).orElse(Set.of());
    return switch (expr) {
      case Expr.Cast cast when cast.isPlain() && casts.contains(cast.type()) ->
          value(cast.operand(), column);
      case Expr.Parameter(int number) when !scope.context.nested() ->
          analysis.effects.parameter(number);
      case Expr.Constant(String text) -> new RowReach.Literal(text);
      case Expr.Name(List<String> parts, _)
          when parts.size() == 2 && parts.getFirst().matches("new|old") ->
          new RowReach.Unknown(isVouchedFor(parts.getLast()));
      default -> RowReach.Value.UNKNOWN;
    };
  }

  private RowReach range(List<List<RowReach.Value>> prefixes, Catalog.Column next) {
    return KeyValues.Family.INTEGER.has(next.type())
        ? new RowReach.Range(
            prefixes, bound(next, ">=?", Long.MIN_VALUE), bound(next, "<=?", Long.MAX_VALUE))
        : new RowReach.Range(prefixes, RowReach.Value.UNKNOWN, RowReach.Value.UNKNOWN);
  }

  private RowReach.Value bound(Catalog.Column column, String operators, long none) {
    return compared(column, operators).stream()
        .findFirst()
        .orElse(new RowReach.Literal(Long.toString(none)));
  }

  /** The values of a condition on the column that are the same for all rows, if there is one. */
  private List<RowReach.Value> compared(Catalog.Column column, String operators) {
    return compared(new Term.Field(source, column.name()), column, operators, new HashSet<>());
  }

  /** A column that a join equates with another has that one's conditions too. */
  private List<RowReach.Value> compared(
      Term.Field field, Catalog.Column key, String operators, Set<Term.Field> seen) {
    if (!seen.add(field)) {
      return List.of();
    }
    List<Source.Constraint> all =
        field.source().constraints.stream()
            .filter(it -> it.column().equals(field.column()))
            .toList();
    for (Source.Constraint it : all) {
      if (it.operator().matches(operators) && (Term.sourcesOf(it.values()) & scope.bits()) == 0) {
        return it.values().stream().map(term -> value(term.expr(), key)).toList();
      }
    }
    return all.stream()
        .filter(it -> it.operator().equals("=") && it.values().size() == 1)
        .flatMap(it -> joined(it.values().getFirst(), key).stream())
        .map(other -> compared(other, key, operators, seen))
        .filter(values -> !values.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** The term, if it is a column of a table of this level that compares as the key does. */
  private Optional<Term.Field> joined(Term term, Catalog.Column key) {
    return Optional.ofNullable(term.field())
        .filter(it -> term.sources() == it.source().bit && scope.sources.contains(it.source()))
        .filter(it -> !it.source().rowKey().isEmpty() && !term.is(ValueType.Trait.LOOSE))
        .filter(_ -> KeyValues.Family.of(key).filter(it -> it.has(term.type().oid())).isPresent());
  }

  /** Whether a column of a trigger's row is under a foreign key to this table. */
  private boolean isVouchedFor(String column) {
    Table own = scope.context.triggeredBy();
    return own != null
        && source.table != null
        && source.table.namesakes == null
        && own.all(Catalog.Relation::foreignKeys).stream()
            .anyMatch(it -> it.parent().equals(source.table.name) && it.columns().contains(column));
  }

  /** A locked row is read in its latest version, so only the choice of rows is open to change. */
  long exposed(RowReach rows, boolean own) {
    boolean there =
        !own
            && rows instanceof RowReach.Keys(var keys)
            && keys.getFirst().getFirst() instanceof RowReach.Unknown(boolean exists)
            && exists;
    return there && source.table != null
        ? source.tested & ~source.table.keyMask()
        : source.tested | Table.EXISTENCE;
  }
}
