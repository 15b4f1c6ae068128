package reprise.store.sql.expr;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.store.sql.Inputs;
import reprise.store.sql.syntax.TypeName;

/**
 * What a statement's expressions share: the slots of a {@link Frame}, and the constant parts. Those
 * are computed once, before any row is read, which is also when PostgreSQL reports their errors.
 */
public final class Program {
  private record Step(int slot, Expr.Code code) {}

  /** A function of a value that is not null. */
  interface Mapping {
    Object apply(Object value, Frame frame);
  }

  private final List<Step> prologue = new ArrayList<>();
  private int slots;

  Program() {}

  public Frame start(Inputs inputs, @Nullable Object[] parameters) {
    var frame = new Frame(inputs, parameters, slots);
    for (Step step : prologue) {
      frame.slots[step.slot] = step.code.run(frame);
    }
    return frame;
  }

  int newSlot() {
    return slots++;
  }

  Expr computed(TypeName type, boolean constant, Expr.Code code) {
    if (!constant) {
      return Expr.variable(type, -1, code);
    }
    int slot = newSlot();
    prologue.add(new Step(slot, code));
    return new Expr(type, frame -> frame.slots[slot], true, -1, List.of(), null);
  }

  /** A function of one operand, which is null where the operand is. */
  Expr map(Expr operand, TypeName type, Mapping mapping) {
    Expr.Code code = operand.code();
    return computed(
        type,
        operand.constant(),
        frame -> {
          Object value = code.run(frame);
          return value == null ? null : mapping.apply(value, frame);
        });
  }
}
