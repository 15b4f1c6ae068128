package reprise.store.sql.expr;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.PgType;
import reprise.store.sql.syntax.TypeName;

/**
 * A typed and compiled expression.
 *
 * @param constant true if it has one value for a whole execution
 * @param column the column whose value it is, with the same order and equality, or -1
 * @param bounds what must hold of columns for it to be true
 * @param resolver for an expression of unknown type, gives it the type that its context needs
 */
public record TypedExpr(
    TypeName declared,
    Code code,
    boolean constant,
    int column,
    List<Bound> bounds,
    @Nullable Function<PgType, TypedExpr> resolver) {

  /** Computes a value, or null for SQL's NULL. */
  public interface Code {
    @Nullable Object run(EvaluationFrame frame);
  }

  /** A column compared with a constant. Only {@code =} can have several, and needs any one. */
  public record Bound(int column, String operator, List<TypedExpr> values) {}

  static TypedExpr constant(PgType type, Code code) {
    return new TypedExpr(TypeName.of(type), code, true, -1, List.of(), null);
  }

  static TypedExpr variable(TypeName declared, int column, Code code) {
    return new TypedExpr(declared, code, false, column, List.of(), null);
  }

  static TypedExpr unknown(Code code, Function<PgType, TypedExpr> resolver) {
    return new TypedExpr(TypeName.of(PgType.UNKNOWN), code, true, -1, List.of(), resolver);
  }

  public PgType type() {
    return declared.type();
  }

  public @Nullable Object value(EvaluationFrame frame) {
    return code.run(frame);
  }

  public boolean isTrue(EvaluationFrame frame) {
    return code.run(frame) instanceof Boolean truth && truth;
  }

  /** The same values under another type. */
  TypedExpr relabelled(TypeName type, boolean keepsOrder) {
    return new TypedExpr(type, code, constant, keepsOrder ? column : -1, bounds, null);
  }

  TypedExpr withBounds(List<Bound> known) {
    return new TypedExpr(declared, code, constant, column, known, null);
  }
}
