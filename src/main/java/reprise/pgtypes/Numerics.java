package reprise.pgtypes;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/** PostgreSQL's numeric. A value's scale is the number of decimals that it shows. */
public final class Numerics {
  private static final int MAX_WHOLE_DIGITS = 131_072;
  private static final int MAX_SCALE = 16_383;
  private static final int NEGATIVE = 0x4000;
  private static final Pattern SYNTAX =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");
  private static final Pattern SPECIAL = Pattern.compile("(?i)nan|[+-]?inf(inity)?");

  private Numerics() {}

  public static boolean isNumber(String text) {
    return SYNTAX.matcher(text).matches();
  }

  public static BigDecimal parse(String text) {
    if (!isNumber(text)) {
      throw SPECIAL.matcher(text).matches() ? notFinite() : PgType.NUMERIC.invalidText(text);
    }
    if (text.length() > MAX_WHOLE_DIGITS + MAX_SCALE + 16) {
      throw overflow();
    }
    try {
      return checked(new BigDecimal(text));
    } catch (NumberFormatException _) {
      throw overflow();
    }
  }

  /** The value with a scale of 0 or more, if the type can hold it. */
  public static BigDecimal checked(BigDecimal value) {
    if (value.scale() > MAX_SCALE || wholeDigits(value) > MAX_WHOLE_DIGITS) {
      throw overflow();
    }
    return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
  }

  /** Rounds to a column of type numeric(precision, scale). */
  public static BigDecimal fit(BigDecimal value, int precision, int scale) {
    BigDecimal rounded = value.setScale(scale, RoundingMode.HALF_UP);
    if (rounded.signum() != 0 && wholeDigits(rounded) > precision - scale) {
      throw new SqlError(SqlError.OUT_OF_RANGE, "numeric field overflow");
    }
    return checked(rounded);
  }

  public static BigDecimal multiply(BigDecimal a, BigDecimal b) {
    BigDecimal product = a.multiply(b);
    return checked(product.setScale(Math.min(product.scale(), MAX_SCALE), RoundingMode.HALF_UP));
  }

  /** Keeps at least 16 significant digits, estimated from the leading base-10,000 digits. */
  public static BigDecimal divide(BigDecimal a, BigDecimal b) {
    int weight = weight(a) - weight(b) - (leadingDigit(a) <= leadingDigit(b) ? 1 : 0);
    int scale = Math.max(16 - 4 * weight, Math.max(a.scale(), b.scale()));
    return checked(a.divide(b, Math.min(scale, 1000), RoundingMode.HALF_UP));
  }

  public static BigDecimal remainder(BigDecimal a, BigDecimal b) {
    return a.subtract(a.divide(b, 0, RoundingMode.DOWN).multiply(b));
  }

  static BigDecimal fromBinary(byte[] bytes) {
    var in = new ByteReader(bytes);
    int count = bytes.length < 8 ? 0 : in.int16() & 0xFFFF;
    if (bytes.length != 8 + 2 * count) {
      throw PgType.NUMERIC.malformedBinary(bytes.length < 8 + 2 * count);
    }
    int weight = in.int16();
    int sign = in.int16() & 0xFFFF;
    int scale = in.int16();
    if (sign == 0xC000 || sign == 0xD000 || sign == 0xF000) {
      throw notFinite();
    }
    if ((sign != 0 && sign != NEGATIVE) || scale < 0 || scale > MAX_SCALE) {
      throw PgType.NUMERIC.malformedBinary(false);
    }
    var digits = new StringBuilder(sign == NEGATIVE ? "-0" : "0");
    for (int i = 0; i < count; i++) {
      int digit = in.int16();
      if (digit < 0 || digit > 9999) {
        throw PgType.NUMERIC.malformedBinary(false);
      }
      digits.append(Integer.toString(10_000 + digit), 1, 5);
    }
    return new BigDecimal(new BigInteger(digits.toString()), 4 * (count - 1 - weight))
        .setScale(scale, RoundingMode.DOWN);
  }

  static void writeBinary(BigDecimal value, ByteWriter out) {
    String digits = "";
    if (value.signum() != 0) {
      int padding = 4 * (weight(value) + 1) - (int) wholeDigits(value);
      digits = "0".repeat(padding) + significantDigits(value) + "000";
    }
    int count = digits.length() / 4;
    out.int16(count).int16(weight(value)).int16(value.signum() < 0 ? NEGATIVE : 0);
    out.int16(value.scale());
    for (int i = 0; i < count; i++) {
      out.int16(Integer.parseInt(digits, 4 * i, 4 * i + 4, 10));
    }
  }

  /** From the first digit that is not zero to the last. */
  public static String significantDigits(BigDecimal value) {
    String digits = value.unscaledValue().abs().toString();
    int end = digits.length();
    while (end > 0 && digits.charAt(end - 1) == '0') {
      end--;
    }
    return digits.substring(0, end);
  }

  /** The digits before the point, or less the zeros that follow it. */
  public static long wholeDigits(BigDecimal value) {
    return value.signum() == 0 ? 0 : (long) value.precision() - value.scale();
  }

  /** The power of 10,000 of the leading base-10,000 digit. */
  private static int weight(BigDecimal value) {
    return value.signum() == 0 ? 0 : (int) Math.floorDiv(wholeDigits(value) - 1, 4);
  }

  private static int leadingDigit(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-4 * weight(value)).intValue();
  }

  private static SqlError overflow() {
    return new SqlError(SqlError.OUT_OF_RANGE, "value overflows numeric format");
  }

  private static SqlError notFinite() {
    return SqlError.unsupported("numeric NaN or infinity");
  }
}
