package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.analysis.walk.Source.Constraint;
import reprise.postgres.sql.parse.Expr;

/** Finds the parts of a condition that compare a column with something. */
final class Conditions {
  private static final Map<String, String> REVERSED =
      Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  private record Found(Term.Field field, String operator, List<Term> values) {}

  private Conditions() {}

  /** Gives those sources the constraints that follow from it. */
  static void constrain(Term condition, List<Source> sources) {
    add(of(condition), sources);
  }

  static void equate(Term left, Term right, List<Source> sources) {
    add(both("=", left, right), sources);
  }

  private static void add(Stream<Found> found, List<Source> sources) {
    found
        .filter(it -> sources.contains(it.field.source()))
        .forEach(
            it ->
                it.field
                    .source()
                    .constraints
                    .add(new Constraint(it.field.column(), it.operator, it.values)));
  }

  private static Stream<Found> of(Term condition) {
    List<Term> operands = condition.operands();
    String symbol = condition.symbol();
    if (operands.size() < 2) {
      return Stream.empty();
    }
    Term left = operands.getFirst();
    List<Term> rest = operands.subList(1, operands.size());
    return switch (symbol) {
      case "and" -> flattened(condition).stream().flatMap(Conditions::of);
      case "or" -> either(flattened(condition).stream().map(it -> of(it).toList()).toList());
      case "between and" ->
          Stream.concat(one(">=", left, rest.subList(0, 1)), one("<=", left, rest.subList(1, 2)));
      case "in" -> among(left, rest);
      case Constraint.AMONG -> one(symbol, left, rest);
      default ->
          REVERSED.containsKey(symbol) && rest.size() == 1
              ? both(symbol, left, rest.getFirst())
              : Stream.empty();
    };
  }

  /** The operands of a chain of one operator, which may be very long. */
  private static List<Term> flattened(Term chain) {
    var operands = new ArrayList<Term>();
    Term next = chain;
    for (;
        next.symbol().equals(chain.symbol()) && next.operands().size() > 1;
        next = next.operands().getFirst()) {
      operands.addAll(next.operands().subList(1, next.operands().size()).reversed());
    }
    operands.add(next);
    return operands.reversed();
  }

  private static Stream<Found> among(Term left, List<Term> items) {
    if (items.getLast().expr() instanceof Expr.Subquery) {
      return items.size() == 1 ? one(Constraint.AMONG, left, items) : Stream.empty();
    }
    return isRow(left)
        ? either(items.stream().map(it -> both("=", left, it).toList()).toList())
        : one("=", left, items);
  }

  /** The columns that each alternative equates with something. */
  private static Stream<Found> either(List<List<Found>> alternatives) {
    var common = new ArrayList<Found>();
    for (Term.Field field :
        alternatives.getFirst().stream().map(Found::field).distinct().toList()) {
      List<Found> each =
          alternatives.stream()
              .flatMap(
                  all ->
                      all.stream()
                          .filter(it -> it.field.equals(field) && it.operator.equals("="))
                          .limit(1))
              .toList();
      if (each.size() == alternatives.size()) {
        common.add(new Found(field, "=", each.stream().flatMap(it -> it.values.stream()).toList()));
      }
    }
    return common.stream();
  }

  private static Stream<Found> both(String operator, Term left, Term right) {
    int width = left.operands().size();
    if (operator.equals("=") && isRow(left) && isRow(right) && width == right.operands().size()) {
      return IntStream.range(0, width)
          .boxed()
          .flatMap(i -> sides("=", left.operands().get(i), right.operands().get(i)));
    }
    return sides(operator, left, right);
  }

  private static Stream<Found> sides(String operator, Term left, Term right) {
    return Stream.concat(
        one(operator, left, List.of(right)),
        one(REVERSED.getOrDefault(operator, ""), right, List.of(left)));
  }

  /** Under {@code transform_null_equals}, a comparison with NULL asks for the nulls. */
  private static Stream<Found> one(String operator, Term column, List<Term> values) {
    Term.Field field = column.field();
    return field != null
            && column.sources() == field.source().bit
            && !values.stream().allMatch(Conditions::isNull)
        ? Stream.of(new Found(field, operator, values))
        : Stream.empty();
  }

  private static boolean isRow(Term term) {
    return term.expr() instanceof Expr.Operator(String symbol, List<Expr> items)
        && symbol.equals("row")
        && items.stream().noneMatch(Expr::spreads);
  }

  private static boolean isNull(Term term) {
    return term.expr() instanceof Expr.Constant(String source) && source.equalsIgnoreCase("null");
  }
}
