package reprise.postgres.sql.parse;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the values of {@code TG_OP} under which a trigger's condition may hold, or fail. */
final class TriggerEvents {
  static final Set<String> ALL = Set.of("INSERT", "UPDATE", "DELETE", "TRUNCATE");
  private static final Expr VARIABLE = new Expr.Name(List.of("tg_op"), false);

  private TriggerEvents() {}

  /** Those of the events under which it may come out so. */
  static Set<String> where(Expr condition, boolean result, Set<String> events) {
    return events.stream()
        .filter(it -> !Boolean.valueOf(!result).equals(value(condition, it)))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Null if the event does not decide it. */
  private static @Nullable Boolean value(Expr condition, String event) {
    if (!(condition instanceof Expr.Operator(String symbol, List<Expr> operands))) {
      return null;
    }
    return switch (symbol) {
      case "and" -> decided(operands, event, false);
      case "or" -> decided(operands, event, true);
      case "not" -> negated(value(operands.getFirst(), event));
      case "=", "in" -> isAmong(operands, event);
      case "<>", "not in" -> negated(isAmong(operands, event));
      default -> null;
    };
  }

  private static @Nullable Boolean decided(List<Expr> operands, String event, boolean decisive) {
    Boolean result = !decisive;
    for (Expr operand : operands) {
      Boolean value = value(operand, event);
      if (value == null) {
        result = null;
      } else if (value == decisive) {
        return value;
      }
    }
    return result;
  }

  private static @Nullable Boolean isAmong(List<Expr> operands, String event) {
    List<Expr> values = operands.stream().filter(it -> !it.equals(VARIABLE)).toList();
    boolean compares =
        operands.size() == 2 ? values.size() == 1 : operands.getFirst().equals(VARIABLE);
    if (!compares
        || !values.stream().allMatch(it -> it instanceof Expr.Constant text && text.isString())) {
      return null;
    }
    return values.stream().anyMatch(it -> ((Expr.Constant) it).string().equals(event));
  }

  private static @Nullable Boolean negated(@Nullable Boolean value) {
    return value == null ? null : !value;
  }
}
