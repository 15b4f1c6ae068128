package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.keys.Times;
import reprise.postgres.analysis.tables.Selection.Moment;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** Reads a time that is compared with a column: the clock or a given one, moved by intervals. */
record MomentFinder(Analysis analysis, Scope scope, long type) {
  private static final Set<String> CLOCKS =
      Tokens.words("now current_timestamp transaction_timestamp");
  private static final Set<String> LOCAL_CLOCKS = Tokens.words("localtimestamp current_date");
  private static final Set<String> TYPES = Tokens.words("timestamp timestamptz date");

  /** With no field and no precision, which would cut it. */
  private static final Pattern INTERVAL = Pattern.compile("interval( '[^']*'| \\$\\d+)?");

  /** Null if it is anything else. */
  @Nullable Moment of(Expr time) {
    var less = new ArrayList<RowReach.Value>();
    var plus = new ArrayList<RowReach.Value>();
    Expr rest = time;
    while (rest instanceof Expr.Operator(String symbol, List<Expr> operands)) {
      RowReach.Value interval =
          operands.size() == 2
                  && symbol.matches("[+-]")
                  && analysis.schema.routines(symbol).isEmpty()
                  && operands.getLast() instanceof Expr.Cast cast
                  && INTERVAL.matcher(cast.spelling()).matches()
              ? given(cast.operand())
              : null;
      if (interval == null) {
        return null;
      }
      (symbol.equals("-") ? less : plus).add(interval);
      rest = operands.getFirst();
    }
    boolean converted = !less.isEmpty() || !plus.isEmpty();
    if (rest instanceof Expr.Cast cast && cast.isPlain() && TYPES.contains(cast.type())) {
      boolean zoned = cast.type().equals("timestamptz") || cast.spelling().contains("with time");
      converted = cast.type().equals("date") || zoned != (type == Times.ZONED);
      rest = cast.operand();
    } else if (rest instanceof Expr.Call call
        && call.arguments().isEmpty()
        && (CLOCKS.contains(call.name()) || LOCAL_CLOCKS.contains(call.name()))
        && analysis.schema.routines(call.name()).isEmpty()) {
      converted = type != Times.ZONED || LOCAL_CLOCKS.contains(call.name());
      return new Moment(null, type, converted, less, plus);
    }
    RowReach.Value value = given(rest);
    return value == null ? null : new Moment(value, type, converted, less, plus);
  }

  private RowReach.@Nullable Value given(Expr value) {
    return switch (value) {
      case Expr.Constant(String text) -> new RowReach.Literal(text);
      case Expr.Parameter(int number) when !scope.context.nested() ->
          analysis.effects.parameter(number);
      default -> null;
    };
  }
}
