package reprise.postgres.analysis.walk;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.ColumnFills;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.SideEffects;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Command.OnConflict;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** Follows a write to a table into its defaults, checks, triggers and foreign keys. */
public final class Writes {
  /** No sequence has this name, so no value is ever recovered under it. */
  private static final String UNRECORDED = "#unrecorded";

  private final Analysis analysis;
  private final Effects effects;
  private final Schema schema;
  private final RowOrderEffects repeats;
  private final Set<String> cascaded = new HashSet<>();
  public boolean followsAfterTriggers = true;

  /** The target of the statement's own insert, if a conflict may keep a row out of its count. */
  private @Nullable Table mayPassOver;

  Writes(Analysis analysis) {
    this.analysis = analysis;
    effects = analysis.effects;
    schema = analysis.schema;
    repeats = analysis.repeats;
  }

  /**
   * Gives the rows that it adds.
   *
   * @param uses the columns that the statement reads back
   * @param lastRow that of its VALUES
   */
  RowReach insert(Insertion insertion, KeyFinder keys, long uses, boolean own, List<Term> lastRow) {
    Table table = insertion.table;
    var triggers = new Triggers(schema, table);
    long assigned = triggers.assigned(Catalog.Trigger.INSERT);
    boolean skips = insertion.insert.onConflict() == OnConflict.SKIP;
    RowReach rows = named(insertion, names(table.key()), table.key(), keys, assigned);
    effects.locking.mayWaitWithoutKeeping |= skips && !own;
    effects.writing.skipsConflicts |= skips && own;
    if (own && keys.scope().sets == null) {
      effects.writing.listedRows = insertion.rows.size();
    }
    if (own && (skips || insertion.insert.filtersUpdates())) {
      mayPassOver = table;
    }
    long exposed = skips ? Table.EXISTENCE | table.uniqueMask() : 0;
    add(table, Effects.Mode.INSERT, rows, uses | triggers.used(), exposed, Table.ALL, own);
    analysis.selections.noteSchema(effects.accesses.getLast(), keys);
    if (!table.contestedKeys().isEmpty()) {
      effects.uniqueValues.put(
          effects.accesses.getLast(),
          table.contestedKeys().stream()
              .map(it -> named(insertion, names(it.columns()), it.columns(), keys, assigned))
              .toList());
    }
    if (skips || insertion.insert.filtersUpdates()) {
      analysis.selections.ofConflicts(effects.accesses.getLast());
    } else if (keys.scope().context.locals() != null
        && rows instanceof RowReach.Keys
        && insertion.rows.size() == 1) {
      analysis.selections.ofInsertInCode(
          effects.accesses.getLast(), insertion, lastRow, keys.scope());
    } else {
      analysis.selections.ofWritten(effects.accesses.getLast());
    }
    for (Catalog.Column column : table.filled()) {
      if (insertion.defies(column, keys.scope().context.nested())) {
        defyIdentity();
      }
      boolean omitted = insertion.mayOmit(column.name());
      boolean given = insertion.givesSometimes(column.name());
      if (column.derived() || omitted) {
        fill(table, column);
        effects.generation.unordered |= given;
      }
      if (!omitted || given || (assigned & table.mask(List.of(column.name()))) != 0) {
        effects.generation.given.add(generated(table, column));
      }
    }
    analysis.nested.inserts(table);
    effects.generation.targets.add(insertion.insert.target().name());
    if (insertion.mayDropRows()
        || (effects.verb == Verb.COPY && effects.command.has("on_error"))
        || table.all(Catalog.Relation::triggers).stream().anyMatch(triggers::maySkipRow)) {
      effects.writing.mayDropRows.add(table);
    }
    for (Catalog.ForeignKey reference : table.all(Catalog.Relation::foreignKeys)) {
      Table parent = schema.table(reference.parent());
      List<String> columns = reference.columnsFor(names(parent.key()));
      share(table, reference, named(insertion, columns, parent.key(), keys, assigned), false);
    }
    follow(table, Catalog.Trigger.INSERT);
    return rows;
  }

  /** The values that it gives some columns, as a key's, unless a trigger may assign others. */
  private static RowReach named(
      Insertion insertion,
      List<String> columns,
      List<Catalog.Column> key,
      KeyFinder keys,
      long assigned) {
    return (assigned & insertion.table.mask(columns)) == 0
        ? insertion.keys(columns, key, keys)
        : RowReach.ANY;
  }

  private static List<String> names(List<Catalog.Column> columns) {
    return columns.stream().map(Catalog.Column::name).toList();
  }

  /** The updates of an upsert that adds those rows, and sets some columns to their defaults. */
  void updateOnConflict(
      Table table, KeyFinder keys, RowReach rows, long assigned, List<String> defaulted) {
    int next = effects.accesses.size();
    update(table, table.uniqueMask() == 0 ? rows : RowReach.ANY, Table.ALL, 0, assigned, false);
    analysis.selections.noteSchema(effects.accesses.get(next), keys);
    analysis.selections.ofWritten(effects.accesses.get(next));
    fillUnseen(table, defaulted);
  }

  void update(Table table, RowReach rows, long uses, long exposed, long assigned, boolean own) {
    var triggers = new Triggers(schema, table);
    long changes =
        assigned
            | triggers.assigned(Catalog.Trigger.UPDATE)
            | table.maskWhere(Catalog.Column::derived);
    long strict = table.maskWhere(Catalog.Column::always) & ~table.maskWhere(it -> !it.always());
    if (!own && assigned != Table.ALL && (assigned & strict) != 0) {
      defyIdentity();
    }
    boolean moves = !table.keepsRowsInPlace(changes);
    add(
        table,
        Effects.Mode.UPDATE,
        moves ? RowReach.ANY : rows,
        uses | triggers.used() | table.checkedWith(changes),
        exposed,
        moves ? Table.ALL : changes,
        own && !moves);
    for (Catalog.ForeignKey key : table.all(Catalog.Relation::foreignKeys)) {
      boolean stays = own && !moves && (changes & table.maskOrAll(key.columns())) == 0;
      share(table, key, RowReach.ANY, stays);
    }
    // A row goes to another partition as a delete and an insert.
    boolean migrates = moves && table.hasKind("p");
    for (Table.Child child : table.children) {
      List<String> referenced = child.key().parentColumns();
      if (migrates || referenced.isEmpty() || (changes & table.maskOrAll(referenced)) != 0) {
        cascade(child);
      }
    }
    table.filled().stream().filter(Catalog.Column::derived).forEach(it -> fill(table, it));
    follow(table, Catalog.Trigger.UPDATE);
    if (migrates) {
      table.all(Catalog.Relation::triggers).stream()
          .filter(it -> it.is(Catalog.Trigger.ROW) && !it.is(Catalog.Trigger.UPDATE))
          .forEach(it -> fire(table, it));
    }
  }

  void delete(Table table, RowReach rows, long uses, long exposed, boolean own) {
    long all = uses | new Triggers(schema, table).used();
    add(table, Effects.Mode.DELETE, rows, all, exposed, Table.ALL, own);
    table.children.forEach(this::cascade);
    follow(table, Catalog.Trigger.DELETE);
  }

  /** Any kind of write to any row, as by MERGE or through a view. */
  void any(Table table) {
    if (!cascaded.add("any " + table.name)) {
      return;
    }
    effects.writing.indirect = true;
    update(table, RowReach.ANY, Table.ALL, Table.ALL, Table.ALL, false);
    delete(table, RowReach.ANY, Table.ALL, Table.ALL, false);
    add(table, Effects.Mode.INSERT, RowReach.ANY, Table.ALL, 0, Table.ALL, false);
    table.filled().forEach(column -> fill(table, column));
    if ((table.filled().stream().anyMatch(ColumnFills::isIdentity) && overridesUser())
        || table.filled().stream().anyMatch(it -> it.always() && catchesRefusalOf(it))) {
      defyIdentity();
    }
    follow(table, Catalog.Trigger.INSERT);
  }

  /** A replay's identities are plain defaults, which take any value. */
  private void defyIdentity() {
    effects.generation.defiesIdentity = true;
    effects.doubts.add(Doubt.GENERATED);
  }

  /** Whether the statement, or the code that it has reached, says OVERRIDING USER VALUE. */
  private boolean overridesUser() {
    return effects.command.has("overriding", "user")
        || effects.code.routines.stream()
            .anyMatch(it -> Tokens.of(it.body()).has("overriding", "user"));
  }

  /** Whether code may give an ALWAYS identity a value, and catch the error. */
  private boolean catchesRefusalOf(Catalog.Column column) {
    Tokens command = effects.command;
    return Stream.concat(
            effects.code.routines.stream().map(Catalog.Routine::body),
            IntStream.range(0, command.is(0, "do") ? command.size() : 0).mapToObj(command::string))
        .anyMatch(code -> CaughtRefusals.areIn(code, column.name()));
  }

  /** Takes in those columns' defaults. */
  void fill(Table table, List<String> columns) {
    table.filled().stream()
        .filter(it -> columns.contains(it.name()))
        .forEach(it -> fill(table, it));
  }

  /** What runs on a kind of write. */
  void follow(Table table, int event) {
    // The defaults of a table that the catalog lacks, such as a temporary one, may read the clock.
    effects.times.readsClock |= table.parts.isEmpty();
    for (Catalog.Relation part : table.definitions) {
      effects.writing.defersChecks |= part.defers();
      if (part.hasRules()) {
        analysis.unreadable(false);
      }
      analysis.routines.sql(part.checks(), null);
    }
    new TableRoutines(analysis).onWrite(table, event);
    for (Catalog.Trigger trigger : table.all(Catalog.Relation::triggers)) {
      if (!trigger.is(event)) {
        continue;
      }
      if (trigger.is(Catalog.Trigger.BEFORE) || trigger.is(Catalog.Trigger.INSTEAD)) {
        fire(table, trigger);
      } else if (followsAfterTriggers) {
        analysis.nested.afterwards(() -> fire(table, trigger));
      }
    }
    analysis.routines.tablesBehind(table).forEach(this::any);
  }

  /**
   * Whether giving many rows values of their own in these columns may break a unique key, which is
   * checked row by row, in some orders only.
   */
  boolean mayCollide(Table table, List<String> columns) {
    return hasUnique(table, columns)
        || analysis.routines.tablesBehind(table).stream().anyMatch(it -> hasUnique(it, columns));
  }

  private boolean hasUnique(Table table, List<String> columns) {
    long computed =
        table.maskOrAll(columns) | new Triggers(schema, table).assigned(Catalog.Trigger.UPDATE);
    computed |= computed == 0 ? 0 : table.maskWhere(Catalog.Column::derived);
    return (computed & (table.keyMask() | table.uniqueMask())) != 0;
  }

  /** Takes in a column's default. What it makes up is that column's, and no other's. */
  private void fill(Table table, Catalog.Column column) {
    if (!analysis.filling.add(column.fill())) {
      return;
    }
    Effects made = new Analysis(schema, analysis.filling).of("SELECT " + column.fill(), false);
    analysis.filling.remove(column.fill());
    boolean draws = !ColumnFills.sequenceOf(column.fill()).isEmpty();
    if (draws || made.onlyMakesUpAValue()) {
      effects.generation.values.add(generated(table, column));
      analysis.noteDraw();
      made.doubts.retainAll(Set.of(Doubt.UNREPLAYED));
    }
    if (made.changesRows()
        || (made.code.manySnapshots && made.count(table, Effects.Mode.READ) > 0)) {
      repeats.orderedValue();
    }
    if (made.changesRows() || made.session.changes || !made.generation.values.isEmpty()) {
      analysis.noteFillWithEffects();
    }
    effects.doubts.addAll(made.doubts);

    effects.generation.values.addAll(draws ? Set.of() : made.generation.values);
    made.accesses.forEach(analysis::add);
    SideEffects.add(made, effects);
  }

  /** Takes in defaults whose values go to rows that nothing names, so that none is recorded. */
  private void fillUnseen(Table table, List<String> columns) {
    fill(table, columns);
    if (table.filled().stream()
        .anyMatch(
            it ->
                columns.contains(it.name())
                    && effects.generation.values.contains(generated(table, it)))) {
      effects.doubts.add(Doubt.GENERATED);
      effects.generation.erratic = true;
    }
  }

  private static Effects.Generated generated(Table table, Catalog.Column column) {
    String sequence =
        table.hasStandIn(column.name()) ? ColumnFills.sequenceOf(column.fill()) : UNRECORDED;
    return new Effects.Generated(table, column.name(), sequence);
  }

  private void fire(Table table, Catalog.Trigger trigger) {
    effects.writing.indirect |=
        !trigger.is(Catalog.Trigger.ROW) || new Triggers(schema, table).maySkipRow(trigger);
    CodeEffects trace =
        analysis.trace(
            () -> {
              analysis.routines.sql(trigger.condition(), table);
              analysis.routines.call(trigger.routine(), table);
            });
    repeats.fire(table, trigger, trace);
    if (table == mayPassOver && trigger.is(Catalog.Trigger.BEFORE | Catalog.Trigger.INSERT)) {
      effects.writing.indirect |=
          trace.accesses.stream().anyMatch(it -> it.mode() != Effects.Mode.READ)
              || effects.notifies
              || effects.session.changes;
    }
    effects.writing.defersChecks |= trigger.isDeferrable();
    effects.code.runsAtCommit |= trigger.isDeferrable();
  }

  private void cascade(Table.Child child) {
    Table table = child.table();
    long key = table.maskOrAll(child.key().columns());
    int next = effects.accesses.size();
    // A key may act on one kind of change only. Its check of the other kind may come at the commit.
    if (!child.key().acts() || table.definitions.stream().anyMatch(Catalog.Relation::defers)) {
      add(table, Effects.Mode.SHARE, RowReach.ANY, Table.EXISTENCE | key, 0, 0, false);
      seeksChildren(next++, child.key(), Selection.Reach.NONE);
    }
    if (child.key().acts() && cascaded.add(table.name + child.key())) {
      repeats.manyRows(table, false);
      update(table, RowReach.ANY, Table.EXISTENCE | key, 0, key, false);
      seeksChildren(next, child.key(), Selection.Reach.MATCHING);
      next = effects.accesses.size();
      delete(table, RowReach.ANY, Table.EXISTENCE, 0, false);
      seeksChildren(next, child.key(), Selection.Reach.MATCHING);
      fillUnseen(table, child.key().setsDefault() ? child.key().columns() : List.of());
    }
  }

  /** Says that the access with that index looks for the children of a parent's old rows. */
  private void seeksChildren(int access, Catalog.ForeignKey key, Selection.Reach reach) {
    analysis.selections.ofKey(
        effects.accesses.get(access),
        key.columns(),
        schema.table(key.parent()),
        key.parentColumns(),
        true,
        reach);
  }

  private void share(Table child, Catalog.ForeignKey key, RowReach rows, boolean recheck) {
    add(schema.table(key.parent()), Effects.Mode.SHARE, rows, Table.EXISTENCE, 0, 0, recheck);
    analysis.selections.ofKey(
        effects.accesses.getLast(),
        key.parentColumns(),
        child,
        key.columns(),
        false,
        Selection.Reach.MATCHING);
  }

  private void add(
      Table table,
      Effects.Mode mode,
      RowReach rows,
      long uses,
      long exposed,
      long changes,
      boolean own) {
    analysis.add(new Effects.Access(table, mode, rows, uses, exposed, changes, own));
  }
}
