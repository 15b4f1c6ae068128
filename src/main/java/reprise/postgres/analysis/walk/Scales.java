package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** The {@link Scale} that each of the server's own operators, functions and casts gives. */
final class Scales {
  private static final Set<String> CHOOSE = Tokens.words("coalesce greatest least");

  /** They give one of the values of their first argument, or a sum or an array of those. */
  private static final Set<String> KEEP =
      Tokens.words(
          "abs sum min max nullif first_value last_value nth_value any_value array_agg unnest");

  private static final Set<String> CUT = Tokens.words("round trunc floor ceil ceiling sign div");
  private static final Pattern AVERAGE = Pattern.compile("avg|variance|(stddev|var_).*");
  private static final Set<String> INEXACT = Tokens.words("sqrt exp ln log log10 pow power");
  private static final Pattern WHOLE_FIELD =
      Pattern.compile("(year|quarter|month|week|day|hour|minute|do[wy]|iso|century|decade).*");

  private Scales() {}

  static Scale ofOperator(String symbol, List<Term> operands) {
    List<Scale> all = of(operands);
    return switch (symbol) {
      case "+", "-", "%" -> Scale.largest(all);
      case "*" -> Scale.product(all);
      case "/" -> Scale.largest(all).inexact(operands.getLast().is(Trait.VARIES));
      case "^" -> Scale.largest(all).inexact(false);
      case "array" -> Scale.either(all);
      case "[]", "[:]", "@" -> all.getFirst();
      default -> symbol.startsWith("case") ? ofChoice(results(symbol, operands)) : Scale.from(all);
    };
  }

  static Scale ofCall(String name, List<Term> arguments, Scope scope) {
    List<Scale> all = of(arguments);
    if (arguments.isEmpty()) {
      return Scale.WHOLE;
    } else if (CHOOSE.contains(name)) {
      return ofChoice(arguments);
    } else if (KEEP.contains(name)) {
      return all.getFirst();
    } else if (CUT.contains(name)) {
      return all.size() == 1 || name.equals("div")
          ? Scale.of(0)
          : roundedTo(arguments.get(1), scope);
    } else if (AVERAGE.matcher(name).matches()) {
      return Scale.MIXED;
    } else if (INEXACT.contains(name)) {
      return Scale.largest(all).inexact(false);
    }
    return switch (name) {
      case "lag", "lead" ->
          all.size() == 3 ? Scale.either(List.of(all.getFirst(), all.getLast())) : all.getFirst();
      case "mode", "percentile_disc" -> all.getLast();
      case "mod", "gcd", "lcm", "generate_series" -> Scale.largest(all);
      case "width_bucket", "array_position", "scale" -> Scale.WHOLE;
      case "to_number" -> Scale.UNIFORM;
      case "extract" ->
          arguments.getLast().expr() instanceof Expr.Constant(String words)
                  && WHOLE_FIELD.matcher(words).matches()
              ? Scale.of(0)
              : Scale.UNIFORM;
      default -> Scale.from(all);
    };
  }

  /** A choice among texts or times needs no look at its arguments. */
  private static Scale ofChoice(List<Term> choices) {
    return ValueType.either(choices.stream().map(Term::type).toList()).scale();
  }

  private static Scale roundedTo(Term digits, Scope scope) {
    return switch (digits.expr()) {
      case Expr.Constant(String source) when source.matches("\\d{1,5}") ->
          Scale.of(Integer.parseInt(source));
      case Expr.Parameter(int number) when !scope.context.nested() -> Scale.roundedTo(number - 1);
      case Expr.Cast _ -> roundedTo(digits.operands().getFirst(), scope);
      default -> digits.sources() == 0 ? Scale.UNIFORM : Scale.MIXED;
    };
  }

  /** The operands of a CASE that come after THEN and ELSE. */
  private static List<Term> results(String symbol, List<Term> operands) {
    List<String> words = List.of(symbol.split(" ", -1));
    int last = operands.size() - (words.contains("else") ? 2 : 1);
    int first = last - 2 * ((int) words.stream().filter("then"::equals).count() - 1);
    return IntStream.range(0, operands.size())
        .filter(i -> i > last || (i >= first && (last - i) % 2 == 0))
        .mapToObj(operands::get)
        .toList();
  }

  private static List<Scale> of(List<Term> terms) {
    return terms.stream().map(it -> it.type().scale()).toList();
  }
}
