package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.postgres.text.Outside;
import reprise.postgres.text.Repeatable;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;
import reprise.sqltext.Token;

/**
 * Works out one statement's {@link Effects} from its tokens. It needs no grammar: every name that
 * could be a table or a routine counts as one, and a clause narrows an access to rows only if it
 * has a known, simple form.
 */
final class Analysis {
  private static final Set<String> ANALYZE = Tokens.words("analyze analyse");
  private static final Set<String> SCHEMA_WORDS =
      Tokens.words("create alter drop truncate refresh");
  private static final Set<String> DEFAULTS =
      Tokens.words("default including serial bigserial smallserial identity");

  private final Schema schema;
  private final Effects effects = new Effects();
  private final Repeats repeats = new Repeats(effects);
  private final TableNames names;
  private final Writes writes;
  private final Builtins builtins;
  private final Choices choices;
  private final Set<String> visited = new HashSet<>();
  private boolean dynamicQueries;

  /**
   * Where a statement runs.
   *
   * @param nested true for code in the catalog or in a DO block
   * @param locking true if a FOR UPDATE outside it applies to its tables
   * @param triggeredBy the table whose trigger it is in
   * @param firstRow true in a SQL function that returns only the first row of its query
   */
  private record Scope(
      boolean nested, boolean locking, @Nullable Table triggeredBy, boolean firstRow) {
    Scope(boolean nested, boolean locking, @Nullable Table triggeredBy) {
      this(nested, locking, triggeredBy, false);
    }
  }

  Analysis(Schema schema) {
    this.schema = schema;
    names = new TableNames(schema);
    writes = new Writes(this, effects, schema, repeats);
    builtins = new Builtins(effects, schema);
    choices = new Choices(effects, schema);
  }

  /** {@code foreign} is true if the text is not UTF-8, so that only its ASCII can be read. */
  Effects of(Tokens sql, boolean foreign) {
    effects.verb = Verb.of(sql);
    effects.command = sql;
    effects.withoutAfterTriggers = withoutAfterTriggers(schema, sql, foreign);
    int select = sql.find(0, Set.of("select"));
    if (select == 0 || (effects.verb == Verb.QUERY && sql.is(select, "select"))) {
      Query query = Query.around(schema, sql, select);
      effects.totallyOrdered = query.isTotallyOrdered();
      effects.leavesNoChoice = select == 0 && query.tellsApart(List.of());
    }
    if (sql.list().stream().anyMatch(token -> isObscureName(token, foreign))) {
      effects.opaque = true;
      effects.doubts.add(Doubt.UNREADABLE);
    }
    if (Outside.isReachedBy(sql)) {
      effects.doubts.add(Doubt.UNREPLAYED);
    }
    switch (effects.verb) {
      case QUERY, DATA, COPY -> {
        if (sql.is(0, "explain") && !sql.hasAny(ANALYZE)) {
          effects.doubts.add(Doubt.SERVER_STATE);
        } else if (!sql.is(0, "prepare")) {
          statement(sql);
        }
      }
      case SCHEMA, MAINTENANCE, LOCK -> new Definitions(this, effects, schema, writes).of(sql);
      case SAVEPOINT -> effects.maySubcommit = true;
      case SESSION -> builtins.sessionCommand(sql);
      default -> {}
    }
    if (runsPreparedInside(sql)) {
      dynamicQueries = true;
      effects.doubts.add(Doubt.UNREADABLE);
    }
    effects.opaqueByQueries = dynamicQueries && !effects.opaque;
    effects.opaque |= dynamicQueries;
    effects.indirect |=
        !(sql.isAny(0, Verb.CHANGES) || sql.is(0, "select"))
            || sql.is(0, "merge")
            || effects.opaque;
    effects.readsClock |= effects.opaque;
    effects.orderOpen =
        !sql.has("order", "by")
            && effects.verb != Verb.SESSION
            && !effects.opaque
            && visited.isEmpty()
            && !effects.accesses.isEmpty();
    repeats.judge();
    effects.badRows.judge(effects.accesses.size());
    choices.openUnless(!effects.anyRows || !(effects.changesRows() || effects.changesSession));
    return effects;
  }

  /** Only a plain EXECUTE is read together with the statement that it runs. */
  private static boolean runsPreparedInside(Tokens sql) {
    return (sql.is(0, "create") && sql.has("as", "execute"))
        || (sql.is(0, "explain") && sql.hasAny(ANALYZE) && sql.has("execute"));
  }

  private static Supplier<Effects> withoutAfterTriggers(
      Schema schema, Tokens sql, boolean foreign) {
    return () -> {
      var analysis = new Analysis(schema);
      analysis.writes.followsAfterTriggers = false;
      return analysis.of(sql, foreign);
    };
  }

  void routine(String name, @Nullable Table triggeredBy) {
    List<Catalog.Routine> routines = schema.routines(name);
    for (int i = 0; i < routines.size(); i++) {
      Catalog.Routine routine = routines.get(i);
      boolean isVolatile = routine.volatility().equals("v");
      if (routine.isReadable()) {
        int before = effects.accesses.size();
        String key = name + " " + i + (triggeredBy == null ? "" : " " + triggeredBy.name);
        scan(key, routine.body(), new Scope(true, false, triggeredBy, routine.firstRow()));
        boolean accesses = effects.accesses.size() > before;
        effects.manySnapshots |= isVolatile && (accesses || effects.opaque);
        effects.indirect |= isVolatile && accesses && triggeredBy == null;
      } else if (Outside.REMOTE_ROUTINES.matcher(name).matches()) {
        effects.doubts.add(Doubt.UNREPLAYED);
      } else if (routine.isCutOff()) {
        effects.opaque = true;
        effects.doubts.add(Doubt.REMOTE);
      } else if (builtins.makesValues(name)) {
        effects.doubts.add(Doubt.VOLATILE);
      } else if (!routine.volatility().equals("i") && !builtins.isPure(name)) {
        effects.opaque |= isVolatile;
        effects.readsAnything = true;
        effects.erratic = true;
        effects.doubts.add(Doubt.VOLATILE);
      }
    }
  }

  /** Takes in code from the catalog, once for each key. */
  void code(String key, String text, @Nullable Table triggeredBy) {
    scan(key, text, new Scope(true, false, triggeredBy));
  }

  /** Takes in a column's default. What it makes up is that column's, and no other's. */
  void fill(Table table, Catalog.Column column) {
    Effects made = new Analysis(schema).of(Tokens.of("SELECT " + column.fill()), false);
    String sequence = Writes.sequenceOf(column.fill());
    if (!sequence.isEmpty() || made.onlyMakesUpAValue()) {
      effects.generated.add(new Effects.Generated(table, column.name(), sequence));
      made.doubts.retainAll(Set.of(Doubt.UNREPLAYED));
    }
    if (made.changesRows()) {
      repeats.orderedValue();
    }
    effects.doubts.addAll(made.doubts);
    effects.readsSettings |= made.readsSettings;
    effects.readsUser |= made.readsUser;
    effects.asksBeforeDrawing.addAll(made.asksBeforeDrawing);
    effects.manySnapshots |= made.manySnapshots;
    effects.readsAnything |= made.readsAnything;
    if (sequence.isEmpty()) {
      effects.generated.addAll(made.generated);
    }
    effects.accesses.addAll(made.accesses);
    effects.readsClock |= made.readsClock;
    effects.opaque |= made.opaque;
  }

  private void scan(String key, String text, Scope scope) {
    if (text.isEmpty() || !visited.add(key + scope.locking + scope.firstRow)) {
      return;
    }
    Tokens body = Tokens.of(text);
    if (Outside.isInCode(text)) {
      effects.doubts.add(Doubt.UNREPLAYED);
    }
    boolean handles = body.has("exception", "when");
    effects.maySubcommit |= handles;
    effects.loose |= handles;
    for (int from = 0, to = 0; from < body.size(); from = ++to) {
      while (to < body.size() && !body.is(to, ";")) {
        to++;
      }
      Tokens sql = body.slice(from, to);
      boolean changesSchema = sql.hasAny(SCHEMA_WORDS) && !sql.is(0, "create", "or", "replace");
      if (sql.has("execute")) {
        execute(sql, body, scope);
      }
      effects.opaque |= sql.has("lock") || changesSchema || Outside.hasServerCommand(sql);
      if (changesSchema && sql.hasAny(DEFAULTS)) {
        effects.doubts.add(Doubt.UNREADABLE);
      }
      effects.unordered |= sql.has("loop") && names.readsTables(sql) && !sql.has("order", "by");
      effects.changesSession |= sql.is(0, "set");
      statement(sql, scope);
    }
  }

  private void execute(Tokens sql, Tokens body, Scope scope) {
    String command = new DynamicSql(scope.triggeredBy).commandOf(sql).orElse(null);
    if (command == null) {
      boolean queries = DynamicSql.runsOnlyQueries(body);
      dynamicQueries |= queries;
      effects.opaque |= !queries;
      effects.doubts.add(Doubt.UNREADABLE);
      return;
    }
    boolean takesRowsInTurn = sql.has("into") || sql.has("for");
    scan("command " + command, command, new Scope(true, false, null, takesRowsInTurn));
    // No stand-in reaches into a string.
    if (!Repeatable.rewrite(command).equals(command)) {
      effects.doubts.add(Doubt.VOLATILE);
    }
  }

  /** Takes in the client's own statement. */
  void statement(Tokens sql) {
    statement(sql, new Scope(false, false, null));
  }

  private void statement(Tokens sql, Scope scope) {
    boolean locking = scope.locking || sql.locksRows();
    var lone = new ArrayList<Mention>();
    for (int i = 0; i < sql.size(); i++) {
      String name = sql.name(i);
      if (Repeatable.isBody(sql, i)) {
        effects.manySnapshots = true;
        code("block " + i, sql.string(i), null);
      }
      builtins.token(sql, i);
      choices.token(sql, i, scope.nested);
      if (sql.is(i, Token.Kind.SYMBOL)) {
        routine(sql.get(i).text(), null);
      }
      routine("::" + name, null);
      int lead = sql.lead(i);
      boolean call = sql.is(i + 1, "(") && !sql.is(lead, "into") && !sql.is(lead, "copy");
      if (name.isEmpty() || sql.is(i + 1, ".") || sql.is(i, "only") || sql.is(i, "lateral")) {
        continue;
      }
      if (call) {
        if (repeats.dependsOnOrder(() -> routine(name, null))) {
          choices.callForEachRow(sql, i);
          if (sql.slice(0, i).has("update")) {
            repeats.orderedValue();
          }
        }
      } else if (names.isTable(sql, i, lead)) {
        var mention = new Mention(schema.table(name), sql, i, scope.nested, scope.triggeredBy);
        lone.add(mention);
        access(mention, sql, lead, scope, locking);
      } else if (sql.is(i - 1, ".")
          && !schema.routines(name).isEmpty()
          && !schema.hasColumn(name)) {
        // A function of a row can be called as if it were a column.
        routine(name, null);
      }
    }
    if (scope.nested) {
      choices.routineStatement(sql, scope.firstRow);
    }
    choices.merges(sql, lone);
    builtins.sums(sql, lone);
    effects.badRows.statement(schema, sql, lone, scope.nested);
  }

  private static boolean isObscureName(Token token, boolean foreign) {
    return token.kind() == Token.Kind.PREFIXED
        ? token.text().endsWith("\"")
        : foreign && token.isName() && token.text().chars().anyMatch(c -> c > 0x7F);
  }

  private void access(Mention mention, Tokens sql, int lead, Scope scope, boolean locking) {
    Table table = mention.table;
    boolean own = !scope.nested && lead <= 1;
    if (sql.is(lead - 1, "merge")) {
      writes.any(table);
      repeats.manyRows(table, own);
      for (Tokens action : sql.split("when")) {
        Tokens set = action.from(action.find(0, Set.of("set")) + 1);
        collides(writes.mayCollide(table, new Assignments(set).computed()), own);
      }
    } else if (sql.is(lead, "into") || (sql.is(lead, "copy") && sql.has("from", "stdin"))) {
      effects.fixedOrder |= own && (sql.is(0, "copy") || !names.readsTables(sql.from(lead + 2)));
      effects.unordered |= !own && names.readsTables(sql.from(lead + 2));
      // Where several rows of a query may compete for one row of a write, their order decides.
      choices.openUnless(!sql.has("do", "nothing") || !names.readsTables(sql.from(lead + 2)));
      if (names.readsTables(sql.from(lead + 2)) && mention.insertedRows().isEmpty()) {
        repeats.manyRows(table, own);
      }
      writes.insert(mention, sql, own);
    } else if (sql.is(lead, "update")) {
      Tokens conditions = mention.updateConditions();
      Assignments set = mention.assignments();
      if (conditions.is(0, "from")) {
        choices.joinedUpdate(sql, mention, conditions);
      }
      repeats.write(set.commute());
      Rows rows = mention.selected(conditions);
      long exposed = exposed(mention, conditions, rows, own);
      if (!mention.selectsOneRow(conditions)) {
        repeats.manyRows(table, own);
        choices.openUnless(!scope.firstRow || !sql.has("returning"));
        collides(writes.mayCollide(table, set.computed()), own);
      }
      writes.update(table, rows, mention.columnsUsed(), exposed, set.columns(table), own);
      if (set.usesDefault()) {
        writes.fills(table);
      }
    } else if (sql.is(lead - 1, "delete")) {
      Rows rows = mention.selected(mention.rest());
      long exposed = exposed(mention, mention.rest(), rows, own);
      if (!mention.selectsOneRow(mention.rest())) {
        repeats.manyRows(table, own);
        choices.openUnless(!scope.firstRow || !sql.has("returning"));
      }
      writes.delete(table, rows, mention.columnsUsed(), exposed, own);
    } else {
      read(mention, sql, lead, scope, locking);
    }
    for (Catalog.Relation part : table.parts) {
      scan("access " + part.oid(), part.onAccess(), new Scope(true, locking, null));
      if (!part.kind().equals("v")) {
        effects.badRows.policies(schema, table, part.onAccess());
      }
      if (part.kind().equals("f")) {
        effects.doubts.add(Doubt.REMOTE);
      } else if (part.kind().equals("m")) {
        effects.doubts.add(Doubt.MATERIALIZED);
      }
    }
  }

  private void read(Mention mention, Tokens sql, int lead, Scope scope, boolean locking) {
    boolean alone = sql.is(lead, "from") && mention.standsAlone();
    Rows rows = alone ? mention.selected(mention.rest()) : Rows.ANY;
    long uses = mention.columnsUsed();
    boolean outermost = sql.find(0, Set.of("from")) == lead && sql.locksRows();
    boolean own = !scope.nested && sql.is(0, "select") && alone && outermost;
    boolean lockedAlone = alone && outermost && mention.rest().locksRows();
    effects.accesses.add(
        new Effects.Access(
            mention.table,
            locking ? Effects.Mode.LOCK : Effects.Mode.READ,
            rows,
            uses,
            lockedAlone ? exposed(mention, mention.rest(), rows, own) : uses,
            0,
            own));
  }

  /** A locked row is read in its latest version, so only the choice of rows is open to change. */
  private static long exposed(Mention mention, Tokens conditions, Rows rows, boolean own) {
    long columns = mention.table.mentioned(conditions);
    boolean there =
        !own
            && rows instanceof Rows.Keys(var keys)
            && keys.getFirst().getFirst() instanceof Rows.Unknown(boolean exists)
            && exists;
    return there ? columns & ~mention.table.keyMask() : columns | Table.EXISTENCE;
  }

  /** The row count of the statement's own write may yet show that there was no such order. */
  private void collides(boolean mayCollide, boolean own) {
    effects.orderMatters |= mayCollide && own;
    choices.openUnless(!mayCollide || own);
  }
}
