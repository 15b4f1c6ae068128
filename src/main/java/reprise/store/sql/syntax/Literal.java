package reprise.store.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.Numerics;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.pgtypes.Utf8;
import reprise.sqltext.StringLiterals;

/** A literal's value. A number has the narrowest type that holds it, and a string is unknown. */
public record Literal(PgType type, @Nullable Object value) {
  public static final Literal NULL = new Literal(PgType.UNKNOWN, null);

  /** Reads the source text of a string token, or of a number token with or without a minus sign. */
  public static Literal of(byte[] source) {
    byte first = source[0];
    return first == '\'' || first == '$' || first == 'e' || first == 'E'
        ? new Literal(PgType.UNKNOWN, Utf8.check(string(source)))
        : number(source);
  }

  /** The same number with the other sign, which may change its type. */
  Literal negated() {
    BigDecimal negated = new BigDecimal(String.valueOf(value)).negate();
    boolean whole =
        type != PgType.NUMERIC || negated.toString().equals(Long.toString(Long.MIN_VALUE));
    return narrowest(negated, whole);
  }

  private static byte[] string(byte[] source) {
    boolean plain = source[0] == '\'';
    for (int i = 1; plain && i < source.length - 1; i++) {
      plain = source[i] != '\'';
    }
    return plain
        ? Arrays.copyOfRange(source, 1, source.length - 1)
        : StringLiterals.value(new String(source, UTF_8))
            .orElseThrow(() -> new SqlError("22025", "invalid Unicode escape"));
  }

  private static Literal number(byte[] source) {
    boolean negative = source[0] == '-';
    boolean whole = true;
    long value = 0;
    for (int i = negative ? 1 : 0; whole && i < source.length; i++) {
      whole = source[i] >= '0' && source[i] <= '9';
      value = value * 10 + (source[i] - '0');
    }
    if (whole && source.length <= 18) {
      return integer(negative ? -value : value);
    }
    var text = new String(source, UTF_8);
    if (!whole && !Numerics.isNumber(text)) {
      throw new SqlError(SqlError.SYNTAX, "trailing junk after numeric literal: " + text);
    }
    return narrowest(Numerics.parse(text), whole);
  }

  private static Literal narrowest(BigDecimal big, boolean whole) {
    return whole && big.unscaledValue().bitLength() < 64
        ? integer(big.longValue())
        : new Literal(PgType.NUMERIC, big);
  }

  private static Literal integer(long value) {
    return new Literal(value == (int) value ? PgType.INT4 : PgType.INT8, value);
  }
}
