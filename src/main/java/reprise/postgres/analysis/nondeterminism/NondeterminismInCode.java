package reprise.postgres.analysis.nondeterminism;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.walk.Builtins;
import reprise.postgres.analysis.walk.Scope;
import reprise.postgres.analysis.walk.Source;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.From;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Follows {@link Nondeterminism} through a trigger or a routine, step by step and through its
 * variables.
 */
record NondeterminismInCode(Nondeterminism nondeterminism) {
  private static final Set<String> TANGLES = Tokens.words("loop alias << cursor");

  private static final Expr NEW = new Expr.Name(List.of("new"), false);

  /** Whether it only computes values, as an assignment or a condition does. */
  static boolean isExpression(Command.Query query) {
    return query.isBare()
        && query.body() instanceof Command.Select select
        && select.from().isEmpty()
        && select.where() == null;
  }

  /** Follows a DO block, or a command that only calls a routine. Returns false for any other. */
  boolean followCall(Command command, Scope scope, boolean runVaries) {
    if (command instanceof Command.Block(String language, String body)
        && language.equals("plpgsql")) {
      new Run(null, 0, 0, runVaries, false)
          .follow("", body, nondeterminism.schema.parser.plPgSql(body), false);
      return true;
    }
    Expr.Call call = loneCall(command);
    List<Catalog.Routine> routines =
        call == null ? List.of() : nondeterminism.schema.routines(call.name());
    if (call == null
        || routines.isEmpty()
        || !routines.stream().allMatch(it -> it.isReadable() && !it.isAggregate())) {
      return false;
    }
    boolean given =
        nondeterminism.isIn(scope, runVaries, it -> it.terms.all(call.arguments(), scope));
    for (Catalog.Routine routine : routines) {
      boolean steered = given || hasNondeterministicDefault(routine, call);
      if (nondeterminism.isNew(routine, runVaries, steered)) {
        new Run(null, 0, 0, runVaries, steered).follow(routine);
      }
    }
    return true;
  }

  private boolean hasNondeterministicDefault(Catalog.Routine routine, Expr.Call call) {
    int parameters = routine.parameters().size();
    return (parameters == 0 || call.arguments().size() < parameters)
        && nondeterminism.decides(
            new Scope(new Scope.Context(true, null, Set.of())),
            it -> it.routines.sql(routine.appendix(), null));
  }

  /**
   * Returns the open columns of the row as the trigger leaves it.
   *
   * @param old those of OLD
   * @param row those of NEW
   */
  long fire(Table table, Catalog.Trigger trigger, long old, long row, boolean runVaries) {
    List<Catalog.Routine> routines = nondeterminism.schema.routines(trigger.routine());
    if (routines.isEmpty() || !routines.stream().allMatch(Catalog.Routine::isReadable)) {
      // Its arguments name the columns that it reads and fills. One with none may skip the row.
      long named = table.mask(trigger.arguments());
      boolean makesValues = Builtins.makesValues(trigger.routine());
      return row | (named == 0 ? (row == 0 ? 0 : Table.ALL) : makesValues || row != 0 ? named : 0);
    }
    long left = row;
    for (Catalog.Routine routine : routines) {
      var run =
          new Run(table, old, row, runVaries, trigger.seesAllRows() && (row != 0 || runVaries));
      run.follow("", trigger.condition(), nondeterminism.schema.sql(trigger.condition()), true);
      run.follow(routine);
      left |= run.row;
    }
    return trigger.is(Catalog.Trigger.ROW) ? left : row;
  }

  /** Whether a step may depend on a later one, or a variable may go by another name. */
  private static boolean isTangled(String text, Code code, boolean opensVariables) {
    Tokens sql = Tokens.of(text);
    return code.catches()
        || sql.hasAny(TANGLES)
        || (opensVariables && sql.list().stream().anyMatch(it -> it.kind() == Token.Kind.PARAMETER))
        || code.variables().stream()
            .map(name -> name.split("\\.", -1))
            .anyMatch(parts -> parts.length == 2 && sql.has(parts[0], ".", parts[1]));
  }

  private static Expr.@Nullable Call loneCall(Command command) {
    if (command instanceof Command.Wrapped(Command inner)) {
      return loneCall(inner);
    }
    if (!(command instanceof Command.Query query
        && query.isBare()
        && query.body() instanceof Command.Select select
        && select.where() == null
        && select.targets().size() == 1)) {
      return null;
    }
    Expr shown = select.targets().getFirst().value();
    if (select.from().size() == 1
        && select.from().getFirst() instanceof From.Functions functions
        && functions.calls().size() == 1
        && shown instanceof Expr.Name) {
      return functions.calls().getFirst() instanceof Expr.Call call ? call : null;
    }
    return select.from().isEmpty() && shown instanceof Expr.Call call ? call : null;
  }

  /** One run of some code. */
  private final class Run {
    private final @Nullable Table table;
    private final boolean runVaries;
    private final Set<String> openVariables = new LinkedHashSet<>();

    /** The open columns of NEW, and of OLD. */
    long row;

    private long old;

    /**
     * Whether nondeterminism may decide which of the steps from here on are run, or what they are
     * given.
     */
    private boolean steered;

    private boolean foundIsOpen;

    /** That of the code which is being followed. */
    private Scope.Context context = Scope.Context.CLIENT;

    Run(@Nullable Table table, long old, long row, boolean runVaries, boolean steered) {
      this.table = table;
      this.old = old;
      this.row = row;
      this.runVaries = runVaries;
      this.steered = steered;
    }

    void follow(Catalog.Routine routine) {
      follow(routine.name(), routine.body(), nondeterminism.schema.code(routine), false);
    }

    void follow(String routine, String text, Code code, boolean isCondition) {
      context =
          Scope.Context.of(
                  nondeterminism.schema,
                  code,
                  routine,
                  nondeterminism.schema.floatParameters(routine),
                  table)
              .withoutVariables();
      nondeterminism.mayRaise |= (runVaries || steered) && Consequences.raises(text);
      if (followSteps(text, code)
          && (isCondition || isTangled(text, code, !openVariables.isEmpty()))) {
        steered = true;
        followSteps(text, code);
      }
    }

    /** Returns whether any is nondeterministic. */
    private boolean followSteps(String text, Code code) {
      boolean any = false;
      for (int i = 0; i < code.steps().size(); i++) {
        boolean depends = follow(code.steps().get(i));
        any |= depends;
        nondeterminism.mayRaise |=
            code.guards().contains(i) && (depends || (foundIsOpen && Tokens.of(text).has("found")));
      }
      return any;
    }

    /** Returns whether the step is nondeterministic. */
    private boolean follow(Code.Step step) {
      Command command = step.command();
      boolean picks = nondeterminism.follow(command, scope(), runVaries || steered);
      Scope scope = scope();
      boolean depends =
          picks
              || nondeterminism.decides(
                  scope,
                  it ->
                      context
                          .floats()
                          .assign(step.targets(), it.run(command, scope, Locking.NONE)));
      if (depends
          && command instanceof Command.Query query
          && query.body() instanceof Command.Select select) {
        select.targets().forEach(it -> nondeterminism.noteComputed(it.value()));
      }
      if (depends || steered) {
        step.targets().forEach(this::assign);
        row |= step.use() == Code.Use.RETURN && !returnsNew(command) ? Table.ALL : 0;
      }
      // A condition has no target, and nor has a cursor. Rows that nondeterminism picks decide
      // FOUND and the row count.
      boolean maySteer =
          step.targets().isEmpty()
              && (step.use() == Code.Use.EACH_ROW
                  || (step.use() == Code.Use.NONE && command instanceof Command.Query));
      foundIsOpen |= picks;
      steered |= picks || (depends && maySteer);
      return depends;
    }

    private static boolean returnsNew(Command command) {
      return command instanceof Command.Query query
          && query.body() instanceof Command.Select select
          && select.targets().stream().map(Command.Target::value).toList().equals(List.of(NEW));
    }

    private void assign(Expr.Name target) {
      List<String> parts = target.parts();
      if (table != null && parts.contains("new")) {
        row |= parts.getLast().equals("new") ? Table.ALL : table.maskOrAll(parts.subList(1, 2));
      } else if (table != null && parts.contains("old")) {
        old = Table.ALL;
      } else {
        openVariables.add(parts.getFirst());
      }
    }

    /** Variables are sources of an outer level, so that any use of one is noted. */
    private Scope scope() {
      var scope = new Scope(context);
      if (table != null) {
        add(scope, new Source(0, "old", table, ResultFacts.of(table), true), old);
        add(scope, new Source(0, "new", table, ResultFacts.of(table), true), row);
      }
      for (String name : openVariables) {
        var columns = ResultFacts.columns(List.of(name), List.of(ValueType.PLAIN));
        var value = new ResultFacts(columns, true, ResultFacts.Order.FIXED, List.of(), true, 0);
        add(scope, new Source(0, name, null, value, false), Table.ALL);
      }
      return scope;
    }

    private void add(Scope scope, Source variable, long open) {
      scope.sources.add(variable);
      nondeterminism.inputs.put(variable, open);
    }
  }
}
