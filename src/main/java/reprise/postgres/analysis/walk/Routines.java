package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.effects.ResultFacts.Order;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.window.DynamicSql;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.Locals;
import reprise.postgres.sql.text.Outside;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.Tokens;

/** Follows the database's own code: routines, views, policies and checks. Each is read once. */
public final class Routines {
  private static final CodeEffects NOTHING = new CodeEffects();
  private static final Set<String> ROW_COUNTS = Tokens.words("found row_count");
  private static final Set<Code.Use> RETURNING =
      Set.of(Code.Use.RESULT, Code.Use.RETURN, Code.Use.RETURN_NEXT);

  private final Analysis analysis;
  private final Effects effects;
  private final Schema schema;
  private final Map<List<Object>, CodeEffects> traces = new HashMap<>();
  private final Map<Table, Long> usedByPolicies = new HashMap<>();
  private final Map<String, Scale> resultScales = new HashMap<>();
  private boolean onlyFindsColumns;

  Routines(Analysis analysis) {
    this.analysis = analysis;
    effects = analysis.effects;
    schema = analysis.schema;
  }

  /** Follows every routine that has the name, with any arguments. */
  CodeEffects call(String name) {
    return call(name, null);
  }

  CodeEffects call(Expr.Call call, List<Term> arguments, Scope scope) {
    CodeEffects code = followAll(call.name(), null);
    if (call.arguments().stream().anyMatch(Expr::spreads)) {
      analysis.callers.noteUnseen(call.name());
    } else {
      analysis.callers.note(call.name(), new Callers.Site(arguments, call.names(), scope, code));
    }
    return code;
  }

  CodeEffects call(String name, @Nullable Table triggeredBy) {
    analysis.callers.noteUnseen(name);
    return followAll(name, triggeredBy);
  }

  private CodeEffects followAll(String name, @Nullable Table triggeredBy) {
    List<Catalog.Routine> routines = schema.routines(name);
    if (routines.isEmpty()) {
      return NOTHING;
    }
    return once(
        List.of("routine", name, triggeredBy == null ? "" : triggeredBy),
        () ->
            ResultFacts.unlisted(
                routines.stream()
                    .map(it -> follow(it, triggeredBy))
                    .reduce(Order::then)
                    .orElseThrow()));
  }

  /** That of the values which the routines of that name return, once they have been followed. */
  Scale resultScale(String name) {
    return resultScales.getOrDefault(name, Scale.UNKNOWN);
  }

  void block(Command.Block block) {
    effects.code.manySnapshots = true;
    if (block.language().equals("plpgsql")) {
      Code code = schema.parser.plPgSql(block.body());
      follow(block.body(), code, null, false, "", List.of(), new Variables(analysis, code, null));
    } else {
      analysis.unreadable(false);
    }
  }

  /** Follows SQL from the catalog, such as a table's checks. */
  public void sql(String text, @Nullable Table triggeredBy) {
    if (!text.isEmpty()) {
      once(
          List.of("sql", text, triggeredBy == null ? "" : triggeredBy),
          () ->
              ResultFacts.unlisted(
                  follow(text, schema.sql(text), triggeredBy, false, "", List.of(), null)));
    }
  }

  /** Follows an access to a table or a view, and gives its rows. */
  ResultFacts onAccess(Table table, Locking locking) {
    CodeEffects trace = accessTrace(table, locking);
    return table.hasKind("v") ? trace.rows : ResultFacts.of(table);
  }

  /** The columns that the policies of a table read, once an access to it has been followed. */
  long usedByPolicies(Table table) {
    if (!usedByPolicies.containsKey(table) && !onlyFindsColumns) {
      // The access is in those very policies, which have not all been read.
      Routines apart = new Analysis(schema, analysis.filling).routines;
      apart.onlyFindsColumns = true;
      apart.accessTrace(table, Locking.NONE);
      usedByPolicies.put(table, apart.usedByPolicies(table));
    }
    return usedByPolicies.getOrDefault(table, 0L);
  }

  /** The tables that a view reads, through other views too. */
  List<Table> tablesBehind(Table view) {
    return view.hasKind("v")
        ? accessTrace(view, Locking.NONE).accesses.stream()
            .map(Effects.Access::table)
            .filter(table -> table != view)
            .distinct()
            .toList()
        : List.of();
  }

  private CodeEffects accessTrace(Table table, Locking locking) {
    return once(List.of("access", table, locking), () -> followAccess(table, locking));
  }

  /** A view's query comes first in its code. The rest are conditions on the table's rows. */
  private ResultFacts followAccess(Table table, Locking locking) {
    var scope = new Scope(new Scope.Context(true, null, Set.of()));
    var rows = new Source(analysis.nextNumber(), table.name, table, ResultFacts.of(table), true);
    table.definitions.forEach(part -> rows.aliases.add(part.name()));
    scope.sources.add(rows);
    scope.mayStop = !table.withCode().isEmpty();
    var queries = new ArrayList<ResultFacts>();
    int allSteps = 0;
    for (Catalog.Relation part : table.withCode()) {
      noteText(part.onAccess());
      List<Code.Step> steps = schema.sql(part.onAccess()).steps();
      allSteps += steps.size();
      int first = part.kind().equals("v") && !steps.isEmpty() ? 1 : 0;
      if (first == 1) {
        queries.add(analysis.run(steps.getFirst().command(), new Scope(scope.context), locking));
      }
      CodeEffects conditions =
          analysis.trace(
              () ->
                  steps.stream()
                      .skip(first)
                      .forEach(it -> analysis.run(it.command(), scope, Locking.NONE)));
      // The plan decides on which rows a policy is tested.
      analysis.choices.leaveToServer(Choices.Runs.of(conditions));
    }
    BadRowFinder.conclude(effects.badRows, scope);
    usedByPolicies.put(table, rows.used & ~Table.EXISTENCE);
    if (queries.size() != 1 || !table.isOneRelation()) {
      return ResultFacts.of(table).ordered(Order.UNKNOWN, null);
    }
    ResultFacts query = queries.getFirst();
    ResultFacts shown = viewRows(table, allSteps == 1 ? query : query.with(null));
    if (table.isAsInCatalog()) {
      analysis.results.noteSame(shown, query);
    }
    return shown;
  }

  private static ResultFacts viewRows(Table view, ResultFacts query) {
    ResultFacts listed = ResultFacts.of(view);
    if (!listed.complete()) {
      return ResultFacts.unlisted(query.order());
    }
    List<String> names = List.copyOf(listed.columns().keySet());
    return listed.ordered(query.order(), query.renamed(names).key()).with(query.parts());
  }

  private CodeEffects once(List<Object> key, Supplier<ResultFacts> follow) {
    CodeEffects known = traces.get(key);
    CodeEffects trace = known == null ? new CodeEffects() : known;
    traces.put(key, trace);
    analysis.trace(trace, () -> trace.rows = known == null ? follow.get() : known.rows);
    analysis.nested.runs(trace);
    return trace;
  }

  /** Gives the order of the rows that the routine returns. */
  private Order follow(Catalog.Routine routine, @Nullable Table triggeredBy) {
    String name = routine.name();
    boolean isVolatile = routine.volatility().equals("v");
    boolean immutable = routine.volatility().equals("i");
    effects.code.routines.add(routine);
    if (routine.isReadable()) {
      var order = new Order[1];
      Code code = schema.code(routine);
      CodeEffects trace =
          analysis.trace(
              () ->
                  order[0] =
                      follow(
                          routine.body(),
                          code,
                          triggeredBy,
                          routine.firstRow(),
                          name,
                          schema.floatParameters(name),
                          new Variables(analysis, code, routine)));
      boolean accesses = !trace.accesses.isEmpty();
      effects.code.manySnapshots |= isVolatile && (accesses || effects.code.opaque);
      effects.writing.indirect |= isVolatile && accesses && triggeredBy == null;
      return order[0];
    }
    if (Outside.REMOTE_ROUTINES.matcher(name).matches()) {
      effects.doubts.add(Doubt.UNREPLAYED);
    } else if (routine.isCutOff()) {
      effects.code.opaque |= !immutable;
      effects.doubts.add(Doubt.REMOTE);
    } else if (routine.language().startsWith("pl") && Outside.isInForeignCode(routine.body())) {
      effects.code.opaque |= !immutable;
      effects.doubts.add(Doubt.UNREPLAYED);
    } else if (name.equals("lo_manage")) {
      effects.largeObjects.call("lo_unlink");
    } else if (Builtins.makesValues(name)) {
      effects.doubts.add(Doubt.VOLATILE);
    } else if (Builtins.setsSetting(name) && routine.language().equals("c")) {
      effects.session.changes = true;
    } else if (!immutable && !Builtins.isPure(name)) {
      if (isVolatile && routine.language().equals("c")) {
        analysis.mayWriteRows();
      } else {
        effects.code.opaque |= isVolatile;
      }
      effects.code.readsAnything = true;
      effects.generation.erratic = true;
      effects.doubts.add(Doubt.VOLATILE);
    }
    // Its arguments decide such a one's rows, as they do a built-in's.
    analysis.ordersRows |= !immutable && schema.returnsSet(name);
    return immutable && schema.returnsSet(name) ? Order.FIXED : Order.UNKNOWN;
  }

  /**
   * @param firstRow true if only the first row of its result is taken
   * @param routine its name, or empty for other code
   * @param floats its parameters that hold floats
   * @return the order of its result's rows
   */
  private Order follow(
      String text,
      Code code,
      @Nullable Table triggeredBy,
      boolean firstRow,
      String routine,
      List<String> floats,
      @Nullable Variables variables) {
    noteText(text);
    effects.handlers.maySubcommit |= code.catches();
    effects.locking.mayWaitWithoutKeeping |= code.catches();
    effects.handlers.catchesConflicts |=
        code.catches() && CaughtErrors.includeConflicts(Tokens.of(text));
    effects.handlers.catchesDeadlocks |=
        code.catches() && CaughtErrors.includeDeadlocks(Tokens.of(text));
    if (code.catches() && CaughtErrors.keepCancels(Tokens.of(text))) {
      effects.doubts.add(Doubt.CAUGHT_CANCEL);
    }
    var order = new Order[1];
    var context = Scope.Context.of(schema, code, routine, floats, triggeredBy).with(variables);
    CodeEffects trace = analysis.trace(() -> order[0] = steps(code, context, firstRow, routine));
    if (!trace.writes.isEmpty()) {
      analysis.noteWatching(Tokens.of(text).hasAny(ROW_COUNTS), code.catches());
    }
    if (code.catches() && trace.mayMeetBadRows) {
      CaughtErrors.Use use = CaughtErrors.useIn(Tokens.of(text));
      analysis.choices.openUnless(use != CaughtErrors.Use.VALUE);
      effects.handlers.raisesCaughtError |= use == CaughtErrors.Use.MESSAGE;
    }
    effects.generation.mayUndoDraws |= code.catches() && trace.draws;
    effects.handlers.showsRefusedRow |=
        code.catches()
            && trace.draws
            && CaughtErrors.showRows(Tokens.of(text), effects.code.routines);
    return order[0];
  }

  private Order steps(Code code, Scope.Context context, boolean firstRow, String routine) {
    var results = new ArrayList<Order>();
    var returned = new ArrayList<Scale>();
    var followed = new ArrayList<CodeEffects>();
    for (Code.Step step : code.steps()) {
      var trace = new CodeEffects();
      analysis.trace(trace, () -> trace.rows = run(step, code, context));
      ResultFacts rows = trace.rows;
      followed.add(trace);
      if (context.locals() != null) {
        context
            .locals()
            .note(step.command() instanceof Command.Wrapped ? null : analysis.results.of(rows));
      }
      context.floats().assign(step.targets(), rows);
      context.decimals().assign(step.targets(), rows);
      analysis.terms.texts.assign(step, rows, code, context);
      if (RETURNING.contains(step.use()) && !rows.columns().isEmpty()) {
        returned.add(rows.valueType().scale());
      }
      Order order = rows.order();
      boolean hasRows = WriteCommands.returnsRows(step.command());
      switch (step.use()) {
        case FIRST_ROW -> analysis.choices.openUnless(order == Order.FIXED);
        case RESULT -> {
          analysis.choices.openUnless(!firstRow || !hasRows || order == Order.FIXED);
          results.addAll(hasRows ? List.of(order) : List.of());
        }
        case RETURN_NEXT -> results.add(order == Order.FIXED ? order : Order.UNKNOWN);
        case NONE, RETURN, EACH_ROW -> {}
      }
      analysis.ordersRows |= schema.returnsSet(routine) && ordersRows(step, rows, results.size());
    }
    judgeLoops(code, followed);
    if (!routine.isEmpty()) {
      returned.addAll(context.decimals().ofOutputs(schema.decimalParameters(routine)));
      Scale scale = returned.isEmpty() ? Scale.UNKNOWN : Scale.either(returned);
      resultScales.merge(routine, scale, (a, b) -> Scale.either(List.of(a, b)));
    }
    return results.stream().allMatch(Order.FIXED::equals)
        ? Order.FIXED
        : results.size() == 1 ? results.getFirst() : Order.UNKNOWN;
  }

  private ResultFacts run(Code.Step step, Code code, Scope.Context context) {
    return analysis.nested.statement(
        () ->
            step.command() instanceof Command.Dynamic dynamic
                ? execute(dynamic, new Scope(context), () -> DynamicSql.runsOnlyQueries(code))
                : analysis.run(step.command(), new Scope(context), Locking.NONE));
  }

  /** Puts the code in doubt if a loop or a cursor takes rows in an order that may matter. */
  private void judgeLoops(Code code, List<CodeEffects> steps) {
    for (int i = 0; i < steps.size(); i++) {
      Locals.Loop loop = code.locals().independentLoops.get(i);
      if (code.steps().get(i).use() == Code.Use.EACH_ROW
          && steps.get(i).rows.order() != Order.FIXED
          && (loop == null || !new LoopOrder(analysis, loop).isOrderless(steps, i))) {
        analysis.choices.openUnless(false);
        effects.generation.unordered = true;
      }
    }
  }

  /** Whether a step of a routine that has that many results so far gives rows in some order. */
  private static boolean ordersRows(Code.Step step, ResultFacts rows, int results) {
    boolean one =
        rows.isOneRow()
            || (step.command() instanceof Command.Query it
                && it.limits().equals(List.of(new Expr.Constant("1"))));
    return step.use() == Code.Use.RETURN_NEXT
        || (step.use() == Code.Use.RESULT && (results > 1 || !(one || rows.order() == Order.OPEN)));
  }

  private void noteText(String code) {
    analysis.noteWords(code);
    if (Outside.isInCode(code)) {
      effects.doubts.add(Doubt.UNREPLAYED);
    }
    boolean commandsServer = Outside.hasServerCommand(Tokens.of(code));
    effects.code.commandsServer |= commandsServer;
    effects.code.opaque |= commandsServer;
  }

  /** {@code onlyQueries} tells whether a command that cannot be read looks like a plain query. */
  ResultFacts execute(Command.Dynamic dynamic, Scope scope, BooleanSupplier onlyQueries) {
    analysis.terms.of(dynamic.text(), scope);
    List<Term> arguments = analysis.terms.all(dynamic.arguments(), scope);
    if (DynamicSql.defines(dynamic.text()) && analysis.skipsDefinition()) {
      return ResultFacts.unlisted(Order.FIXED);
    }
    String command = scope.context.dynamic().commandOf(dynamic.text()).orElse(null);
    if (command == null) {
      analysis.unreadable(onlyQueries.getAsBoolean());
      // The doubt covers the order too.
      return ResultFacts.unlisted(Order.FIXED);
    }
    // A quoted value gets the type of its place.
    effects.times.readsTextAsTime |= !(dynamic.text() instanceof Expr.Constant);
    // No stand-in reaches into a string.
    if (!Repeatable.rewrite(command).equals(command)) {
      effects.doubts.add(Doubt.VOLATILE);
    }
    List<String> floats =
        IntStream.range(0, arguments.size())
            .filter(i -> arguments.get(i).type().holdsFloats())
            .mapToObj(i -> "$" + (i + 1))
            .toList();
    return once(
            List.of("command", command, floats),
            () ->
                ResultFacts.unlisted(
                    follow(
                        command, schema.parser.statements(command), null, false, "", floats, null)))
        .rows;
  }
}
