package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.postgres.objects.Catalog.Column;
import reprise.postgres.objects.Effects.Access;
import reprise.postgres.objects.KeyValues.Family;
import reprise.postgres.objects.Selection.Choice;
import reprise.postgres.objects.Selection.Reach;
import reprise.postgres.syntax.Expr;

/** Works out the {@link Selection} of each access, once all of a statement has been read. */
final class Selections {
  private static final int MAX_JOINS = 3;

  private final Analysis analysis;
  private final Map<Source, Map<Column, Integer>> shown = new HashMap<>();
  private final List<Runnable> pending = new ArrayList<>();

  Selections(Analysis analysis) {
    this.analysis = analysis;
  }

  /** For the access to a query's source, or to the target of an update or a delete. */
  void ofSource(Access access, Keys keys, Reach reach) {
    noteSchema(access, keys);
    Map<Column, Integer> places = shown.getOrDefault(keys.source(), Map.of());
    if (Sightings.canTellRowsOf(access.table()) && !places.isEmpty()) {
      analysis.effects.shown.add(new Sightings.Shown(access, places));
    }
    later(
        access,
        () -> {
          // Code or a locking subquery may run for rows that another condition turns away.
          Scope scope = keys.scope();
          boolean runsCode =
              scope.callsInOrder
                  || scope.draws
                  || (access.mode() == Effects.Mode.LOCK && scope.correlated != 0);
          return withCandidates(access, reach, runsCode ? Map.of() : columns(keys, Set.of()));
        });
  }

  /** For a foreign key's check or action, which seeks the values of the other table's columns. */
  void ofKey(
      Access access, List<String> own, Table other, List<String> theirs, boolean old, Reach reach) {
    var columns = new LinkedHashMap<Column, Choice>();
    for (Column column : access.table().columns()) {
      int place = own.size() == theirs.size() ? own.indexOf(column.name()) : -1;
      Column source = place < 0 ? null : like(other.columns(), theirs.get(place), column);
      if (source != null) {
        columns.put(column, new Selection.Changed(other, source, old));
      }
    }
    later(access, () -> withCandidates(access, reach, columns));
  }

  /** For an insert with no conflict to pass over, and for the update of an upsert. */
  void ofWritten(Access access) {
    later(access, () -> Selection.WRITTEN);
  }

  /** For an insert that may leave a row which it conflicts with as it is. */
  void ofConflicts(Access insert) {
    Table table = insert.table();
    List<Rows> named = analysis.effects.uniqueValues.getOrDefault(insert, List.of());
    var candidates = new ArrayList<Map<Column, Choice>>();
    for (int key = 0; key < named.size() && !table.nullsCollide(); key++) {
      var columns = new LinkedHashMap<Column, Choice>();
      List<Column> indexed = table.contestedKeys().get(key).columns();
      for (Column column : indexed) {
        if (named.get(key) instanceof Rows.Keys(var rows) && KeyValues.canPlace(column)) {
          put(
              columns,
              column,
              listed(rows.stream().map(row -> row.get(indexed.indexOf(column))).toList()));
        }
      }
      candidates.addAll(candidates(table, columns));
    }
    if (candidates.size() == named.size()) {
      later(insert, () -> new Selection(Reach.CONFLICTING, Map.of(), candidates));
    }
  }

  /** Code may run under another search path than its caller. */
  void noteSchema(Access access, Keys keys) {
    String schema = keys.source().qualifier;
    if (access.table().namesakes != null && !(schema.isEmpty() && keys.scope().context.nested())) {
      analysis.effects.schemas.put(access, schema);
    }
  }

  /** Takes the columns of the statement's result, if each of its rows is one of each source's. */
  void noteShown(List<Term> terms) {
    for (int i = 0; i < terms.size(); i++) {
      if (terms.get(i).field() instanceof Term.Field(Source source, String name)
          && terms.get(i).sources() == source.bit) {
        for (Column column : source.columns()) {
          if (column.name().equals(name)) {
            shown.computeIfAbsent(source, _ -> new HashMap<>()).put(column, i);
          }
        }
      }
    }
  }

  void finish() {
    pending.forEach(Runnable::run);
  }

  private void later(Access access, Supplier<Selection> selection) {
    pending.add(() -> analysis.effects.selections.put(access, selection.get()));
  }

  private static Selection withCandidates(Access access, Reach reach, Map<Column, Choice> columns) {
    boolean locks = access.mode() != Effects.Mode.READ && reach != Reach.NONE;
    return new Selection(reach, columns, locks ? candidates(access.table(), columns) : List.of());
  }

  private static List<Map<Column, Choice>> candidates(Table table, Map<Column, Choice> columns) {
    if (table.key().isEmpty()
        || table.key().containsAll(columns.keySet())
        || columns.keySet().containsAll(table.placedKey())) {
      return List.of();
    }
    var key = new LinkedHashMap<Column, Choice>();
    table
        .placedKey()
        .forEach(it -> key.put(it, columns.getOrDefault(it, lookUp(table, columns, it))));
    return List.of(key);
  }

  private static Choice lookUp(Table table, Map<Column, Choice> by, Column wanted) {
    return new Selection.LookedUp(
        new Selection.Lookup(table, List.copyOf(by.keySet()), wanted), List.copyOf(by.values()));
  }

  /** {@code askers} are the sources whose own values depend on the answer. */
  private Map<Column, Choice> columns(Keys keys, Set<Source> askers) {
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
  private @Nullable Choice choice(Keys keys, Column column, Set<Source> path) {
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
      Keys keys, Column column, Source.Constraint condition, Set<Source> path) {
    Term first = condition.values().getFirst();
    if (condition.operator().equals(Source.Constraint.AMONG)) {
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

  private @Nullable Choice elements(Expr array, Keys keys, Column column) {
    Family family = Family.of(column).orElseThrow();
    return switch (array) {
      case Expr.Operator(String symbol, List<Expr> items) when symbol.equals("array") ->
          listed(items.stream().map(it -> keys.converted(it, column)).toList());
      case Expr.Cast cast ->
          cast.isArray() && !cast.spelling().contains("(") && family.casts().contains(cast.type())
              ? elements(cast.operand(), keys, column)
              : null;
      default -> {
        Rows.Value value = keys.converted(array, column);
        yield value instanceof Rows.Unknown ? null : new Selection.Elements(value);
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
    Map<Column, Choice> known = columns(new Keys(other, level, analysis), path);
    return known.isEmpty() || known.containsKey(theirs)
        ? known.get(theirs)
        : lookUp(Objects.requireNonNull(other.table), known, theirs);
  }

  /** The stored column with that name, if it compares as the other does. */
  private static @Nullable Column like(List<Column> columns, String name, Column other) {
    return columns.stream()
        .filter(it -> it.name().equals(name) && !it.derived() && !other.derived())
        .filter(it -> KeyValues.canPlace(it) && Family.of(it).equals(Family.of(other)))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Choice listed(List<Rows.Value> values) {
    return values.stream().anyMatch(it -> it instanceof Rows.Unknown || it instanceof Rows.Drawn)
        ? null
        : new Selection.Listed(values);
  }

  private static void put(Map<Column, Choice> columns, Column column, @Nullable Choice choice) {
    if (choice != null) {
      columns.put(column, choice);
    }
  }
}
