package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Expr;

/** Follows an expression's calls: of functions, aggregates and the database's own operators. */
record Calls(Analysis analysis) {
  private static final Set<String> OVERWRITE = Set.of("set_config", "setval");
  private static final List<String> COMPARISONS = List.of("=", "<>", "<", "<=", ">", ">=");

  Term of(Expr.Call call, Scope scope) {
    String name = call.name();
    if (analysis.knows(call, scope)) {
      return Term.fixed(
          call, name + analysis.nextNumber(), analysis.builtins.resultType(name, List.of(), scope));
    }
    List<Expr> followed = new HarmlessNondeterminism(analysis.schema).arguments(call);
    if (name.equals("pg_notify") && !followed.isEmpty()) {
      analysis.effects.channels.add(followed.getFirst(), scope.context.nested());
      analysis.effects.channels.hasNondeterministicPayload |= !followed.equals(call.arguments());
    } else if (Builtins.isAdvisory(name) && !followed.isEmpty()) {
      analysis.effects.advisory.keys.note(name, !followed.equals(call.arguments()));
    }
    int checks = scope.checks.size();
    List<Term> arguments = analysis.terms.all(followed, scope);
    if (Builtins.isAdvisory(name) && !followed.isEmpty() && followed.equals(call.arguments())) {
      analysis.selections.ofAdvisoryKey(arguments, scope);
    }
    if (OVERWRITE.contains(name) && arguments.size() > 1) {
      overwrite(arguments.getFirst(), arguments.get(1), scope.checks.size() > checks, scope);
    }
    List<Term> order = analysis.terms.all(call.order(), scope);
    List<Term> filter = analysis.terms.all(call.filter(), scope);
    boolean vary = arguments.stream().anyMatch(it -> it.is(Trait.VARIES));
    CodeEffects code = run(name, vary, scope, () -> analysis.routines.call(call, arguments, scope));
    analysis.routines.call("::" + name);
    if (name.equals("nullif")) {
      operator("=", scope);
    }
    analysis.builtins.call(name, call.arguments());
    if (name.equals("current_setting")
        && Term.sourcesOf(arguments.stream().limit(1).toList()) != 0) {
      analysis.builtins.settingFromRows(call.arguments());
    }
    if (name.equals("nextval")) {
      analysis.noteDraw();
      scope.levels().forEach(level -> level.draws = true);
    }

    var operands = new ArrayList<>(arguments);
    operands.addAll(order);
    ValueType type = analysis.builtins.resultType(name, operands, scope);
    if (!analysis.schema.routines(name).isEmpty()) {
      type = ofRoutine(name, arguments, type, code, scope);
    }
    analysis.terms.texts.call(name, arguments);
    analysis.ordersRows |=
        (Builtins.returnsRows(name) && (type.is(Trait.ROUTINE) || type.is(Trait.QUERY)))
            || (!order.isEmpty() && name.matches("(array|jsonb?)_agg") && scope.context.nested());
    if (Overloads.of(analysis.schema, name, operands).mayGiveLooseValues()
        && mayPassOnLooseValues(name, code)) {
      type = type.with(Trait.LOOSE);
    }
    if (type.is(Trait.TIME)) {
      ValueType common = type;
      arguments.forEach(argument -> analysis.terms.convert(argument, common, scope));
    }
    operands.addAll(filter);
    Term term = Term.of(call, name + call.distinct(), operands, type);
    BadRowFinder.call(analysis.effects.badRows, name, term, scope);
    new ConcatenationFinder(analysis.effects.concatenations).note(term, scope, analysis.schema);

    Expr.Window window = call.window();
    if (window != null) {
      scope.hasWindows = true;
      window(call, window, scope);
    }
    if (window != null || call.withinGroup() || analysis.schema.isAggregate(name)) {
      scope.aggregates |= window == null;
      if (!analysis.choices.isOrderless(name, arguments)) {
        scope.levels().forEach(level -> level.aggregatesInOrder = true);
      }
      if (window == null && !call.withinGroup() && analysis.schema.presortsAggregates()) {
        scope.sorts(scope.sortsOfAggregates, call.distinct() ? arguments : order);
      }
      scope.checks.add(() -> analysis.choices.aggregate(call, arguments, order, scope));
      String spelling = window == null ? "" : "window " + analysis.nextNumber();
      Term aggregate = Term.of(call, spelling, List.of(term), type).over(scope.bits());
      return analysis.results.noteAggregate(aggregate, arguments);
    }
    return term;
  }

  /** A field of a row, which may be a call of a function that takes the row. */
  Term field(Expr expr, String name, Term row, Scope scope) {
    run(name, true, scope, () -> analysis.routines.call(name));
    ValueType type = fieldType(Term.typeFrom(List.of(row)), name).with(Trait.UNTYPED);
    Term term = Term.of(expr, "." + name, List.of(row), type);
    if (!analysis.schema.routines(name).isEmpty()) {
      BadRowFinder.mayFail(term, scope);
    }
    return term;
  }

  /** Leaves out the floats in a row's other fields. */
  ValueType fieldType(ValueType row, String field) {
    return row.is(Trait.FLOAT_FIELDS) && analysis.schema.catalog().exactFields().contains(field)
        ? row.without(Trait.FLOAT_FIELDS)
        : row;
  }

  /** The type of a call that may mean one of the database's own routines. */
  private ValueType ofRoutine(
      String name, List<Term> arguments, ValueType builtin, CodeEffects code, Scope scope) {
    List<String> decimals = analysis.schema.decimalParameters(name);
    // An argument that is given by its name may be in any place.
    Scale passed =
        Scale.either(
            IntStream.range(0, arguments.size())
                .filter(
                    i ->
                        decimals.contains("$" + (i + 1))
                            || (!decimals.isEmpty() && arguments.get(i).type().scale().isDecimal()))
                .mapToObj(i -> Scale.ofCast(ValueType.NUMERIC, "", arguments.get(i).type()))
                .toList());
    if (!decimals.isEmpty() && code.passable != Integer.MAX_VALUE) {
      if (!analysis.addsExactly(passed, code.passable)) {
        analysis.noteOverwrite();
        scope.levels().forEach(level -> level.callsInOrder = true);
      } else if (!scope.context.nested()
          && scope.levels().stream().anyMatch(it -> it.bits() != 0)) {
        analysis.choices.assume(passed.beyond(code.passable));
      }
    }
    var overloads = Overloads.of(analysis.schema, name, arguments);
    Scale own = overloads.scale(analysis.routines.resultScale(name).called(passed));
    boolean mayBeBuiltin = overloads.candidates().stream().anyMatch(it -> !it.own());
    return builtin
        .with(Trait.UNTYPED)
        .with(Trait.ROUTINE)
        .with(mayBeBuiltin && !overloads.mayMeanOwn() ? builtin.scale() : own);
  }

  /** Follows the database's own operators that a symbol may mean, and tells if there are any. */
  boolean operator(String symbol, Scope scope) {
    List<String> own =
        (Terms.COMPARES.matcher(symbol).matches()
                ? COMPARISONS.stream()
                : Stream.of(symbol.split(" ", 2)[0]).filter(it -> !it.matches("[a-z]+")))
            .filter(it -> !analysis.schema.routines(it).isEmpty())
            .toList();
    own.forEach(it -> run(it, true, scope, () -> analysis.routines.call(it)));
    return !own.isEmpty();
  }

  /**
   * Notes a call that gives a setting or a sequence a value, of which only the last stays.
   *
   * @param aggregated whether its arguments have an aggregate or a window
   */
  private void overwrite(Term name, Term value, boolean aggregated, Scope scope) {
    if (!(value.expr() instanceof Expr.Constant)) {
      analysis.noteOverwrite();
    }
    for (Scope level : scope.levels()) {
      if ((value.sources() & level.bits()) == 0) {
        continue;
      }
      if (level != scope || level.parts == null) {
        level.callsInOrder = true;
      } else {
        level.checks.add(
            () -> {
              var named = new Proofs(level, List.of(name));
              level.callsInOrder |=
                  !(named.isOneRow() || (aggregated && level.aggregates && named.isOneGroup()));
            });
      }
    }
  }

  /** Apart from its {@link Scale}, what a routine computes from exact values has one look. */
  private boolean mayPassOnLooseValues(String name, CodeEffects code) {
    return analysis.schema.routines(name).stream().noneMatch(Catalog.Routine::isAggregate)
        && code.reads().stream()
            .anyMatch(
                read ->
                    read.table().columnTypes().entrySet().stream()
                        .anyMatch(
                            it ->
                                it.getValue().is(Trait.LOOSE)
                                    && (read.uses() & read.table().mask(List.of(it.getKey())))
                                        != 0));
  }

  /** Follows a routine that may run for each row of this level and of the outer ones. */
  private CodeEffects run(
      String name, boolean argumentsVary, Scope scope, Supplier<CodeEffects> follow) {
    List<Catalog.Routine> routines = analysis.schema.routines(name);
    CodeEffects trace = argumentsVary ? follow.get() : analysis.withSameArguments(follow);
    if (routines.stream().anyMatch(Catalog.Routine::mayReturnRows)
        || analysis.schema.returnsSet(name)) {
      scope.returnsSet(trace.rows.order());
    } else if (Builtins.returnsRows(name)) {
      scope.returnsSet(ResultFacts.Order.FIXED);
    }
    if (routines.isEmpty()) {
      return trace;
    }
    var runs = Choices.Runs.of(trace);
    if (argumentsVary && !scope.sources.isEmpty() && analysis.schema.isTableCode(name)) {
      // A plan may take its values from an index.
      analysis.choices.leaveToServer(runs);
    }
    boolean inOrder = trace.dependsOnOrder() || (trace.overwrites && argumentsVary);
    boolean isVolatile = routines.stream().anyMatch(it -> it.volatility().equals("v"));
    for (Scope level : scope.levels()) {
      level.callsInOrder |= inOrder;
      if (level == scope || (scope.correlated & level.bits()) != 0) {
        level.calls = level.calls.or(runs);
      }
      level.draws |= trace.draws;
      level.readByCalls.addAll(isVolatile ? trace.reads() : List.of());
    }
    return trace;
  }

  private void window(Expr.Call call, Expr.Window window, Scope scope) {
    var keys = new ArrayList<Term>();
    boolean countsRows = false;
    Expr.Window part = window;
    for (int depth = 0; part != null && depth <= scope.windows.size(); depth++) {
      keys.addAll(analysis.terms.all(part.partition(), scope));
      keys.addAll(analysis.terms.all(part.order(), scope));
      analysis.terms.all(part.bounds(), scope);
      countsRows |= part.countsRows();
      part = scope.windows.get(part.base());
    }
    boolean byRows = countsRows;
    scope.sorts(scope.sortsOfWindows, keys);
    scope.checks.add(() -> analysis.choices.window(call.name(), byRows, keys, scope));
  }
}
