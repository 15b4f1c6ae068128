package reprise.postgres.analysis.nondeterminism;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.walk.Analysis;
import reprise.postgres.analysis.walk.ColumnNames;
import reprise.postgres.analysis.walk.Insertion;
import reprise.postgres.analysis.walk.Names;
import reprise.postgres.analysis.walk.Scope;
import reprise.postgres.analysis.walk.Source;
import reprise.postgres.analysis.walk.Term;
import reprise.postgres.analysis.walk.Triggers;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Command.Change;
import reprise.postgres.sql.parse.Command.Insert;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.From;
import reprise.postgres.sql.text.Tokens;

/** Follows {@link Nondeterminism} through an INSERT, an UPDATE or a DELETE, column by column. */
record NondeterminismInWrites(Nondeterminism nondeterminism) {
  private static final long UUID = 2950;

  boolean knows(Command command) {
    return switch (command) {
      case Insert insert -> isPlain(insert.target());
      case Change change -> change.kind() != Change.Kind.MERGE && isPlain(change.target());
      default -> false;
    };
  }

  /** Returns whether nondeterminism picks its rows. */
  boolean follow(Command command, Scope scope, boolean runVaries) {
    return command instanceof Insert insert
        ? insert(insert, scope, runVaries)
        : change((Change) command, scope, runVaries);
  }

  private boolean isPlain(From.Relation target) {
    Table table = nondeterminism.schema.table(target.name());
    return !table.parts.isEmpty() && !table.hasKind("v");
  }

  private boolean change(Change change, Scope scope, boolean runVaries) {
    boolean picks = nondeterminism.followWith(change.with(), scope, runVaries) || runVaries;
    picks |=
        nondeterminism.isIn(
            scope, picks, it -> it.sources.table(change.target(), scope, Locking.NONE));
    picks |=
        new NondeterminismInFrom(nondeterminism, scope, picks)
            .follow(change.from(), change.where());
    Table table = Objects.requireNonNull(scope.sources.getFirst().table);
    if (picks) {
      scope.sources.stream()
          .skip(1)
          .forEach(joined -> nondeterminism.inputs.put(joined, Table.ALL));
    }
    long open = assigned(change.assignments(), table, scope, picks);
    long stored = scope.context.nested() ? nondeterminism.openIn(table) : 0;
    if (change.kind() == Change.Kind.DELETE) {
      picks |= write(table, Catalog.Trigger.DELETE, Table.ALL, stored, stored, picks);
    } else {
      picks |= update(table, change.assignments(), stored, stored | open, picks);
    }
    // Whichever rows the client's one write picks, it gives each the values that production did.
    boolean alone =
        !scope.context.nested() && Nondeterminism.writesOnce(nondeterminism.effects, table);
    nondeterminism.open(table, !picks ? 0 : alone ? Table.EXISTENCE : Table.ALL);
    returning(change.returning(), scope, picks);
    return picks;
  }

  private boolean insert(Insert insert, Scope scope, boolean runVaries) {
    Table table = nondeterminism.schema.table(insert.target().name());
    var insertion = new Insertion(insert, table);
    boolean picks = runVaries && (scope.context.nested() || insertion.isFromQuery());
    picks |= nondeterminism.followWith(insert.with(), scope, runVaries);
    long open = picks ? Table.ALL : 0;
    Command query = insert.rows();
    if (query != null && insertion.isFromQuery()) {
      open |= selected(query, insertion, scope.inner(), picks);
    }
    for (List<Expr> row : insertion.rows) {
      open |= values(row, insertion, scope, picks || runVaries);
    }
    // A function in VALUES may return any number of rows.
    open = open != 0 && scope.sets != null ? Table.ALL : open;
    for (Catalog.Column column : table.filled()) {
      if (!column.derived() && insertion.mayOmit(column.name())) {
        open |= filled(table, column, open == Table.ALL);
      }
    }
    picks = (open & Table.EXISTENCE) != 0;
    picks |= write(table, Catalog.Trigger.INSERT, 0, 0, open, picks || runVaries);
    picks |= conflict(insert, table, scope, picks || runVaries);
    nondeterminism.open(table, picks ? Table.ALL : 0);
    returning(insert.returning(), scope, picks);
    return picks;
  }

  /** Returns whether nondeterminism decides which rows conflict. New UUIDs are not expected to. */
  private boolean conflict(Insert insert, Table table, Scope scope, boolean runVaries) {
    boolean picks =
        nondeterminism.isIn(
            scope, runVaries, it -> it.sources.table(insert.target(), scope, Locking.NONE));
    Source target = scope.sources.getFirst();
    target.aliases.add("excluded");
    long stored = nondeterminism.openIn(table);
    nondeterminism.inputs.put(target, stored);
    picks |= nondeterminism.isIn(scope, runVaries, it -> it.terms.all(insert.conditions(), scope));
    if (insert.onConflict() != Command.OnConflict.FAIL) {
      picks |=
          runVaries
              || (stored & table.identityMask() & ~table.maskWhere(it -> it.type() == UUID)) != 0;
    }
    if (insert.onConflict() == Command.OnConflict.UPDATE) {
      long open = assigned(insert.assignments(), table, scope, picks || runVaries);
      picks |= update(table, insert.assignments(), stored, stored | open, picks || runVaries);
    }
    return picks;
  }

  /** The open columns of a query's rows. */
  private long selected(Command rows, Insertion insertion, Scope scope, boolean runVaries) {
    if (!(rows instanceof Command.Query query
        && query.body() instanceof Command.Select select
        && NondeterminismInFrom.showsEachRow(select))) {
      return nondeterminism.isIn(scope, runVaries, it -> it.run(rows, scope, Locking.NONE))
          ? Table.ALL
          : 0;
    }
    List<Expr> values = select.targets().stream().map(Command.Target::value).toList();
    boolean picks = nondeterminism.followWith(query.with(), scope, runVaries);
    picks |=
        new NondeterminismInFrom(nondeterminism, scope, runVaries || picks)
            .follow(select.from(), select.where());
    List<Expr> sorted =
        Stream.concat(query.order().stream(), select.distinctOn().stream())
            .flatMap(it -> meantBy(it, select.targets()))
            .toList();
    for (List<Expr> clause : List.of(sorted, query.limits())) {
      picks |= nondeterminism.isIn(scope, runVaries || picks, it -> it.terms.all(clause, scope));
    }
    long open = values(values, insertion, scope, runVaries || picks);
    boolean decides = scope.sets != null || !query.limits().isEmpty();
    return picks || (open != 0 && decides) ? Table.ALL : open;
  }

  /** An item of ORDER BY or DISTINCT ON, and those of the select list that it may stand for. */
  private static Stream<Expr> meantBy(Expr item, List<Command.Target> targets) {
    List<Expr> values = targets.stream().map(Command.Target::value).toList();
    if (item instanceof Expr.Constant(String source) && source.matches("[0-9]{1,4}")) {
      int index = Integer.parseInt(source) - 1;
      return index >= 0 && index < values.size() ? Stream.of(values.get(index)) : values.stream();
    }
    if (!(item instanceof Expr.Name(List<String> name, _)) || name.size() != 1) {
      return Stream.of(item);
    }
    var names = new ColumnNames();
    Stream<Expr> shown =
        targets.stream()
            .filter(
                it ->
                    it.label().isEmpty()
                        ? it.value() instanceof Expr.Subquery
                            || names.of(it.value()).equals(name.getFirst())
                        : it.label().equals(name.getFirst()))
            .map(Command.Target::value);
    return Stream.concat(Stream.of(item), shown);
  }

  private long values(List<Expr> row, Insertion insertion, Scope scope, boolean runVaries) {
    List<Expr> items = row.stream().flatMap(it -> spread(it, scope).stream()).toList();
    List<String> all = insertion.columns;
    int placed = Insertion.placed(items);
    long open = 0;
    for (int i = 0; i < items.size(); i++) {
      // From a star on, an item may fill any later column. One that is not known stands for any.
      List<String> columns =
          i >= all.size()
              ? List.of("")
              : i < placed ? List.of(all.get(i)) : all.subList(placed, all.size());
      open |= value(items.get(i), columns, insertion.table, scope, runVaries);
    }
    return open;
  }

  /** The fields that a star stands for, if they are a table's. Otherwise the item itself. */
  private static List<Expr> spread(Expr item, Scope scope) {
    if (item instanceof Expr.Name star && star.star() && star.parts().size() == 1) {
      List<Source> sources = Names.starredIn(star, scope);
      if (sources.size() == 1
          && sources.getFirst().table != null
          && sources.getFirst().rows.complete()) {
        return sources.getFirst().rows.columns().keySet().stream()
            .<Expr>map(it -> new Expr.Name(List.of(star.parts().getFirst(), it), false))
            .toList();
      }
    }
    return List.of(item);
  }

  private long assigned(
      List<Command.Assignment> assignments, Table table, Scope scope, boolean runVaries) {
    long open = 0;
    for (Command.Assignment assignment : assignments) {
      var parts = new ArrayList<>(assignment.subscripts());
      parts.add(assignment.value());
      for (Expr part : parts) {
        open |= value(part, assignment.columns(), table, scope, runVaries);
      }
      for (Catalog.Column column : table.filled()) {
        if (assignment.value().equals(Expr.DEFAULT)
            && assignment.columns().contains(column.name())) {
          open |= filled(table, column, runVaries);
        }
      }
    }
    return open;
  }

  private long value(
      Expr value, List<String> columns, Table table, Scope scope, boolean runVaries) {
    ValueType type = table.typeOf(columns.getFirst());
    Consumer<Analysis> part =
        it -> {
          Term term = it.terms.of(value, scope);
          it.terms.convert(term, type, scope);
          if (runVaries && term.is(ValueType.Trait.QUERY)) {
            // It may read a WITH query that has the nondeterminism in it.
            it.effects.doubts.add(Doubt.INHERITED);
          }
        };
    if (!nondeterminism.isIn(scope, runVaries, part)) {
      return 0;
    }
    nondeterminism.noteComputed(value);
    return table.maskOrAll(columns);
  }

  /** A default that a replay is given production's values for is open only if those are unknown. */
  private long filled(Table table, Catalog.Column column, boolean runVaries) {
    long mask = table.mask(List.of(column.name()));
    if (nondeterminism.effects.generation.values.stream()
        .anyMatch(it -> it.table() == table && it.column().equals(column.name()))) {
      return nondeterminism.openIn(table) & mask;
    }
    var scope = new Scope(new Scope.Context(true, null, Set.of()));
    return nondeterminism.isIn(
            scope, runVaries, it -> it.routines.sql("SELECT " + column.fill(), null))
        ? mask
        : 0;
  }

  private void returning(Command.Returning returning, Scope scope, boolean runVaries) {
    returning
        .targets()
        .forEach(
            shown ->
                nondeterminism.isIn(scope, runVaries, it -> it.terms.of(shown.value(), scope)));
  }

  private boolean update(
      Table table, List<Command.Assignment> assignments, long old, long row, boolean runVaries) {
    long changed =
        table.maskOrAll(assignments.stream().flatMap(it -> it.columns().stream()).toList())
            | new Triggers(nondeterminism.schema, table).assigned(Catalog.Trigger.UPDATE);
    boolean picks = write(table, Catalog.Trigger.UPDATE, changed, old, row, runVaries);
    if ((nondeterminism.openIn(table) & changed & table.keyMask()) != 0) {
      // The row under a key may then be another one.
      nondeterminism.open(table, Table.ALL);
    }
    return picks;
  }

  /**
   * Follows a row through its table's triggers and foreign keys. Returns whether nondeterminism
   * decides if it is written.
   *
   * @param changed the columns that it writes, if other rows may refer to it
   * @param old the open columns of the row that it finds
   * @param row those of the row that it leaves
   */
  private boolean write(
      Table table, int event, long changed, long old, long row, boolean runVaries) {
    if (!nondeterminism.isNew(table, event, changed, old, row, runVaries)) {
      return (nondeterminism.openIn(table) & Table.EXISTENCE) != 0;
    }
    List<Catalog.Trigger> triggers =
        table.all(Catalog.Relation::triggers).stream().filter(it -> it.is(event)).toList();
    List<Catalog.Trigger> before =
        triggers.stream()
            .filter(it -> it.is(Catalog.Trigger.BEFORE))
            .sorted(Comparator.comparing(NondeterminismInWrites::nameOf))
            .toList();
    for (Catalog.Trigger trigger : before) {
      row |= nondeterminism.code.fire(table, trigger, old, row, runVaries);
    }
    row |= derived(table, row);
    nondeterminism.open(table, row);
    boolean picks = (row & Table.EXISTENCE) != 0;
    for (Catalog.Trigger trigger : triggers) {
      if (!before.contains(trigger)) {
        nondeterminism.code.fire(table, trigger, old, row, runVaries || picks);
      }
    }
    for (Table.Child child : changed == 0 ? List.<Table.Child>of() : table.children) {
      cascade(table, child, event, changed, row, runVaries || picks);
    }
    return picks;
  }

  private void cascade(
      Table parent, Table.Child child, int event, long changed, long row, boolean runVaries) {
    List<String> names = child.key().parentColumns();
    long referenced = names.isEmpty() ? Table.ALL : parent.maskOrAll(names);
    if (!child.key().acts() || (changed & referenced) == 0) {
      return;
    }
    Table table = child.table();
    long key = table.maskOrAll(child.key().columns());
    long stored = nondeterminism.openIn(table);
    boolean picks = runVaries || (row & referenced) != 0 || (stored & key) != 0;
    picks |= write(table, Catalog.Trigger.UPDATE, key, stored, stored, picks);
    if (event == Catalog.Trigger.DELETE) {
      picks |= write(table, event, Table.ALL, stored, stored, picks);
    }
    nondeterminism.open(table, picks ? Table.ALL : 0);
  }

  /** Triggers fire in the order of their names. */
  private static String nameOf(Catalog.Trigger trigger) {
    Tokens sql = Tokens.of(trigger.definition());
    return sql.name(sql.find(0, Set.of("trigger")) + 1);
  }

  /** The generated columns that are computed from open ones. */
  private static long derived(Table table, long open) {
    return table.maskWhere(
        column -> {
          Tokens sql = Tokens.of(column.derived() ? column.fill() : "");
          return (table.mask(IntStream.range(0, sql.size()).mapToObj(sql::name).toList()) & open)
              != 0;
        });
  }
}
