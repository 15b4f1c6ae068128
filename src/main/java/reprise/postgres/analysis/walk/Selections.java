package reprise.postgres.analysis.walk;

import static reprise.postgres.analysis.walk.ChoiceFinder.like;
import static reprise.postgres.analysis.walk.ChoiceFinder.listed;
import static reprise.postgres.analysis.walk.ChoiceFinder.lookUp;
import static reprise.postgres.analysis.walk.ChoiceFinder.put;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Effects.Access;
import reprise.postgres.analysis.effects.Shown;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Selection.Choice;
import reprise.postgres.analysis.tables.Selection.Reach;
import reprise.postgres.analysis.tables.Table;

/** Works out the {@link Selection} of each access, once all of a statement has been read. */
final class Selections {
  private record Cut(Term sorted, boolean descends, Term limit) {}

  final ChoiceFinder choices;
  private @Nullable Cut cut;

  private final Analysis analysis;
  private final Map<Source, Map<Column, Integer>> shown = new HashMap<>();
  private final List<Runnable> pending = new ArrayList<>();

  Selections(Analysis analysis) {
    this.analysis = analysis;
    choices = new ChoiceFinder(analysis);
  }

  /** For the access to a query's source, or to the target of an update or a delete. */
  void ofSource(Access access, KeyFinder keys, Reach reach) {
    noteSchema(access, keys);
    Map<Column, Integer> places = shown.getOrDefault(keys.source(), Map.of());
    if (Shown.canTellRowsOf(access.table()) && !places.isEmpty()) {
      analysis.effects.shown.add(new Shown(access, places));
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
          return runsCode
              ? withCandidates(access, reach, Map.of(), Map.of())
              : withCandidates(
                  access,
                  reach,
                  choices.columns(keys.source(), scope, Set.of()),
                  choices.ranges(
                      keys.source(),
                      scope,
                      access.mode() == Effects.Mode.READ
                          ? lastRows(keys.source(), scope)
                          : Map.of()));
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
    later(access, () -> withCandidates(access, reach, columns, Map.of()));
  }

  /** For an insert with no conflict to pass over, and for the update of an upsert. */
  void ofWritten(Access access) {
    later(access, () -> Selection.WRITTEN);
  }

  /** The same for one row, whose key may begin with a routine's arguments. */
  void ofInsertInCode(Access access, Insertion insertion, List<Term> row, Scope scope) {
    later(
        access,
        () -> {
          var columns = new LinkedHashMap<Column, Choice>();
          for (Column column : access.table().placedKey()) {
            int place = insertion.columns.indexOf(column.name());
            Choice given =
                place < 0 || place >= Insertion.placed(insertion.rows.getFirst())
                    ? null
                    : choices.values.of(
                        row.get(place), scope, new ValueFinder.Wanted(column, false, Set.of()));
            if (given == null || !given.isGiven()) {
              break;
            }
            columns.put(column, given);
          }
          return new Selection(Reach.WRITTEN, columns, Map.of(), List.of());
        });
  }

  /** For an insert that may leave a row which it conflicts with as it is. */
  void ofConflicts(Access insert) {
    Table table = insert.table();
    List<RowReach> named = analysis.effects.uniqueValues.getOrDefault(insert, List.of());
    var candidates = new ArrayList<Map<Column, Choice>>();
    for (int key = 0; key < named.size() && !table.nullsCollide(); key++) {
      var columns = new LinkedHashMap<Column, Choice>();
      List<Column> indexed = table.contestedKeys().get(key).columns();
      for (Column column : indexed) {
        if (named.get(key) instanceof RowReach.Keys(var rows) && KeyValues.canPlace(column)) {
          put(
              columns,
              column,
              listed(rows.stream().map(row -> row.get(indexed.indexOf(column))).toList()));
        }
      }
      candidates.addAll(candidates(table, columns));
    }
    if (candidates.size() == named.size()) {
      later(insert, () -> new Selection(Reach.CONFLICTING, Map.of(), Map.of(), candidates));
    }
  }

  /** A plan may take a lock for a row that it then turns away. */
  void ofAdvisoryKey(List<Term> arguments, Scope scope) {
    var wanted = new ValueFinder.Wanted(ValueFinder.INTEGER, false, Set.of());
    pending.add(
        () -> {
          choices.values.steps = 0;
          List<Choice> key =
              arguments.stream()
                  .map(it -> it.sources() == 0 ? choices.values.of(it, scope, wanted) : null)
                  .filter(Objects::nonNull)
                  .filter(Choice::isGiven)
                  .toList();
          if (key.size() == arguments.size()) {
            analysis.effects.advisory.keys.keys.add(key);
          }
        });
  }

  /** Code may run under another search path than its caller. */
  void noteSchema(Access access, KeyFinder keys) {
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

  /** Takes the statement's own query, once {@link #noteShown} has. It must have a LIMIT alone. */
  void noteCut(Term firstSorted, boolean descends, Term limit) {
    cut = new Cut(firstSorted, descends, limit);
  }

  private Map<Column, Selection.LastRow> lastRows(Source source, Scope scope) {
    var found = new HashMap<Column, Selection.LastRow>(0);
    Cut own = cut;
    if (own != null
        && own.sorted.sources() == source.bit
        && !source.mayBeAbsent
        && !analysis.effects.hasEffectsBeyondRows()
        && analysis.effects.accesses.stream().allMatch(it -> it.mode() == Effects.Mode.READ)) {
      shown
          .getOrDefault(source, Map.of())
          .forEach(
              (column, place) -> {
                Choice limit =
                    new Term.Field(source, column.name()).equals(own.sorted.field())
                        ? choices.values.of(
                            own.limit,
                            scope,
                            new ValueFinder.Wanted(ValueFinder.INTEGER, false, Set.of()))
                        : null;
                if (limit instanceof Selection.Listed(var values) && values.size() == 1) {
                  found.put(column, new Selection.LastRow(place, own.descends, limit));
                }
              });
    }
    return found;
  }

  void finish() {
    pending.forEach(Runnable::run);
  }

  private void later(Access access, Supplier<Selection> selection) {
    pending.add(
        () -> {
          choices.values.steps = 0;
          analysis.effects.selections.put(access, selection.get());
        });
  }

  private static Selection withCandidates(
      Access access,
      Reach reach,
      Map<Column, Choice> columns,
      Map<Column, Selection.Bounds> ranges) {
    boolean locks = access.mode() != Effects.Mode.READ && reach != Reach.NONE;
    return new Selection(
        reach, columns, ranges, locks ? candidates(access.table(), columns) : List.of());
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
}
