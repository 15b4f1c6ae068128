package reprise.postgres.analysis.walk;

import static reprise.postgres.analysis.walk.ChoiceFinder.either;
import static reprise.postgres.analysis.walk.ChoiceFinder.like;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Selection.Choice;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/**
 * Finds all the values but null that an expression may have in the rows that count. Each value on
 * the way must be of one {@link Family}, so that no conversion alters it. Null stands for any.
 */
final class ValueFinder {
  /** Bounds the work for one access, and so the size of its choices. */
  private static final int MAX_STEPS = 2000;

  private static final Set<String> ARITHMETIC = Tokens.words("+ - * / %");
  private static final Set<String> PICK_AN_ARGUMENT =
      Tokens.words("coalesce greatest least nullif");
  private static final Set<String> PICK_A_ROW = Tokens.words("min max");

  private static final Set<String> HASHES = Tokens.words("hashtext hashtextextended");

  /** Stand for any column of their families. */
  static final Column INTEGER = new Column("", 0, 20, true, "", false, false, false, null, false);

  private static final Column TEXT =
      new Column("", 0, 25, true, "", false, false, false, null, false);

  /**
   * @param column one that the values must be like
   * @param elements true for those of an array or a set
   * @param path the tables' sources whose own values depend on the answer
   */
  record Wanted(Column column, boolean elements, Set<Source> path) {
    Family family() {
      return Family.of(column).orElseThrow();
    }

    Wanted ofElements(boolean other) {
      return new Wanted(column, other, path);
    }

    /** For a value that another statement computes. */
    Wanted elsewhere() {
      return new Wanted(column, elements, Set.of());
    }
  }

  private final Analysis analysis;
  private final ChoiceFinder conditions;
  int steps;

  ValueFinder(Analysis analysis, ChoiceFinder conditions) {
    this.analysis = analysis;
    this.conditions = conditions;
  }

  boolean takeStep() {
    return ++steps <= MAX_STEPS;
  }

  @Nullable Choice of(Term term, Scope scope, Wanted wanted) {
    if (term.field() != null) {
      return wanted.elements || !takeStep() ? null : ofField(term, scope, wanted);
    }
    return switch (term.expr()) {
      case Expr.Constant(String text) -> given(new RowReach.Literal(text), wanted);
      case Expr.Parameter(int number) ->
          scope.context.nested()
              ? ofVariable(List.of("$" + number), scope, wanted)
              : given(analysis.effects.parameter(number), wanted);
      case Expr.Name(List<String> parts, boolean star) ->
          star || term.sources() != 0 ? null : ofVariable(parts, scope, wanted);
      case Expr.Cast cast -> ofCast(cast, term.operands(), scope, wanted);
      case Expr.Operator(String symbol, _) -> ofOperator(symbol, term.operands(), scope, wanted);
      case Expr.Call call -> ofCall(call.name(), term, scope, wanted);
      case Expr.Subquery(var kind, _) -> {
        QueryResult result = analysis.results.ofSubquery(term);
        yield kind == Expr.Subquery.Kind.EXISTS || result == null || result.terms.size() != 1
            ? null
            : kind == Expr.Subquery.Kind.ONE_VALUE
                ? shownBy(result, 0, wanted)
                : wanted.elements ? shownBy(result, 0, wanted.ofElements(false)) : null;
      }
    };
  }

  /** One of a result's columns. */
  @Nullable Choice shownBy(@Nullable QueryResult result, int place, Wanted wanted) {
    if (result == null || place < 0 || place >= result.terms.size() || !takeStep()) {
      return null;
    }
    Term term = result.terms.get(place);
    if (!(result.written instanceof QueryResult.Written(Source target, boolean old))) {
      return of(term, result.scope, wanted);
    }
    Column column =
        term.field() instanceof Term.Field(Source source, String name)
                && source == target
                && term.sources() == target.bit
            ? like(target.columns(), name, wanted.column)
            : null;
    return column == null || wanted.elements
        ? null
        : new Selection.Changed(Objects.requireNonNull(target.table), column, old);
  }

  private static Choice given(RowReach.Value value, Wanted wanted) {
    return wanted.elements ? new Selection.Elements(value) : new Selection.Listed(List.of(value));
  }

  /** Where a parameter is not itself what is cast, it may have got another type before. */
  private @Nullable Choice ofCast(Expr.Cast cast, List<Term> operands, Scope scope, Wanted wanted) {
    if (operands.size() != 1
        || cast.isArray() != wanted.elements
        || cast.spelling().contains("(")
        || !wanted.family().casts().contains(cast.type())) {
      return null;
    }
    Term operand = operands.getFirst();
    boolean keepsType =
        switch (operand.expr()) {
          case Expr.Constant _, Expr.Parameter _, Expr.Cast _ -> true;
          case Expr.Name _ -> operand.field() == null || wanted.family().has(operand.type().oid());
          case Expr.Operator(String symbol, _) ->
              symbol.equals("array") || ARITHMETIC.contains(symbol);
          case Expr.Call call -> HASHES.contains(call.name());
          case Expr.Subquery _ -> false;
        };
    return keepsType ? of(operand, scope, wanted) : null;
  }

  private @Nullable Choice ofOperator(
      String symbol, List<Term> operands, Scope scope, Wanted wanted) {
    if (wanted.elements) {
      return symbol.equals("array")
          ? either(operands, it -> of(it, scope, wanted.ofElements(false)))
          : null;
    } else if (operands.size() != 2 || !takeStep()) {
      return null;
    } else if (symbol.equals("[]")) {
      return operands.getFirst().expr() instanceof Expr.Name
          ? of(operands.getFirst(), scope, wanted.ofElements(true))
          : null;
    } else if (symbol.equals("||")
        && wanted.family() == Family.TEXT
        && analysis.schema.routines(symbol).isEmpty()) {
      Choice head = spelled(operands.getFirst(), scope, wanted);
      Choice tail = head == null ? null : spelled(operands.getLast(), scope, wanted);
      return head == null || tail == null ? null : new Selection.Joined(List.of(head, tail));
    } else if (!ARITHMETIC.contains(symbol)
        || wanted.family() != Family.INTEGER
        || !analysis.schema.routines(symbol).isEmpty()) {
      return null;
    }
    Choice left = of(operands.getFirst(), scope, wanted);
    Choice right = left == null ? null : of(operands.getLast(), scope, wanted);
    return left == null || right == null
        ? null
        : new Selection.Computed(symbol.charAt(0), List.of(left, right));
  }

  /** The texts of a string, or of an integer that is made into one, if the arguments give them. */
  private @Nullable Choice spelled(Term term, Scope scope, Wanted wanted) {
    Choice text = of(term, scope, new Wanted(TEXT, false, wanted.path));
    if (text != null) {
      // Alternatives get a common type, which need not be text: coalesce('07', 1) is 7.
      boolean several =
          text instanceof Selection.Either
              || (text instanceof Selection.Listed(var values) && values.size() > 1);
      return text.isGiven() && !several ? text : null;
    }
    Term bare =
        term.expr() instanceof Expr.Cast cast && cast.isPlain() && cast.type().equals("text")
            ? term.operands().getFirst()
            : term;
    // Only these surely are integers, if their values are.
    Choice number =
        bare.expr() instanceof Expr.Cast
                || ARITHMETIC.contains(bare.symbol())
                || (bare.expr() instanceof Expr.Name
                    && (bare.field() == null || bare.type().isInteger()))
            ? of(bare, scope, new Wanted(INTEGER, false, wanted.path))
            : null;
    return number == null || !number.isGiven() ? null : new Selection.Digits(List.of(number));
  }

  private @Nullable Choice ofCall(String name, Term call, Scope scope, Wanted wanted) {
    if (!analysis.schema.routines(name).isEmpty()) {
      return null;
    } else if (PICK_AN_ARGUMENT.contains(name) && !call.operands().isEmpty()) {
      return either(call.operands(), it -> of(it, scope, wanted));
    } else if (name.equals("unnest") && call.operands().size() == 1 && !wanted.elements) {
      return of(call.operands().getFirst(), scope, wanted.ofElements(true));
    } else if (HASHES.contains(name) && wanted.family() == Family.INTEGER && !wanted.elements) {
      List<Term> operands = call.operands();
      Choice text = operands.isEmpty() ? null : spelled(operands.getFirst(), scope, wanted);
      Choice seed = operands.size() == 2 ? of(operands.getLast(), scope, wanted) : null;
      List<Choice> parts = Stream.of(text, seed).filter(Objects::nonNull).toList();
      return text != null && parts.size() == operands.size() ? new Selection.Hashed(parts) : null;
    }
    Term argument = analysis.results.aggregatedBy(call);
    return argument != null
            && (wanted.elements ? name.equals("array_agg") : PICK_A_ROW.contains(name))
        ? of(argument, scope, wanted.ofElements(false))
        : null;
  }

  private @Nullable Choice ofVariable(List<String> name, Scope scope, Wanted wanted) {
    Table table = scope.context.triggeredBy();
    if (table == null || name.size() != 2 || !name.getFirst().matches("new|old")) {
      Variables variables = scope.context.locals();
      return variables == null ? null : variables.valuesOf(name, wanted);
    }
    // Each value that such a field has must show in a row change.
    Column field = wanted.elements ? null : like(table.columns(), name.getLast(), wanted.column);
    return field != null
            && new Triggers(analysis.schema, table)
                .seeOnlyStored(field, analysis.effects.handlesConflicts(table))
        ? new Selection.Changed(table, field, name.getFirst().equals("old"))
        : null;
  }

  /** A column of another source, at this level or in an outer query. */
  private @Nullable Choice ofField(Term term, Scope scope, Wanted wanted) {
    if (!(term.field() instanceof Term.Field(Source other, String name))
        || term.sources() != other.bit
        || wanted.path.contains(other)) {
      return null;
    }
    // A subquery in a write's RETURNING sees new values, which need not meet its conditions.
    Scope level =
        scope.levels().stream()
            .filter(it -> it.sources.contains(other) && (it == scope || it.parts != null))
            .findFirst()
            .orElse(null);
    if (level == null) {
      return null;
    } else if (!other.arrays.isEmpty()) {
      int place = other.placeOf(name);
      // An array of rows gives several columns.
      return place < other.arrays.size()
              && other.arrays.stream().limit(place).allMatch(ValueFinder::holdsNoRows)
          ? of(other.arrays.get(place), level, wanted.ofElements(true))
          : null;
    } else if (other.showsItsOrigins()) {
      return either(other.origins, it -> shownBy(it, other.placeOf(name), wanted));
    }
    Column theirs = like(other.columns(), name, wanted.column);
    if (theirs == null) {
      return null;
    }
    Map<Column, Choice> known = conditions.columns(other, level, wanted.path);
    return known.isEmpty() || known.containsKey(theirs)
        ? known.get(theirs)
        : ChoiceFinder.lookUp(Objects.requireNonNull(other.table), known, theirs);
  }

  private static boolean holdsNoRows(Term array) {
    return array.expr() instanceof Expr.Cast cast && ValueType.isNamedIn(Tokens.of(cast.type()));
  }
}
