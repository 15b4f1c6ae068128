package reprise.store.sql.expr;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.Numerics;
import reprise.pgtypes.PgType;
import reprise.pgtypes.PgType.Family;
import reprise.pgtypes.SqlError;
import reprise.pgtypes.Timestamps;
import reprise.pgtypes.Utf8;
import reprise.store.sql.syntax.TypeName;

/** PostgreSQL's conversions between types. */
final class Casts {
  private final Program program;

  Casts(Program program) {
    this.program = program;
  }

  /** The type that a list's items convert to, or null if they are of different families. */
  static @Nullable PgType commonType(List<TypedExpr> items) {
    PgType common = PgType.UNKNOWN;
    for (TypedExpr item : items) {
      PgType type = item.type();
      if (common == PgType.UNKNOWN) {
        common = type;
      } else if (type != PgType.UNKNOWN && type.family != common.family) {
        return null;
      } else if (type != PgType.UNKNOWN && type.family != Family.STRING) {
        common = wider(common, type);
      }
    }
    return common == PgType.UNKNOWN ? PgType.TEXT : common;
  }

  static PgType wider(PgType a, PgType b) {
    return a.compareTo(b) > 0 ? a : b;
  }

  /** As when a value is stored in a column. {@code place} names the column or the clause. */
  TypedExpr assign(TypedExpr value, TypeName target, String place) {
    if (!assignable(value.type(), target.type())) {
      throw new SqlError(
          SqlError.TYPE_MISMATCH,
          "%s must be type %s, not type %s"
              .formatted(place, target.type().sqlName, value.type().sqlName));
    }
    return fit(convert(value, target.type()), target, false);
  }

  TypedExpr explicit(TypedExpr value, TypeName target) {
    PgType from = value.type();
    PgType to = target.type();
    if (!assignable(from, to)
        && from.family != Family.STRING
        && !(from == PgType.BOOL && to == PgType.INT4)
        && !(from == PgType.INT4 && to == PgType.BOOL)) {
      throw new SqlError("42846", "cannot cast type " + from.sqlName + " to " + to.sqlName);
    }
    return fit(convert(value, to), target, true);
  }

  /** Converts to a type that the caller knows is allowed. */
  TypedExpr convert(TypedExpr value, PgType to) {
    PgType from = value.type();
    if (value.resolver() != null) {
      return value.resolver().apply(to);
    }
    if (from == to) {
      return value;
    }
    var target = TypeName.of(to);
    if (from.isInteger() && to.isInteger() && to.size > from.size) {
      return value.relabelled(target, true);
    }
    if (from.family == Family.STRING && to.family == Family.STRING && from != PgType.BPCHAR) {
      return value.relabelled(target, to != PgType.BPCHAR);
    }
    return program.map(value, target, mapping(from, to));
  }

  private static boolean assignable(PgType from, PgType to) {
    return from == PgType.UNKNOWN || from.family == to.family || to.family == Family.STRING;
  }

  private static Program.Mapping mapping(PgType from, PgType to) {
    if (to.family == Family.STRING) {
      return switch (from) {
        case BPCHAR ->
            (value, _) -> Arrays.copyOf((byte[]) value, Utf8.trimmedLength((byte[]) value));
        case BOOL -> (value, _) -> value.toString().getBytes(UTF_8);
        default -> (value, frame) -> from.toText(value, frame.zone);
      };
    }
    return switch (from) {
      case BPCHAR, VARCHAR, TEXT, BYTEA, UNKNOWN ->
          (value, frame) -> to.fromText((byte[]) value, frame.zone);
      case BOOL -> (value, _) -> (Boolean) value ? 1L : 0L;
      case NUMERIC -> (value, _) -> round((BigDecimal) value, to);
      case TIMESTAMP -> (value, frame) -> Timestamps.toInstant((Long) value, frame.zone.get());
      case TIMESTAMPTZ -> (value, frame) -> Timestamps.toLocal((Long) value, frame.zone.get());
      case INT2, INT4, INT8 ->
          switch (to) {
            case NUMERIC -> (value, _) -> BigDecimal.valueOf((Long) value);
            case BOOL -> (value, _) -> (Long) value != 0;
            default -> (value, _) -> to.checkRange((Long) value);
          };
    };
  }

  private static long round(BigDecimal value, PgType to) {
    try {
      return to.checkRange(value.setScale(0, RoundingMode.HALF_UP).longValueExact());
    } catch (ArithmeticException _) {
      throw to.outOfRange();
    }
  }

  private TypedExpr fit(TypedExpr value, TypeName target, boolean truncates) {
    if (target.limit() < 0 || target.equals(value.declared())) {
      return value.relabelled(target, true);
    }
    return program.map(
        value,
        target,
        switch (target.type().family) {
          case NUMBER -> (v, _) -> Numerics.fit((BigDecimal) v, target.limit(), target.scale());
          case TIME -> (v, _) -> Timestamps.round((Long) v, target.limit());
          default -> (v, _) -> fitString((byte[]) v, target, truncates);
        });
  }

  private static byte[] fitString(byte[] text, TypeName target, boolean truncates) {
    int missing = target.limit() - Utf8.characters(text);
    if (missing < 0) {
      int length = Utf8.prefixLength(text, target.limit());
      if (!truncates && Utf8.trimmedLength(text) > length) {
        throw new SqlError(
            SqlError.STRING_TOO_LONG,
            "value too long for type " + target.type().sqlName + "(" + target.limit() + ")");
      }
      return Arrays.copyOf(text, length);
    }
    return target.type() == PgType.VARCHAR ? text : Utf8.pad(missing, text);
  }
}
