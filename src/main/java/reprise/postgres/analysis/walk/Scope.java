package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.BadRows;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.window.DynamicSql;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Expr;

/** One level of a statement: the names that its expressions see, and what those have shown. */
public final class Scope {
  /**
   * The code that a statement is in.
   *
   * @param nested true for code in the catalog or in a DO block
   * @param triggeredBy the table whose trigger it is in
   * @param variables as in {@link reprise.postgres.sql.parse.Code}
   * @param locals null if the values of its variables are not followed
   */
  public record Context(
      boolean nested,
      @Nullable Table triggeredBy,
      Set<String> variables,
      FloatVariables floats,
      DecimalVariables decimals,
      DynamicSql dynamic,
      @Nullable Variables locals) {
    public static final Context CLIENT = new Context(false, null, Set.of());

    public Context(boolean nested, @Nullable Table triggeredBy, Set<String> variables) {
      this(
          nested,
          triggeredBy,
          variables,
          FloatVariables.NONE,
          DecimalVariables.NONE,
          DynamicSql.OUTSIDE_CODE,
          null);
    }

    /**
     * @param routine its name, or empty for other code
     * @param floats its parameters that hold floats
     */
    public static Context of(
        Schema schema,
        Code code,
        String routine,
        List<String> floats,
        @Nullable Table triggeredBy) {
      return new Context(
          true,
          triggeredBy,
          code.variables(),
          new FloatVariables(schema, code, floats, triggeredBy),
          new DecimalVariables(schema, code, routine, triggeredBy),
          DynamicSql.in(code, routine, triggeredBy),
          null);
    }

    /** For one who makes sources of its variables. */
    public Context withoutVariables() {
      return new Context(nested, triggeredBy, Set.of(), floats, decimals, dynamic, null);
    }

    Context with(@Nullable Variables followed) {
      return new Context(nested, triggeredBy, variables, floats, decimals, dynamic, followed);
    }

    /** The type of a variable or a parameter, given what is known of it otherwise. */
    ValueType typeOf(List<String> name, ValueType known) {
      return floats.typeOf(name, known).with(ValueType.Trait.STORED).with(decimals.of(name));
    }
  }

  /**
   * A sort that a window or an aggregate puts the level's rows through, for all the others too.
   *
   * @param check the index of its call's check
   */
  record Sort(List<Term> keys, int check) {}

  /** A name or a parameter, and what it means. */
  record Mention(Expr written, Term meant) {}

  final @Nullable Scope outer;
  public final Context context;
  public final List<Source> sources = new ArrayList<>();

  /** Its WITH queries. */
  final Map<String, ResultFacts> queries = new HashMap<>();

  /** Null unless it is a query's. */
  @Nullable PartFinder parts;

  /** Null unless it is a query's, and all its columns are known. */
  @Nullable QueryResult result;

  Map<String, Expr.Window> windows = Map.of();
  List<Term> groups = List.of();

  /** Whether a group's rows may differ in those, as a ROLLUP's total does. */
  boolean groupingSets;

  /** The bits of the outer sources that it depends on. */
  long correlated;

  /** Whether the clause that is being read picks rows, as WHERE does. */
  boolean testing;

  /** Whether that clause is ORDER BY, which picks the rows that are locked first. */
  boolean sorting;

  /** Whether a plan may leave some of its rows out before it has computed on them. */
  boolean mayStop;

  /** Whether its conditions hold a subquery, which a plan may join. */
  boolean joinsSubquery;

  boolean aggregates;
  boolean hasWindows;
  final List<Sort> sortsOfWindows = new ArrayList<>(0);
  final List<Sort> sortsOfAggregates = new ArrayList<>(0);

  /** Whether it may have an aggregate whose result depends on the order of its rows. */
  boolean aggregatesInOrder;

  /** The order of the rows that its select list's functions return, or null if none does. */
  public ResultFacts.@Nullable Order sets;

  /** Whether it calls code whose runs depend on each other. */
  boolean callsInOrder;

  /** What the code does that it calls for its rows, in the clauses that have been read. */
  Choices.Runs calls = Choices.Runs.UNSEEN;

  /** The same for each source that is such a function, and runs for the rows of others. */
  final List<Choices.Runs> callingSources = new ArrayList<>(0);

  /** Whether it pairs the rows of several functions, of which one has no fixed order. */
  boolean zipsOpenSets;

  /** Those in it and its subqueries so far, if it is a write in the database's own code. */
  @Nullable List<Mention> mentions;

  /** Whether it calls code that draws values, which go to its rows in their order. */
  boolean draws;

  /** What volatile routines read that it calls. They see what their statement has written. */
  final List<Effects.Access> readByCalls = new ArrayList<>(0);

  /** The scales that its proofs took as unmixed, which an execution's arguments may belie. */
  final List<Scale> assumed = new ArrayList<>(0);

  final BadRows.Risk risk = new BadRows.Risk();

  /** Checks that need all of its clauses. */
  final List<Runnable> checks = new ArrayList<>(0);

  public Scope(Context context) {
    this(null, context);
  }

  private Scope(@Nullable Scope outer, Context context) {
    this.outer = outer;
    this.context = context;
  }

  public Scope inner() {
    return new Scope(this, context);
  }

  /** This one, and then each outer one. */
  public List<Scope> levels() {
    var levels = new ArrayList<Scope>();
    for (Scope level = this; level != null; level = level.outer) {
      levels.add(level);
    }
    return levels;
  }

  /** Follows what gives rows to one of its sources, which gets the result under these names. */
  ResultFacts source(List<String> aliases, QueryResults results, Supplier<ResultFacts> follow) {
    Supplier<ResultFacts> named = () -> results.renamed(follow.get(), aliases);
    return parts == null ? named.get() : parts.source(named);
  }

  /** Notes the sort of the call whose check comes next. */
  void sorts(List<Sort> kind, List<Term> keys) {
    if (!keys.isEmpty()) {
      kind.add(new Sort(keys, checks.size()));
    }
  }

  void returnsSet(ResultFacts.Order order) {
    zipsOpenSets |= sets != null && sets.then(order) != ResultFacts.Order.FIXED;
    sets = sets == null ? order : sets.then(order);
  }

  Term mention(Expr written, Term meant) {
    for (Scope level = context.nested() ? this : null; level != null; level = level.outer) {
      if (level.mentions != null) {
        level.mentions.add(new Mention(written, meant));
      }
    }
    return meant;
  }

  boolean picksRows() {
    return testing || sorting;
  }

  long bits() {
    return sources.stream().mapToLong(source -> source.bit).reduce(0, (a, b) -> a | b);
  }

  @Nullable ResultFacts query(String name) {
    ResultFacts own = queries.get(name);
    return own != null || outer == null ? own : outer.query(name);
  }

  /** Notes that it depends on a source of that level. */
  void refersTo(Scope level, Source source) {
    levels().stream().takeWhile(it -> it != level).forEach(it -> it.correlated |= source.bit);
  }
}
