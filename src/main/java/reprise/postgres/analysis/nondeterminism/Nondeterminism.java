package reprise.postgres.analysis.nondeterminism;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Analysis;
import reprise.postgres.analysis.walk.DeepStack;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.analysis.walk.Scope;
import reprise.postgres.analysis.walk.Source;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Expr;

/**
 * Finds which of the columns that a statement writes are nondeterministic. Those are <i>open</i>,
 * and a table's {@link Table#EXISTENCE} is open if nondeterminism picks the rows.
 *
 * <p>It takes apart the forms that {@link NondeterminismInWrites} and {@link NondeterminismInCode}
 * know, and gives each part to an {@link Analysis} of its own. A part that has any nondeterminism
 * in it opens all that it writes.
 */
public final class Nondeterminism {
  /** The doubts whose causes are in the statement's text, or in the code that it reaches. */
  public static final Set<Doubt> TRACEABLE =
      EnumSet.of(
          Doubt.VOLATILE,
          Doubt.SERVER_STATE,
          Doubt.MATERIALIZED,
          Doubt.ARBITRARY,
          Doubt.SKIPS_LOCKED,
          Doubt.GENERATED,
          Doubt.CURRENT_VALUE);

  final Schema schema;
  final Effects effects;
  final NondeterminismInWrites writes = new NondeterminismInWrites(this);
  final NondeterminismInCode code = new NondeterminismInCode(this);

  /** The open columns of sources that do not hold what their tables store, such as variables. */
  final Map<Source, Long> inputs = new HashMap<>();

  /** The open columns of subqueries. */
  final Map<Source, Set<String>> openNames = new HashMap<>();

  /** Whether nondeterminism decides that code raises an error. */
  boolean mayRaise;

  /** Whether an expression does more with a nondeterministic value than pass it on. */
  boolean computes;

  /** Whether it decides that code calls {@code nextval}. */
  boolean decidesDraws;

  /** Whether it decides what code makes of its session. */
  boolean changesSession;

  private final Map<Table, Long> open;
  private final Set<Doubt> doubts;
  private final Set<List<Object>> followed = new HashSet<>();

  private Nondeterminism(
      Schema schema, Effects effects, Set<Doubt> doubts, Map<Table, Long> unknown) {
    this.schema = schema;
    this.effects = effects;
    this.doubts = doubts;
    open = new HashMap<>(unknown);
  }

  /**
   * Each table's open columns.
   *
   * @param doubts the execution's, all of them {@link #TRACEABLE}
   * @param unknown the columns whose generated values were not recorded
   */
  public static Map<Table, Long> of(
      Schema schema, Effects effects, Set<Doubt> doubts, Map<Table, Long> unknown) {
    return DeepStack.call(new Nondeterminism(schema, effects, doubts, unknown)::find);
  }

  /** Follows the clocks, the random values and the server's state, for {@link Consequences}. */
  static Nondeterminism ofMadeUpValues(Schema schema, Effects effects) {
    var found = new Nondeterminism(schema, effects, Set.of(Doubt.VOLATILE), Map.of());
    found.find();
    return found;
  }

  /** Whether only the statement's own command writes to a table, and so each row at most once. */
  public static boolean writesOnce(Effects effects, Table table) {
    List<Effects.Access> writes =
        effects.accesses.stream().filter(it -> it.table() == table && it.changes() != 0).toList();
    return writes.size() == 1 && writes.getFirst().own();
  }

  /** Code may read what the statement has written, so it is followed until no more is opened. */
  private Map<Table, Long> find() {
    List<Code.Step> steps = schema.parser.statements(effects.command.text()).steps();
    boolean chooses = doubts.contains(Doubt.ARBITRARY) || doubts.contains(Doubt.SKIPS_LOCKED);
    for (Map<Table, Long> before = null; !open.equals(before); ) {
      before = Map.copyOf(open);
      followed.clear();
      for (Effects.Generated value :
          drawsDiffer() ? effects.generation.values : Set.<Effects.Generated>of()) {
        if (value.table() != null) {
          open(value.table(), value.table().maskOrAll(List.of(value.column())));
        }
      }
      for (Code.Step step : steps) {
        var scope = new Scope(Scope.Context.CLIENT);
        if (!(step.command() instanceof Command.Execute(var arguments))) {
          follow(step.command(), scope, chooses);
        } else if (isIn(scope, chooses, it -> it.terms.all(arguments, scope))) {
          openAllWrittenBy(effects);
        }
      }
    }
    return open;
  }

  /**
   * Opens what a command writes, and tells whether nondeterminism decides which rows that is.
   *
   * @param runVaries whether nondeterminism decides if it runs, how often, or in which order
   */
  boolean follow(Command command, Scope scope, boolean runVaries) {
    if (writes.knows(command)) {
      return writes.follow(command, scope.inner(), runVaries);
    }
    if (code.followCall(command, scope, runVaries)) {
      return false;
    }
    if (!(command instanceof Command.Query query)) {
      return isIn(scope, runVaries, it -> it.run(command, scope, Locking.NONE));
    }
    Scope level = scope.inner();
    boolean picks = followWith(query.with(), level, runVaries);
    var rest =
        new Command.Query(
            new Command.With(false, List.of()),
            query.body(),
            query.order(),
            query.limits(),
            query.cutsTies(),
            query.locking());
    boolean depends = isIn(level, runVaries || picks, it -> it.run(rest, level, Locking.NONE));
    return picks || (depends && !NondeterminismInCode.isExpression(query));
  }

  /**
   * Whether there is nondeterminism in any of the queries. All that follows such a one may read it.
   */
  boolean followWith(Command.With with, Scope scope, boolean runVaries) {
    if (with.recursive()) {
      return isIn(scope, runVaries, it -> it.queries.with(with, scope));
    }
    boolean depends = false;
    for (Command.NamedQuery named : with.queries()) {
      depends |= follow(named.query(), scope, runVaries || depends);
      var alone = new Command.With(false, List.of(named));
      depends |= decides(scope, it -> it.queries.with(alone, scope));
    }
    return depends;
  }

  /**
   * Whether a part is nondeterministic. If so, or if it runs nondeterministically, what it writes
   * is opened.
   */
  boolean isIn(Scope scope, boolean runVaries, Consumer<Analysis> part) {
    Effects found = analyse(scope, part);
    boolean depends = isNondeterministic(found, scope);
    if (depends || runVaries) {
      openAllWrittenBy(found);
      mayRaise |= Consequences.mayRaise(found);
      decidesDraws |= found.generation.values.stream().anyMatch(it -> it.table() == null);
      changesSession |= found.session.changes;
    }
    return depends;
  }

  /** As {@link #isIn}, for a part whose writes are followed by themselves. */
  boolean decides(Scope scope, Consumer<Analysis> part) {
    return isNondeterministic(analyse(scope, part), scope);
  }

  /** Takes an expression that is nondeterministic. */
  void noteComputed(Expr value) {
    computes |=
        !(value instanceof Expr.Name
            || (value instanceof Expr.Call call && call.arguments().isEmpty()));
  }

  long openIn(Table table) {
    return open.getOrDefault(table, 0L);
  }

  void open(Table table, long columns) {
    if (columns != 0) {
      open.merge(table, columns, (a, b) -> a | b);
    }
  }

  /** False if the same has been followed already in this round, as in recursion. */
  boolean isNew(Object... key) {
    return followed.add(List.of(key));
  }

  private Effects analyse(Scope scope, Consumer<Analysis> part) {
    for (Source source : sources(scope)) {
      source.used = 0;
      source.usedNames.clear();
    }
    var analysis = new Analysis(schema);
    part.accept(analysis);
    return analysis.effects;
  }

  private boolean isNondeterministic(Effects part, Scope scope) {
    boolean nested = scope.context.nested();
    return part.doubts.stream().anyMatch(it -> it != Doubt.SKIPS_LOCKED || doubts.contains(it))
        || (part.writing.hasOrderlessLoop && doubts.contains(Doubt.ARBITRARY))
        || usesOpenDraws(part)
        || sources(scope).stream().anyMatch(this::usesOpenName)
        || sources(scope).stream().anyMatch(it -> (it.used & openIn(it, nested)) != 0)
        || ((nested || part.code.manySnapshots)
            && part.accesses.stream().anyMatch(it -> (it.uses() & openIn(it.table())) != 0));
  }

  /** The client's own statement does not see what it writes. */
  private long openIn(Source source, boolean nested) {
    return inputs.getOrDefault(source, nested && source.table != null ? openIn(source.table) : 0);
  }

  /** A name that is no column stands for the whole row. */
  private boolean usesOpenName(Source source) {
    Set<String> names = openNames.get(source);
    return names != null
        && source.usedNames.stream().anyMatch(it -> names.contains(it) || !source.has(it));
  }

  private boolean usesOpenDraws(Effects part) {
    boolean asks =
        !part.generation.asksBeforeDrawing.isEmpty() || !part.generation.asksAfterDrawing.isEmpty();
    return (asks && (drawsDiffer() || effects.generation.values.stream().anyMatch(this::isOpen)))
        || part.generation.values.stream().anyMatch(this::isOpen);
  }

  private boolean isOpen(Effects.Generated value) {
    Table table = value.table();
    return table == null
        ? drawsDiffer()
        : (openIn(table) & table.maskOrAll(List.of(value.column()))) != 0;
  }

  /** Recorded values go to other rows once nondeterminism picks any. */
  private boolean drawsDiffer() {
    return doubts.contains(Doubt.GENERATED)
        || doubts.contains(Doubt.CURRENT_VALUE)
        || open.values().stream().anyMatch(columns -> (columns & Table.EXISTENCE) != 0);
  }

  private void openAllWrittenBy(Effects part) {
    part.accesses.stream()
        .filter(it -> it.changes() != 0)
        .forEach(it -> open(it.table(), Table.ALL));
  }

  private static List<Source> sources(Scope scope) {
    return scope.levels().stream().flatMap(level -> level.sources.stream()).toList();
  }
}
