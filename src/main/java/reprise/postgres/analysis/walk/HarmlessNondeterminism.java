package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.effects.AdvisoryKeys;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/**
 * Takes out of a call's arguments the unrecorded values that can reach no row and no result:
 * nondeterminism in a notification's payload, and the database's name in an advisory lock's key.
 * Another name gives other keys, but the same sessions still share them, unless {@link
 * AdvisoryKeys} says otherwise.
 */
public record HarmlessNondeterminism(Schema schema) {
  private static final Expr NO_VALUE = new Expr.Constant("null");
  private static final Set<String> IN_KEYS = Tokens.words("current_database current_catalog");
  private static final Set<String> IN_PAYLOADS =
      Tokens.words(
          "random gen_random_uuid clock_timestamp statement_timestamp timeofday txid_current"
              + " pg_current_xact_id pg_backend_pid current_database current_catalog");

  /** The arguments that are left to follow. */
  public List<Expr> arguments(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    if (!isBuiltIn(call)) {
      return arguments;
    }
    if (call.name().equals("pg_notify") && arguments.size() == 2) {
      return List.of(arguments.getFirst(), without(IN_PAYLOADS, arguments.getLast()));
    }
    return Builtins.isAdvisory(call.name()) ? without(IN_KEYS, arguments) : arguments;
  }

  private List<Expr> without(Set<String> functions, List<Expr> values) {
    return values.stream().map(it -> without(functions, it)).toList();
  }

  /** Stops at subqueries and at calls that may do more with a value than compute on it. */
  private Expr without(Set<String> functions, Expr value) {
    return switch (value) {
      case Expr.Call call when isBuiltIn(call) && functions.contains(call.name()) ->
          call.arguments().isEmpty() ? NO_VALUE : call;
      case Expr.Call call when isBuiltIn(call) && !schema.volatileBuiltins.contains(call.name()) ->
          new Expr.Call(
              call.name(),
              without(functions, call.arguments()),
              call.names(),
              call.distinct(),
              call.order(),
              call.withinGroup(),
              call.filter(),
              call.window());
      case Expr.Cast(Expr operand, String type, String spelling) ->
          new Expr.Cast(without(functions, operand), type, spelling);
      case Expr.Operator(String symbol, List<Expr> operands)
          when !symbol.matches("case.*|and|or|\\..*") && schema.routines(symbol).isEmpty() ->
          new Expr.Operator(symbol, without(functions, operands));
      default -> value;
    };
  }

  private boolean isBuiltIn(Expr.Call call) {
    return schema.routines(call.name()).isEmpty();
  }
}
