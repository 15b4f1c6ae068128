package reprise.store.sql.expr;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.store.sql.Inputs;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.syntax.TypeName;

/**
 * What a statement's expressions share: the slots of a {@link EvaluationFrame}, and the constant
 * parts. Those are computed once, before any row is read, which is also when PostgreSQL reports
 * their errors.
 */
public final class Program {
  /** It is skipped if the slot {@code guard} holds a value. */
  private record Step(int slot, TypedExpr.Code code, int guard) {}

  private static final int NO_GUARD = -1;

  /** A function of a value that is not null. */
  interface Mapping {
    Object apply(Object value, EvaluationFrame frame);
  }

  private final List<Step> literals = new ArrayList<>();
  private final List<Step> prologue = new ArrayList<>();
  private int slots;

  private int guard = NO_GUARD;

  /** The operands that can keep the one now being bound from being evaluated, outermost first. */
  private final List<Decider> deciders = new ArrayList<>();

  private int draws;

  private record Decider(TypedExpr operand, Predicate<Object> decides, boolean draws) {
    boolean holds(EvaluationFrame frame) {
      Object value = operand.value(frame);
      return value != null && decides.test(value);
    }
  }

  Program() {}

  public EvaluationFrame start(Inputs inputs, @Nullable Object[] parameters) {
    var frame = new EvaluationFrame(inputs, parameters, slots);
    for (Step step : literals) {
      frame.slots[step.slot] = step.code.run(frame);
    }
    for (Step step : prologue) {
      if (step.guard == NO_GUARD || frame.slots[step.guard] == null) {
        frame.slots[step.slot] = step.code.run(frame);
      }
    }
    return frame;
  }

  int newSlot() {
    return slots++;
  }

  TypedExpr computed(TypeName type, boolean constant, TypedExpr.Code code) {
    if (!constant) {
      return TypedExpr.variable(type, -1, code);
    }
    int slot = newSlot();
    prologue.add(new Step(slot, code, guard));
    return new TypedExpr(type, frame -> frame.slots[slot], true, -1, List.of(), null);
  }

  /** The value of a string literal. Those are read first, and whether they are needed or not. */
  TypedExpr literal(PgType type, Function<EvaluationFrame, byte[]> text) {
    int slot = newSlot();
    literals.add(new Step(slot, frame -> type.fromText(text.apply(frame), frame.zone), NO_GUARD));
    return TypedExpr.constant(type, frame -> frame.slots[slot]);
  }

  /**
   * Binds the operands of AND, OR or COALESCE. Once a constant operand {@code decides} the result,
   * the constants in later ones are not computed, so {@code $1 = 0 OR x > 9 / $1} cannot fail.
   */
  List<TypedExpr> shortCircuit(
      List<SyntaxNode> operands, Function<SyntaxNode, TypedExpr> bind, Predicate<Object> decides) {
    int outer = guard;
    int outerDeciders = deciders.size();
    var bound = new ArrayList<TypedExpr>(operands.size());
    for (SyntaxNode node : operands) {
      int drawsBefore = draws;
      TypedExpr operand = bind.apply(node);
      var decider = new Decider(operand, decides, draws > drawsBefore);
      deciders.add(decider);
      bound.add(operand);
      if (operand.constant()) {
        int earlier = guard;
        guard = newSlot();
        TypedExpr.Code decided =
            frame ->
                decider.holds(frame) ? decider : earlier == NO_GUARD ? null : frame.slots[earlier];
        prologue.add(new Step(guard, decided, NO_GUARD));
      }
    }
    guard = outer;
    deciders.subList(outerDeciders, deciders.size()).clear();
    return bound;
  }

  /** Notes a nextval where binding now is. Returns whether evaluating a row gets to it. */
  Predicate<EvaluationFrame> draw() {
    draws++;
    List<Decider> before = List.copyOf(deciders);
    if (before.stream().anyMatch(Decider::draws)) {
      throw SqlError.unsupported("a nextval that another one may make needless");
    }
    return before.isEmpty()
        ? _ -> true
        : frame -> before.stream().noneMatch(decider -> decider.holds(frame));
  }

  /** A function of one operand, which is null where the operand is. */
  TypedExpr map(TypedExpr operand, TypeName type, Mapping mapping) {
    TypedExpr.Code code = operand.code();
    return computed(
        type,
        operand.constant(),
        frame -> {
          Object value = code.run(frame);
          return value == null ? null : mapping.apply(value, frame);
        });
  }
}
