package reprise.store.sql.expr;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.PgType;
import reprise.pgtypes.PgType.Family;
import reprise.pgtypes.SqlError;
import reprise.store.sql.syntax.TypeName;

/** The aggregates of a SELECT. Each folds its argument's values into a slot. */
public final class Aggregates {
  private record Fold(int slot, TypedExpr argument, BinaryOperator<Object> combine) {}

  private final List<Fold> folds = new ArrayList<>();

  /** A column that is used outside any aggregate. */
  @Nullable String bareColumn;

  /** Whether there are any. If so, no column may be used outside them. */
  public boolean arePresent() {
    if (!folds.isEmpty() && bareColumn != null) {
      throw new SqlError(
          SqlError.GROUPING, "column \"" + bareColumn + "\" must be used in an aggregate function");
    }
    return !folds.isEmpty();
  }

  /** Takes in the frame's row. */
  public void accumulate(EvaluationFrame frame) {
    for (Fold fold : folds) {
      Object value = fold.argument.value(frame);
      Object state = frame.slots[fold.slot];
      if (value != null) {
        frame.slots[fold.slot] = state == null ? value : fold.combine.apply(state, value);
      }
    }
  }

  TypedExpr add(String function, TypedExpr argument, Program program, Casts casts) {
    PgType given = argument.type();
    int slot = program.newSlot();
    if (function.equals("count")) {
      var count = TypeName.of(PgType.INT8);
      TypedExpr one = program.map(argument, count, (_, _) -> 1L);
      folds.add(new Fold(slot, one, Operators.calculation("+", PgType.INT8)));
      return TypedExpr.variable(
          count, -1, frame -> frame.slots[slot] == null ? 0L : frame.slots[slot]);
    }
    boolean sum = function.equals("sum");
    if (sum ? given.family != Family.NUMBER : given == PgType.BOOL || given == PgType.BYTEA) {
      throw Binder.noFunction(function, List.of(argument));
    }
    PgType type =
        switch (given) {
          case INT2, INT4 -> sum ? PgType.INT8 : given;
          case INT8 -> sum ? PgType.NUMERIC : given;
          case VARCHAR, UNKNOWN -> PgType.TEXT;
          default -> given;
        };
    BinaryOperator<Object> combine =
        switch (function) {
          case "sum" -> Operators.calculation("+", type);
          case "min" -> BinaryOperator.minBy(Values.order(type));
          default -> BinaryOperator.maxBy(Values.order(type));
        };
    // Of equal values, PostgreSQL keeps the last numeric, whose scale shows, and the first char.
    BinaryOperator<Object> fold =
        type == PgType.NUMERIC ? (state, value) -> combine.apply(value, state) : combine;
    folds.add(new Fold(slot, casts.convert(argument, type), fold));
    return TypedExpr.variable(TypeName.of(type), -1, frame -> frame.slots[slot]);
  }
}
