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
public record Expr(
    TypeName declared,
    Code code,
    boolean constant,
    int column,
    List<Bound> bounds,
    @Nullable Function<PgType, Expr> resolver) {

  /** Computes a value, or null for SQL's NULL. */
  public interface Code {
    @Nullable Object run(Frame frame);
  }

  /** A column compared with a constant. Only {@code =} can have several, and needs any one. */
  public record Bound(int column, String operator, List<Expr> values) {}

  static Expr constant(PgType type, Code code) {
    return new Expr(TypeName.of(type), code, true, -1, List.of(), null);
  }

  static Expr variable(TypeName declared, int column, Code code) {
    return new Expr(declared, code, false, column, List.of(), null);
  }

  static Expr unknown(Code code, Function<PgType, Expr> resolver) {
    return new Expr(TypeName.of(PgType.UNKNOWN), code, true, -1, List.of(), resolver);
  }

  public PgType type() {
    return declared.type();
  }

  public @Nullable Object value(Frame frame) {
    return code.run(frame);
  }

  public boolean isTrue(Frame frame) {
    return code.run(frame) instanceof Boolean truth && truth;
  }

  /** The same values under another type. */
  Expr relabelled(TypeName type, boolean keepsOrder) {
    return new Expr(type, code, constant, keepsOrder ? column : -1, bounds, null);
  }

  Expr withBounds(List<Bound> known) {
    return new Expr(declared, code, constant, column, known, null);
  }
}
