package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.keys.Times;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Selection.Bounds;
import reprise.postgres.analysis.tables.Selection.Choice;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;

/**
 * Finds the values to which conditions confine a source's columns: its own conditions, and those of
 * the queries that read its level as a view, a WITH query or a subquery. Null stands for any.
 */
final class ChoiceFinder {
  private static final int MAX_JOINS = 3;

  private enum Test {
    EQUAL("=|= any"),
    AT_LEAST(">=?"),
    AT_MOST("<=?");

    final String operators;

    Test(String operators) {
      this.operators = operators;
    }
  }

  final ValueFinder values;
  private final Analysis analysis;

  ChoiceFinder(Analysis analysis) {
    this.analysis = analysis;
    values = new ValueFinder(analysis, this);
  }

  /** {@code askers} are the tables' sources whose own values depend on the answer. */
  Map<Column, Choice> columns(Source source, Scope level, Set<Source> askers) {
    var columns = new LinkedHashMap<Column, Choice>();
    if (analysis.schema.hasOwnComparisons() || askers.size() > MAX_JOINS) {
      return columns;
    }
    var path = new HashSet<>(askers);
    path.add(source);
    for (Column column : source.columns()) {
      if (KeyValues.canPlace(column) && !column.derived()) {
        put(columns, column, confined(source, level, column.name(), column, Test.EQUAL, path));
      }
    }
    var given = new LinkedHashMap<>(columns);
    given.values().removeIf(it -> it.has(Selection.LookedUp.class));
    List<String> names = given.keySet().stream().map(Column::name).toList();
    return source.isFixedBy(names, List.of()) ? given : columns;
  }

  /** The bounds that the arguments give columns whose numbers keep their order. */
  Map<Column, Bounds> ranges(Source source, Scope level, Map<Column, Selection.LastRow> cut) {
    var ranges = new LinkedHashMap<Column, Bounds>();
    for (Column column : source.columns()) {
      if (KeyValues.keepsOrder(column)
          && !(column.derived() || analysis.schema.hasOwnComparisons())) {
        Choice low = bound(source, level, column, Test.AT_LEAST);
        Choice high = bound(source, level, column, Test.AT_MOST);
        if (low != null || high != null || cut.containsKey(column)) {
          ranges.put(column, new Bounds(low, high, cut.get(column)));
        }
      }
    }
    return ranges;
  }

  private @Nullable Choice bound(Source source, Scope level, Column column, Test test) {
    Choice bound = confined(source, level, column.name(), column, test, Set.of(source));
    return bound != null && bound.isGiven() ? bound : null;
  }

  /** For the source's column with that name, which is like {@code column}. Prefers no look-up. */
  private @Nullable Choice confined(
      Source source, Scope level, String name, Column column, Test test, Set<Source> path) {
    Choice best = null;
    for (Source.Constraint it : source.constraints) {
      if (it.column().equals(name) && it.operator().matches(test.operators)) {
        boolean among = it.operator().equals(Source.Constraint.AMONG);
        var wanted = new ValueFinder.Wanted(column, among, path);
        best =
            better(
                best,
                either(
                    it.values(),
                    term ->
                        Times.has(column.type())
                            ? new MomentFinder(analysis, level, column.type()).of(term.expr())
                            : values.of(term, level, wanted)));
      }
    }
    QueryResult result = level.result;
    if (result != null && passesConditions(result)) {
      for (int i = 0; i < result.terms.size(); i++) {
        Term shown = result.terms.get(i);
        if (new Term.Field(source, name).equals(shown.field()) && shown.sources() == source.bit) {
          int place = i;
          best = better(best, either(result.readers, it -> read(it, place, column, test, path)));
        }
      }
    }
    return best;
  }

  private @Nullable Choice read(
      QueryResult.Reader reader, int place, Column column, Test test, Set<Source> path) {
    Source source = reader.source();
    return source.showsItsOrigins() && isAlikeInAll(source, place, column) && values.takeStep()
        ? confined(source, reader.level(), source.nameAt(place), column, test, path)
        : null;
  }

  /** The parts of a UNION may have to be converted to one type. */
  private boolean isAlikeInAll(Source source, int place, Column column) {
    return source.origins.size() == 1
        || source.origins.stream().allMatch(it -> isAlike(it.terms.get(place), column));
  }

  private boolean isAlike(Term term, Column column) {
    return values.takeStep()
        && term.field() instanceof Term.Field(Source source, String name)
        && Family.of(column)
            .map(it -> it.has(term.type().oid()))
            .orElse(term.type().oid() == column.type())
        && !term.is(ValueType.Trait.LOOSE)
        && (source.table != null
            || (source.showsItsOrigins()
                && source.origins.stream()
                    .allMatch(it -> isAlike(it.terms.get(source.placeOf(name)), column))));
  }

  private boolean passesConditions(QueryResult result) {
    return result.passesConditions
        && !result.readers.isEmpty()
        && !(analysis.recurses || analysis.effects.hasEffectsBeyondRows());
  }

  private static @Nullable Choice better(@Nullable Choice best, @Nullable Choice next) {
    return best == null
            || (next != null
                && best.has(Selection.LookedUp.class)
                && !next.has(Selection.LookedUp.class))
        ? next
        : best;
  }

  /** The values of all of those, if each one's are known. */
  static <T> @Nullable Choice either(List<T> items, Function<T, @Nullable Choice> find) {
    var listed = new ArrayList<RowReach.Value>();
    var parts = new ArrayList<Choice>();
    for (T item : items) {
      Choice choice = find.apply(item);
      if (choice == null || items.size() == 1) {
        return choice;
      } else if (choice instanceof Selection.Listed(var more)) {
        listed.addAll(more);
      } else {
        parts.add(choice);
      }
    }
    if (parts.isEmpty() || !listed.isEmpty()) {
      parts.add(new Selection.Listed(listed));
    }
    return parts.size() == 1 ? parts.getFirst() : new Selection.Either(parts);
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
