package reprise.postgres.sql.parse;

import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.sql.text.Tokens;

/**
 * A statement, or the statements of a routine in their written order. Any of them may run any
 * number of times, so the control flow between them is not kept.
 *
 * @param catches whether it has an exception handler
 * @param variables the names that may mean a variable even where a column has them, as a setting
 *     can decide. Each is also there behind each label and a dot.
 * @param leaves all its names and constants
 * @param guards the indexes of the steps whose results decide whether it raises an error
 * @param types what follows each variable's name in its declarations, up to its value, in their
 *     order
 */
public record Code(
    List<Step> steps,
    boolean catches,
    Set<String> variables,
    List<Expr> leaves,
    Set<Integer> guards,
    List<Map.Entry<String, Tokens>> types,
    Locals locals) {
  /** The words that name the floating-point types. */
  public static final Set<String> FLOAT_TYPES = Tokens.words("real double float float4 float8");

  public static final Set<String> DECIMAL_TYPES = Tokens.words("numeric decimal dec");

  Code(List<Step> steps, List<Expr> leaves) {
    this(steps, false, Set.of(), leaves, Set.of(), List.of(), new Locals());
  }

  /**
   * A bare expression counts as a query.
   *
   * @param targets the variables that it sets
   * @param events the values of {@code TG_OP} under which it may run
   */
  public record Step(Command command, Use use, List<Expr.Name> targets, Set<String> events) {
    Step(Command command, Use use, List<Expr.Name> targets) {
      this(command, use, targets, TriggerEvents.ALL);
    }

    Step(Command command, Use use) {
      this(command, use, List.of());
    }
  }

  /** What becomes of a step's rows. */
  public enum Use {
    /** They are the result, as of a client's statement, a view or RETURN QUERY. */
    RESULT,
    /** They are dropped, or there must be just one. */
    NONE,
    FIRST_ROW,
    /** A loop or a cursor takes them in turn. */
    EACH_ROW,
    /** The one value is the routine's. */
    RETURN,
    /** They are added to the result, maybe many times. */
    RETURN_NEXT
  }
}
