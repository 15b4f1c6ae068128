package reprise.postgres.analysis.walk;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Selection.Choice;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;

/** Finds the values to which a source's conditions confine its columns, also through joins. */
final class ChoiceFinder {
  private static final int MAX_JOINS = 3;

  /** A query's columns, and the level of their sources. */
  private record Shown(Scope scope, List<Term> terms) {}

  private final Analysis analysis;
  private final IdentityHashMap<Command, Shown> results = new IdentityHashMap<>();

  ChoiceFinder(Analysis analysis) {
    this.analysis = analysis;
  }

  void noteResult(Command query, Scope scope, List<Term> terms) {
    // The same code may be read again, for another table's trigger.
    results.put(query, new Shown(scope, results.containsKey(query) ? List.of() : terms));
  }

  /** {@code askers} are the sources whose own values depend on the answer. */
  Map<Column, Choice> columns(KeyFinder keys, Set<Source> askers) {
    var columns = new LinkedHashMap<Column, Choice>();
    if (analysis.schema.hasOwnComparisons() || askers.size() > MAX_JOINS) {
      return columns;
    }
    var path = new HashSet<>(askers);
    path.add(keys.source());
    keys.source().columns().stream()
        .filter(it -> KeyValues.canPlace(it) && !it.derived())
        .forEach(it -> put(columns, it, choice(keys, it, path)));
    var given = new LinkedHashMap<>(columns);
    given.values().removeIf(Selection.LookedUp.class::isInstance);
    List<String> names = given.keySet().stream().map(Column::name).toList();
    return keys.source().isFixedBy(names, List.of()) ? given : columns;
  }

  /** Prefers a condition that needs no look-up. */
  private @Nullable Choice choice(KeyFinder keys, Column column, Set<Source> path) {
    Choice best = null;
    for (Source.Constraint it : keys.source().constraints) {
      Choice next = it.column().equals(column.name()) ? choice(keys, column, it, path) : null;
      if (next != null && !(next instanceof Selection.LookedUp)) {
        return next;
      }
      best = best == null ? next : best;
    }
    return best;
  }

  private @Nullable Choice choice(
      KeyFinder keys, Column column, Source.Constraint condition, Set<Source> path) {
    Term first = condition.values().getFirst();
    boolean among = condition.operator().equals(Source.Constraint.AMONG);
    if (first.expr() instanceof Expr.Subquery(var kind, Command query)
        && condition.values().size() == 1) {
      boolean givesValues =
          among
              ? kind == Expr.Subquery.Kind.SET
              : kind == Expr.Subquery.Kind.ONE_VALUE && condition.operator().equals("=");
      return givesValues ? shownBy(query, 0, 1, column, path) : null;
    } else if (among) {
      return elements(first.expr(), keys, column);
    } else if (!condition.operator().equals("=")) {
      return null;
    }
    if (condition.values().size() > 1 || !(first.expr() instanceof Expr.Name name)) {
      return listed(condition.values().stream().map(it -> keys.value(it.expr(), column)).toList());
    }
    return first.sources() == 0
        ? ofTrigger(name.parts(), keys.scope().context, column)
        : joined(first, keys.scope(), column, path);
  }

  private @Nullable Choice elements(Expr array, KeyFinder keys, Column column) {
    Family family = Family.of(column).orElseThrow();
    return switch (array) {
      case Expr.Operator(String symbol, List<Expr> items) when symbol.equals("array") ->
          listed(items.stream().map(it -> keys.value(it, column)).toList());
      case Expr.Cast cast ->
          cast.isArray() && !cast.spelling().contains("(") && family.casts().contains(cast.type())
              ? elements(cast.operand(), keys, column)
              : null;
      default -> {
        RowReach.Value value = keys.value(array, column);
        yield value instanceof RowReach.Unknown ? null : new Selection.Elements(value);
      }
    };
  }

  /** A field of NEW or OLD, if each value that it has shows in a row change. */
  private @Nullable Choice ofTrigger(List<String> name, Scope.Context context, Column column) {
    Table table = context.triggeredBy();
    if (table == null || name.size() != 2 || !name.getFirst().matches("new|old")) {
      return null;
    }
    Column field = like(table.columns(), name.getLast(), column);
    return field != null
            && new Triggers(analysis.schema, table)
                .seeOnlyStored(field, analysis.effects.handlesConflicts(table))
        ? new Selection.Changed(table, field, name.getFirst().equals("old"))
        : null;
  }

  /** A column of another table, at this level or in an outer query. */
  private @Nullable Choice joined(Term term, Scope scope, Column column, Set<Source> path) {
    if (!(term.field() instanceof Term.Field(Source other, String name))
        || term.sources() != other.bit
        || path.contains(other)) {
      return null;
    }
    if (other.query != null) {
      List<String> names = List.copyOf(other.rows.columns().keySet());
      return shownBy(other.query, names.indexOf(name), names.size(), column, path);
    }
    Column theirs = like(other.columns(), name, column);
    // A subquery in a write's RETURNING sees new values, which need not meet its conditions.
    Scope level =
        scope.levels().stream()
            .filter(it -> it.sources.contains(other) && (it == scope || it.parts != null))
            .findFirst()
            .orElse(null);
    if (theirs == null || level == null) {
      return null;
    }
    Map<Column, Choice> known = columns(new KeyFinder(other, level, analysis), path);
    return known.isEmpty() || known.containsKey(theirs)
        ? known.get(theirs)
        : lookUp(Objects.requireNonNull(other.table), known, theirs);
  }

  /** One of a subquery's columns, of which it must have that many. */
  private @Nullable Choice shownBy(
      Command query, int place, int count, Column column, Set<Source> path) {
    Shown shown = results.get(query);
    return shown == null || shown.terms.size() != count
        ? null
        : joined(shown.terms.get(place), shown.scope, column, path);
  }

  /** The stored column with that name, if it compares as the other does. */
  static @Nullable Column like(List<Column> columns, String name, Column other) {
    return columns.stream()
        .filter(it -> it.name().equals(name) && !it.derived() && !other.derived())
        .filter(it -> KeyValues.canPlace(it) && Family.of(it).equals(Family.of(other)))
        .findFirst()
        .orElse(null);
  }

  static @Nullable Choice listed(List<RowReach.Value> values) {
    return values.stream()
            .anyMatch(it -> it instanceof RowReach.Unknown || it instanceof RowReach.Drawn)
        ? null
        : new Selection.Listed(values);
  }

  static void put(Map<Column, Choice> columns, Column column, @Nullable Choice choice) {
    if (choice != null) {
      columns.put(column, choice);
    }
  }

  static Choice lookUp(Table table, Map<Column, Choice> by, Column wanted) {
    return new Selection.LookedUp(
        new Selection.Lookup(table, List.copyOf(by.keySet()), wanted), List.copyOf(by.values()));
  }
}
