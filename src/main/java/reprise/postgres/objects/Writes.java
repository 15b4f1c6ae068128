package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.text.Tokens;

/** Follows a write to a table into its defaults, checks, triggers and foreign keys. */
final class Writes {
  private static final Pattern NEW_IDENTIFIER =
      Pattern.compile("\\b(nextval|gen_random_uuid|uuid_generate_v\\w+|uuidv\\d)\\(");

  private final Analysis analysis;
  private final Effects effects;
  private final Schema schema;
  private final Repeats repeats;
  private final Set<String> cascaded = new HashSet<>();

  boolean followsAfterTriggers = true;

  Writes(Analysis analysis, Effects effects, Schema schema, Repeats repeats) {
    this.repeats = repeats;
    this.analysis = analysis;
    this.effects = effects;
    this.schema = schema;
  }

  /** The sequence that a default is just the next value of, or empty. */
  static String sequenceOf(String fill) {
    Tokens sql = Tokens.of(fill);
    return sql.is(0, "nextval", "(") && sql.inside(1).size() == sql.size() - 3
        ? sql.sequenceAt(2)
        : "";
  }

  void insert(Mention target, Tokens sql, boolean own) {
    Table table = target.table;
    long assigned = assignedByTriggers(table, Catalog.Trigger.INSERT);
    boolean upsert = sql.has("do", "update");
    boolean skips = sql.has("do", "nothing");
    Rows rows = (assigned & table.keyMask()) == 0 ? target.insertedKeys() : Rows.ANY;
    long uses = Table.EXISTENCE | target.columnsReturned() | usedByTriggers(table);
    effects.loose |= skips && !own;
    effects.skipsConflicts |= skips && own;
    effects.listedRows = own ? target.insertedRows().size() : effects.listedRows;
    long exposed = skips ? Table.EXISTENCE | table.uniqueMask() : 0;
    add(table, Effects.Mode.INSERT, rows, uses, exposed, Table.ALL, own);
    for (Catalog.Column column : table.all(Catalog.Relation::columns)) {
      if (!column.fill().isEmpty() && (column.derived() || target.mayOmit(column))) {
        analysis.fill(table, column);
        effects.unordered |= target.givesSometimes(column);
      }
      if (!column.fill().isEmpty()
          && (!target.mayOmit(column)
              || target.givesSometimes(column)
              || (assigned & table.mask(List.of(column.name()))) != 0)) {
        effects.given.add(generated(table, column));
      }
    }
    if (skips || table.all(Catalog.Relation::triggers).stream().anyMatch(this::maySkipRow)) {
      effects.mayDropRows.add(table);
    }
    for (Catalog.ForeignKey key : table.all(Catalog.Relation::foreignKeys)) {
      Table parent = schema.table(key.parent());
      boolean byKey =
          (assigned & table.mask(key.columns())) == 0
              && parent.key().size() == 1
              && key.parentColumns().equals(List.of(parent.key().getFirst().name()));
      share(parent, byKey ? target.inserted(key.columns(), parent.key()) : Rows.ANY);
    }
    follow(table, Catalog.Trigger.INSERT);
    if (upsert) {
      Tokens set = sql.from(sql.find(0, Set.of("do")));
      repeats.write(new Assignments(set.from(3)).commute());
      long changed = set.size() == 0 ? Table.ALL : table.mentioned(set);
      update(table, table.uniqueMask() == 0 ? rows : Rows.ANY, Table.ALL, 0, changed, false);
      fillOnConflict(table, target.rest());
    }
  }

  /** Nothing shows which of the values that a default makes up went to an upsert's updates. */
  private void fillOnConflict(Table table, Tokens clauses) {
    long defaulted =
        new Assignments(clauses.from(clauses.find(0, Set.of("do")) + 3)).defaulted(table);
    for (Catalog.Column column : table.all(Catalog.Relation::columns)) {
      if (!column.fill().isEmpty() && (defaulted & table.mask(List.of(column.name()))) != 0) {
        analysis.fill(table, column);
        if (effects.generated.contains(generated(table, column))) {
          effects.doubts.add(Doubt.GENERATED);
        }
      }
    }
  }

  private static Effects.Generated generated(Table table, Catalog.Column column) {
    return new Effects.Generated(table, column.name(), sequenceOf(column.fill()));
  }

  void update(Table table, Rows rows, long uses, long exposed, long assigned, boolean own) {
    long changes =
        assigned
            | assignedByTriggers(table, Catalog.Trigger.UPDATE)
            | table.maskWhere(Catalog.Column::derived);
    boolean moves = (changes & table.keyMask()) != 0;
    add(
        table,
        Effects.Mode.UPDATE,
        moves ? Rows.ANY : rows,
        uses | usedByTriggers(table) | table.checkedWith(changes),
        exposed,
        moves ? Table.ALL : changes,
        own && !moves);
    // A row that its own transaction wrote is checked again even if its key stays.
    table
        .all(Catalog.Relation::foreignKeys)
        .forEach(k -> share(schema.table(k.parent()), Rows.ANY));
    for (Table.Child child : table.children) {
      if ((changes & table.mask(child.key().parentColumns())) != 0) {
        cascade(child);
      }
    }
    follow(table, Catalog.Trigger.UPDATE);
  }

  void delete(Table table, Rows rows, long uses, long exposed, boolean own) {
    add(table, Effects.Mode.DELETE, rows, uses | usedByTriggers(table), exposed, Table.ALL, own);
    table.children.forEach(this::cascade);
    follow(table, Catalog.Trigger.DELETE);
  }

  /** Any kind of write to any row, as by MERGE or through a view. */
  void any(Table table) {
    if (!cascaded.add("any " + table.name)) {
      return;
    }
    effects.indirect = true;
    update(table, Rows.ANY, Table.ALL, Table.ALL, Table.ALL, false);
    delete(table, Rows.ANY, Table.ALL, Table.ALL, false);
    add(table, Effects.Mode.INSERT, Rows.ANY, Table.ALL, 0, Table.ALL, false);
    fills(table);
    follow(table, Catalog.Trigger.INSERT);
  }

  void fills(Table table) {
    table.all(Catalog.Relation::columns).stream()
        .filter(column -> !column.fill().isEmpty())
        .forEach(column -> analysis.fill(table, column));
  }

  /** What runs on a kind of write. */
  void follow(Table table, int event) {
    // The defaults of a table that the catalog lacks, such as a temporary one, may read the clock.
    effects.readsClock |= table.parts.isEmpty();
    for (Catalog.Relation part : table.parts) {
      effects.defers |= part.defers();
      if (part.hasRules()) {
        effects.opaque = true;
        effects.doubts.add(Doubt.UNREADABLE);
      }
      analysis.code("checks " + part.oid(), part.checks(), null);
      for (Catalog.Trigger trigger : part.triggers()) {
        if (trigger.is(event)) {
          fire(table, trigger);
        }
      }
    }
    tablesBehind(table).forEach(this::any);
  }

  private void fire(Table table, Catalog.Trigger trigger) {
    if (!followsAfterTriggers
        && !trigger.is(Catalog.Trigger.BEFORE)
        && !trigger.is(Catalog.Trigger.INSTEAD)) {
      return;
    }
    effects.indirect |= !trigger.is(Catalog.Trigger.ROW) || maySkipRow(trigger);
    repeats.fire(
        table,
        trigger,
        () -> {
          analysis.code(trigger.definition(), trigger.condition().text(), table);
          analysis.routine(trigger.routine(), table);
        });
    if (trigger.definition().contains(" DEFERRABLE")
        && !trigger.definition().contains(" NOT DEFERRABLE")) {
      effects.defers = true;
      effects.defersCode = true;
    }
  }

  /**
   * Whether giving many rows values of their own in these columns may break a unique key, which is
   * checked row by row, in some orders only.
   */
  boolean mayCollide(Table table, List<String> columns) {
    long computed = table.mask(columns) | assignedByTriggers(table, Catalog.Trigger.UPDATE);
    computed |= computed == 0 ? 0 : table.maskWhere(Catalog.Column::derived);
    return (computed & (table.keyMask() | table.uniqueMask())) != 0
        || tablesBehind(table).stream().anyMatch(base -> mayCollide(base, columns));
  }

  /** The tables that a view's query names. */
  private List<Table> tablesBehind(Table view) {
    return view.parts.stream()
        .filter(part -> part.kind().equals("v"))
        .flatMap(part -> Tokens.of(part.onAccess()).list().stream())
        .filter(token -> token.isName() && schema.hasTable(token.name()))
        .map(token -> schema.table(token.name()))
        .filter(table -> table != view)
        .distinct()
        .toList();
  }

  /** A row that a trigger handles in the statement's place is not counted. */
  private boolean maySkipRow(Catalog.Trigger trigger) {
    return trigger.is(Catalog.Trigger.BEFORE)
        && schema.routines(trigger.routine()).stream()
            .anyMatch(
                routine ->
                    !routine.isReadable() || Tokens.of(routine.body()).has("return", "null"));
  }

  private void cascade(Table.Child child) {
    Table table = child.table();
    long key = table.mask(child.key().columns());
    if (!child.key().acts()) {
      add(table, Effects.Mode.SHARE, Rows.ANY, Table.EXISTENCE | key, 0, 0, false);
    } else if (cascaded.add(table.name + child.key())) {
      repeats.manyRows(table, false);
      update(table, Rows.ANY, Table.EXISTENCE | key, 0, key, false);
      delete(table, Rows.ANY, Table.EXISTENCE, 0, false);
      setDefaults(table, child.key());
    }
  }

  /**
   * The catalog does not say whether a key's action is SET DEFAULT. It is taken not to be where the
   * default is a new identifier, which no parent has.
   */
  private void setDefaults(Table table, Catalog.ForeignKey key) {
    for (Catalog.Column column : table.all(Catalog.Relation::columns)) {
      if (key.columns().contains(column.name())
          && !column.fill().isEmpty()
          && !NEW_IDENTIFIER.matcher(column.fill()).find()) {
        analysis.code("default " + column.fill(), "SELECT " + column.fill(), null);
      }
    }
  }

  private void share(Table table, Rows rows) {
    add(table, Effects.Mode.SHARE, rows, Table.EXISTENCE, 0, 0, false);
  }

  private void add(
      Table table,
      Effects.Mode mode,
      Rows rows,
      long uses,
      long exposed,
      long changes,
      boolean own) {
    effects.accesses.add(new Effects.Access(table, mode, rows, uses, exposed, changes, own));
  }

  private long usedByTriggers(Table table) {
    long used = compiledTriggers(table, 0).isEmpty() ? 0 : Table.ALL;
    var bodies = new ArrayList<>(triggerBodies(table, 0));
    table.all(Catalog.Relation::triggers).forEach(trigger -> bodies.add(trigger.condition()));
    for (Tokens body : bodies) {
      used |= table.mentioned(body);
      for (int i = 0; i < body.size(); i++) {
        boolean row = body.isAny(i, Set.of("new", "old")) && !body.is(i - 1, "return");
        used |= row && (!body.is(i + 1, ".") || body.is(i + 2, "*")) ? Table.ALL : 0;
      }
    }
    return used;
  }

  private long assignedByTriggers(Table table, int event) {
    int type = event | Catalog.Trigger.BEFORE | Catalog.Trigger.ROW;
    long assigned = 0;
    for (Catalog.Trigger trigger : compiledTriggers(table, type)) {
      assigned |= table.mask(trigger.arguments());
    }
    for (Tokens body : triggerBodies(table, type)) {
      for (int i = 0; i < body.size(); i++) {
        if (body.is(i, "into")) {
          Tokens targets = body.slice(i, body.find(i, Set.of("from", ";", "values", "select")));
          assigned |=
              !targets.has("new") ? 0 : targets.has(".") ? table.mentioned(targets) : Table.ALL;
        } else if (body.is(i, "new") && body.isAny(i - 1, Tokens.BEFORE_COMMAND)) {
          assigned |= body.is(i + 1, ".") ? table.mask(List.of(body.name(i + 2))) : Table.ALL;
        } else if (body.is(i, "return") && !body.isAny(i + 1, Set.of("new", "null", "old", ";"))) {
          assigned = Table.ALL;
        }
      }
    }
    return assigned;
  }

  /** Such as {@code tsvector_update_trigger}, whose arguments name the columns that it fills. */
  private List<Catalog.Trigger> compiledTriggers(Table table, int type) {
    return table.all(Catalog.Relation::triggers).stream()
        .filter(trigger -> trigger.is(type))
        .filter(
            trigger ->
                schema.routines(trigger.routine()).stream().noneMatch(Catalog.Routine::isReadable))
        .toList();
  }

  private List<Tokens> triggerBodies(Table table, int type) {
    return table.all(Catalog.Relation::triggers).stream()
        .filter(trigger -> trigger.is(type))
        .flatMap(trigger -> schema.routines(trigger.routine()).stream())
        .map(routine -> Tokens.of(routine.body()))
        .toList();
  }
}
