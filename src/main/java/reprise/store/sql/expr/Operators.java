package reprise.store.sql.expr;

import static reprise.pgtypes.PgType.BPCHAR;
import static reprise.pgtypes.PgType.BYTEA;
import static reprise.pgtypes.PgType.TEXT;
import static reprise.pgtypes.PgType.UNKNOWN;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import reprise.pgtypes.Numerics;
import reprise.pgtypes.PgType;
import reprise.pgtypes.PgType.Family;
import reprise.pgtypes.SqlError;
import reprise.store.sql.syntax.TypeName;
import reprise.store.sql.table.StoreTable;

/** Arithmetic, comparisons and concatenation, chosen by their operands' types. */
final class Operators {
  private final Program program;
  private final Casts casts;

  Operators(Program program, Casts casts) {
    this.program = program;
    this.casts = casts;
  }

  TypedExpr binary(String operator, TypedExpr left, TypedExpr right) {
    return switch (operator) {
      case "+", "-", "*", "/", "%" -> arithmetic(operator, left, right);
      case "||" -> concatenation(left, right);
      default -> comparison(operator, left, right);
    };
  }

  TypedExpr sign(boolean negative, TypedExpr operand) {
    PgType type = operand.type();
    if (type.family != Family.NUMBER) {
      throw noOperator((negative ? "- " : "+ ") + type.sqlName, type == UNKNOWN);
    }
    Object zero = type == PgType.NUMERIC ? BigDecimal.ZERO : (Object) 0L;
    BinaryOperator<Object> function = calculation(negative ? "-" : "+", type);
    return program.map(operand, TypeName.of(type), (value, _) -> function.apply(zero, value));
  }

  /** The type in which two operands are compared. */
  static PgType comparisonType(String operator, PgType left, PgType right) {
    PgType a = left == UNKNOWN ? right : left;
    PgType b = right == UNKNOWN ? left : right;
    if (a.family != b.family) {
      throw noOperator(left, operator, right);
    }
    if (a.family == Family.STRING || a == UNKNOWN) {
      return (a == BPCHAR || b == BPCHAR) && a != TEXT && b != TEXT ? BPCHAR : TEXT;
    }
    return Casts.wider(a, b);
  }

  static BinaryOperator<Object> calculation(String operator, PgType type) {
    if (type == PgType.NUMERIC) {
      BinaryOperator<BigDecimal> function =
          switch (operator) {
            case "+" -> (a, b) -> Numerics.checked(a.add(b));
            case "-" -> (a, b) -> Numerics.checked(a.subtract(b));
            case "*" -> Numerics::multiply;
            case "/" -> (a, b) -> Numerics.divide(a, divisor(b, b.signum()));
            default -> (a, b) -> Numerics.remainder(a, divisor(b, b.signum()));
          };
      return (a, b) -> function.apply((BigDecimal) a, (BigDecimal) b);
    }
    LongBinaryOperator function =
        switch (operator) {
          case "+" -> Math::addExact;
          case "-" -> Math::subtractExact;
          case "*" -> Math::multiplyExact;
          case "/" -> (a, b) -> Math.divideExact(a, divisor(b, b));
          default -> (a, b) -> a % divisor(b, b);
        };
    return (a, b) -> {
      try {
        return type.checkRange(function.applyAsLong((Long) a, (Long) b));
      } catch (ArithmeticException _) {
        throw type.outOfRange();
      }
    };
  }

  private TypedExpr arithmetic(String operator, TypedExpr left, TypedExpr right) {
    PgType type = Casts.commonType(List.of(left, right));
    if (type != null
        && type.family == Family.TIME
        && (operator.equals("-")
            || (operator.equals("+") && (left.type() == UNKNOWN || right.type() == UNKNOWN)))) {
      throw SqlError.unsupported("the type interval");
    }
    if (type == null || type.family != Family.NUMBER) {
      throw noOperator(left.type(), operator, right.type());
    }
    return strict(
        type, casts.convert(left, type), casts.convert(right, type), calculation(operator, type));
  }

  private TypedExpr concatenation(TypedExpr left, TypedExpr right) {
    PgType type = Casts.commonType(List.of(left, right)) == BYTEA ? BYTEA : TEXT;
    if (type == TEXT && !isTextual(left.type()) && !isTextual(right.type())) {
      throw noOperator(left.type(), "||", right.type());
    }
    return strict(
        type,
        casts.convert(left, type),
        casts.convert(right, type),
        (a, b) -> concatenate((byte[]) a, (byte[]) b));
  }

  private TypedExpr comparison(String operator, TypedExpr leftOperand, TypedExpr rightOperand) {
    PgType type = comparisonType(operator, leftOperand.type(), rightOperand.type());
    TypedExpr left = casts.convert(leftOperand, type);
    TypedExpr right = casts.convert(rightOperand, type);
    Comparator<Object> order = Values.order(type);
    IntPredicate holds =
        switch (operator) {
          case "=" -> sign -> sign == 0;
          case "<>" -> sign -> sign != 0;
          case "<" -> sign -> sign < 0;
          case "<=" -> sign -> sign <= 0;
          case ">" -> sign -> sign > 0;
          default -> sign -> sign >= 0;
        };
    TypedExpr test = strict(PgType.BOOL, left, right, (a, b) -> holds.test(order.compare(a, b)));
    if (operator.equals("<>")) {
      return test;
    }
    if (left.column() >= 0 && right.constant()) {
      return test.withBounds(List.of(new TypedExpr.Bound(left.column(), operator, List.of(right))));
    }
    if (right.column() >= 0 && left.constant()) {
      String mirrored =
          operator.contains("<") ? operator.replace('<', '>') : operator.replace('>', '<');
      return test.withBounds(List.of(new TypedExpr.Bound(right.column(), mirrored, List.of(left))));
    }
    return test;
  }

  /** Null if either operand is. */
  private TypedExpr strict(
      PgType type, TypedExpr left, TypedExpr right, BinaryOperator<Object> function) {
    TypedExpr.Code first = left.code();
    TypedExpr.Code second = right.code();
    return program.computed(
        TypeName.of(type),
        left.constant() && right.constant(),
        frame -> {
          Object a = first.run(frame);
          Object b = second.run(frame);
          return a == null || b == null ? null : function.apply(a, b);
        });
  }

  private static byte[] concatenate(byte[] a, byte[] b) {
    if (a.length + b.length > StoreTable.MAX_ROW_BYTES) {
      throw StoreTable.tooLarge();
    }
    byte[] both = Arrays.copyOf(a, a.length + b.length);
    System.arraycopy(b, 0, both, a.length, b.length);
    return both;
  }

  private static boolean isTextual(PgType type) {
    return type == UNKNOWN || type.family == Family.STRING;
  }

  private static <T> T divisor(T value, long sign) {
    if (sign == 0) {
      throw new SqlError(SqlError.DIVISION_BY_ZERO, "division by zero");
    }
    return value;
  }

  private static SqlError noOperator(PgType left, String operator, PgType right) {
    return noOperator(
        left.sqlName + " " + operator + " " + right.sqlName, left == UNKNOWN && right == UNKNOWN);
  }

  private static SqlError noOperator(String signature, boolean ambiguous) {
    return ambiguous
        ? new SqlError(SqlError.AMBIGUOUS_FUNCTION, "operator is not unique: " + signature)
        : new SqlError(SqlError.UNDEFINED_FUNCTION, "operator does not exist: " + signature);
  }
}
