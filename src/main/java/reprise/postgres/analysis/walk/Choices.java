package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** Finds where an aggregate or a window leaves its result to the order in which rows are found. */
public record Choices(Effects effects, Schema schema) {
  private static final Pattern GATHERS =
      Pattern.compile(
          "(string|array|jsonb?(_object)?)_agg.*|xmlagg|json_(array|object)agg|any_value");
  private static final Pattern SUMS =
      Pattern.compile("sum|avg|corr|variance|(stddev|var_|covar_|regr_(?!count)).*");
  private static final Pattern SUM_AS_FLOATS = Pattern.compile("corr|covar_.*|regr_.*");
  private static final Pattern ORDERLESS =
      Pattern.compile("(regr_)?count|every|(bool|bit)_(and|x?or)|range_(intersect_)?agg");
  private static final Set<String> PICK_ONE = Tokens.words("min max mode percentile_disc");

  /** Any other window function may tell rows that tie apart. */
  private static final Set<String> RANKS = Tokens.words("rank dense_rank percent_rank cume_dist");

  /** What shows how often code runs, from the least to the most. */
  enum Runs {
    UNSEEN,
    NOTICES,
    WRITES;

    static Runs of(CodeEffects code) {
      return code.hasEffects() ? WRITES : code.raisesNotices ? NOTICES : UNSEEN;
    }

    Runs or(Runs other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  /** Whether it is one of the server's own. */
  public static boolean isAggregate(String name) {
    return PICK_ONE.contains(name)
        || Stream.of(GATHERS, SUMS, ORDERLESS).anyMatch(it -> it.matcher(name).matches());
  }

  /** Whether an aggregate gives one result for any order of any rows. */
  boolean isOrderless(String name, List<Term> arguments) {
    ValueType type = Term.typeFrom(arguments);
    return schema.routines(name).isEmpty()
        && (ORDERLESS.matcher(name).matches()
            || (name.matches("sum|avg|min|max")
                && !isLoose(type)
                && !type.is(Trait.UNTYPED)
                && (name.matches("sum|avg") || !type.scale().mayMix())));
  }

  void openUnless(boolean settled) {
    if (!settled) {
      effects.doubts.add(Doubt.ARBITRARY);
    }
  }

  /** Notes code that runs as often as the plan, or the layout of rows, has it. */
  void leaveToServer(Runs runs) {
    openUnless(runs != Runs.WRITES);
    if (runs == Runs.NOTICES) {
      effects.badRows.raisesOnSpareRows();
    }
  }

  void aggregate(Expr.Call call, List<Term> arguments, List<Term> order, Scope scope) {
    String name = call.name();
    boolean overGroups = call.window() != null && !scope.groups.isEmpty();
    if (!overGroups && Proofs.inGroup(scope, List.of()).isOneRow()) {
      return;
    }
    List<Term> values = call.withinGroup() ? order : arguments;
    List<Term> sorted = call.distinct() ? arguments : order;
    Proofs ties =
        call.window() == null ? Proofs.inGroup(scope, sorted) : Proofs.afterGrouping(scope, sorted);
    BooleanSupplier inOrder = () -> hasOneOrder(ties, scope, call.window() != null);
    BooleanSupplier settled =
        () -> ties.looksAlike(values) || (call.window() == null && inOrder.getAsBoolean());
    ValueType type = Term.typeFrom(values);
    if (PICK_ONE.contains(name)
        || name.startsWith("range_")
        || (call.distinct() && !name.equals("count"))) {
      picksAmongEqual(type, inOrder);
    }
    if (SUMS.matcher(name).matches()) {
      // The sum of floating-point numbers depends on their order.
      effects.result.sums |= type.is(Trait.UNTYPED) || type.is(Trait.ARGUMENT);
      effects.result.sumsUntyped |= type.is(Trait.UNTYPED);
      boolean rounds =
          type.holdsFloats()
              || SUM_AS_FLOATS.matcher(name).matches()
              || Overloads.of(schema, name, values).mayMeanOwn();
      openUnless(!rounds || settled.getAsBoolean());
    } else if (name.startsWith("jsonb_object_agg") && call.window() == null) {
      // It sorts its keys, and keeps the last value of each.
      Proofs keyed =
          Proofs.inGroup(
              scope, Stream.concat(order.stream(), arguments.stream().limit(1)).toList());
      openUnless(keyed.looksAlike(arguments) || hasOneOrder(keyed, scope, false));
    } else if (gathers(name, values)) {
      openUnless(settled.getAsBoolean());
    }
  }

  /** {@code keys} are the expressions of its PARTITION BY and ORDER BY. */
  void window(String name, boolean countsRows, List<Term> keys, Scope scope) {
    boolean ranks = RANKS.contains(name) && schema.routines(name).isEmpty();
    if (countsRows || !(ranks || schema.isAggregate(name))) {
      var ties = Proofs.afterGrouping(scope, keys);
      openUnless((isGrouped(scope) && ties.isOneGroup()) || hasOneOrder(ties, scope, true));
    }
  }

  /**
   * Whether rows that tie come to an aggregate, or to a window, in one order. That order then
   * depends on all that the level's other aggregates, or windows, sort them by.
   */
  private static boolean hasOneOrder(Proofs ties, Scope scope, boolean atWindows) {
    if (ties.isOneRow() || !ties.hasOneOrder()) {
      return ties.isOneRow();
    }
    List<Scope.Sort> sorts = atWindows ? scope.sortsOfWindows : scope.sortsOfAggregates;
    if (scope.parts != null) {
      sorts.stream().map(Scope.Sort::check).forEach(scope.parts::dependsOn);
    }
    return sorts.stream().allMatch(it -> new Proofs(scope, it.keys()).hasOneOrder());
  }

  /** Of values that are equal and look different, merging keeps whichever comes first. */
  void merge(List<Term> merged, Scope scope) {
    for (Term value : merged) {
      picksAmongEqual(
          value.type(),
          () -> {
            var ties = Proofs.afterGrouping(scope, merged);
            return ties.hasOneOrder() || ties.looksAlike(List.of(value));
          });
    }
  }

  /** Notes that any one of some equal values of a type is kept, unless it is settled which. */
  void picksAmongEqual(ValueType type, BooleanSupplier settled) {
    if ((isLoose(type) || type.scale().mayMix()) && !settled.getAsBoolean()) {
      openUnless(!isLoose(type));
      assume(type.scale());
    }
  }

  /** Puts the executions in doubt in which a scale is mixed. */
  void assume(Scale scale) {
    if (scale.isConstant()) {
      openUnless(!scale.isMixed(null));
    } else if (scale.mayMix()) {
      effects.result.scales.add(scale);
    }
  }

  /** Whether equal values may look different, as a float's 0 and -0 do. */
  private static boolean isLoose(ValueType type) {
    return type.is(Trait.LOOSE) || (type.holdsFloats() && !type.isShape());
  }

  static boolean isGrouped(Scope scope) {
    return scope.aggregates || !scope.groups.isEmpty();
  }

  /** An extension may add types to those that pick one value. Any other may do anything. */
  private boolean gathers(String name, List<Term> values) {
    return GATHERS.matcher(name).matches()
        || (ORDERLESS.matcher(name).matches()
            ? Overloads.of(schema, name, values).mayMeanOwn()
            : !PICK_ONE.contains(name)
                && schema.routines(name).stream().anyMatch(Catalog.Routine::isAggregate));
  }
}
