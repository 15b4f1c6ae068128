package reprise.pgtypes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import reprise.model.ByteWriter;

/**
 * The store's types, with their text and binary forms. In memory an integer is a {@code Long}, a
 * timestamp a {@code Long} of microseconds since 2000, a numeric a {@code BigDecimal}, a boolean a
 * {@code Boolean}, and a string its UTF-8 bytes. Within a family, wider types come later.
 */
public enum PgType {
  BOOL(16, 1, "boolean", Family.BOOLEAN),
  INT2(21, 2, "smallint", Family.NUMBER),
  INT4(23, 4, "integer", Family.NUMBER),
  INT8(20, 8, "bigint", Family.NUMBER),
  NUMERIC(1700, -1, "numeric", Family.NUMBER),
  BPCHAR(1042, -1, "character", Family.STRING),
  VARCHAR(1043, -1, "character varying", Family.STRING),
  TEXT(25, -1, "text", Family.STRING),
  BYTEA(17, -1, "bytea", Family.BYTES),
  TIMESTAMP(1114, 8, "timestamp without time zone", Family.TIME),
  TIMESTAMPTZ(1184, 8, "timestamp with time zone", Family.TIME),
  /** A string literal, NULL or parameter that its context has yet to give a type. */
  UNKNOWN(705, -2, "unknown", Family.UNKNOWN);

  /** Types of one family convert to each other without a cast. */
  public enum Family {
    BOOLEAN,
    NUMBER,
    STRING,
    BYTES,
    TIME,
    UNKNOWN
  }

  private static final Pattern INTEGER = Pattern.compile("([+-]?\\d++).*", Pattern.DOTALL);

  public final int oid;
  public final int size;
  public final String sqlName;
  public final Family family;

  PgType(int oid, int size, String sqlName, Family family) {
    this.oid = oid;
    this.size = size;
    this.sqlName = sqlName;
    this.family = family;
  }

  public static Optional<PgType> of(int oid) {
    for (PgType type : values()) {
      if (type.oid == oid) {
        return Optional.of(type);
      }
    }
    return Optional.empty();
  }

  public boolean isInteger() {
    return this == INT2 || this == INT4 || this == INT8;
  }

  /** The largest value of an integer or timestamp type. The smallest is its complement. */
  public long max() {
    return Long.MAX_VALUE >> (64 - 8 * size);
  }

  /** The value itself, if this integer type can hold it. */
  public long checkRange(long value) {
    if (value > max() || value < ~max()) {
      throw outOfRange();
    }
    return value;
  }

  public SqlError outOfRange() {
    return new SqlError(SqlError.OUT_OF_RANGE, sqlName + " out of range");
  }

  /** The zone is asked for only if it matters. */
  public Object fromText(byte[] text, Supplier<ZoneId> zone) {
    long plain = isInteger() ? plainDigits(text) : -1;
    if (plain >= 0) {
      return checkRange(plain);
    }
    Utf8.check(text);
    return switch (this) {
      case BOOL -> parseBoolean(trimmed(text));
      case INT2, INT4, INT8 -> checkRange(parseInteger(trimmed(text)));
      case NUMERIC -> Numerics.parse(trimmed(text));
      case BPCHAR, VARCHAR, TEXT, UNKNOWN -> text;
      case BYTEA -> Byteas.parse(text);
      case TIMESTAMP -> Timestamps.parse(trimmed(text), null);
      case TIMESTAMPTZ -> Timestamps.parse(trimmed(text), zone);
    };
  }

  public Object fromBinary(byte[] bytes) {
    if (size > 0 && bytes.length != size) {
      throw malformedBinary(bytes.length < size);
    }
    return switch (this) {
      case BOOL -> bytes[0] != 0;
      case INT2, INT4, INT8 -> bigEndian(bytes);
      case NUMERIC -> Numerics.fromBinary(bytes);
      case BPCHAR, VARCHAR, TEXT, UNKNOWN -> Utf8.check(bytes);
      case BYTEA -> bytes;
      case TIMESTAMP, TIMESTAMPTZ -> Timestamps.checkRange(bigEndian(bytes));
    };
  }

  /** The zone is asked for only if it matters. The result may be the value's own array. */
  public byte[] toText(Object value, Supplier<ZoneId> zone) {
    return switch (this) {
      case BOOL -> new byte[] {(byte) ((Boolean) value ? 't' : 'f')};
      case INT2, INT4, INT8 -> decimal((Long) value);
      case NUMERIC -> ((BigDecimal) value).toPlainString().getBytes(UTF_8);
      case BPCHAR, VARCHAR, TEXT, UNKNOWN -> (byte[]) value;
      case BYTEA -> Byteas.format((byte[]) value).getBytes(UTF_8);
      case TIMESTAMP -> Timestamps.format((Long) value, null).getBytes(UTF_8);
      case TIMESTAMPTZ -> Timestamps.format((Long) value, zone.get()).getBytes(UTF_8);
    };
  }

  public void writeBinary(Object value, ByteWriter out) {
    switch (this) {
      case BOOL -> out.bool((Boolean) value);
      case INT2 -> out.int16(((Long) value).intValue());
      case INT4 -> out.int32(((Long) value).intValue());
      case INT8, TIMESTAMP, TIMESTAMPTZ -> out.int64((Long) value);
      case NUMERIC -> Numerics.writeBinary((BigDecimal) value, out);
      case BPCHAR, VARCHAR, TEXT, BYTEA, UNKNOWN -> out.raw((byte[]) value);
    }
  }

  SqlError invalidText(String text) {
    return new SqlError(
        family == Family.TIME ? SqlError.INVALID_DATETIME : SqlError.INVALID_TEXT,
        "invalid input syntax for type " + sqlName + ": \"" + text + "\"");
  }

  SqlError malformedBinary(boolean cutShort) {
    return new SqlError(
        cutShort ? SqlError.PROTOCOL_VIOLATION : SqlError.INVALID_BINARY,
        "incorrect binary data format for type " + sqlName);
  }

  /** The value of up to 18 digits, or -1 if the text is anything else. */
  private static long plainDigits(byte[] text) {
    if (text.length == 0 || text.length > 18) {
      return -1;
    }
    long value = 0;
    for (byte digit : text) {
      if (digit < '0' || digit > '9') {
        return -1;
      }
      value = value * 10 + digit - '0';
    }
    return value;
  }

  private static byte[] decimal(long value) {
    return Long.toString(value).getBytes(ISO_8859_1);
  }

  private long parseInteger(String text) {
    try {
      // Java also reads the digits of other scripts.
      if (isAscii(text)) {
        return Long.parseLong(text);
      }
    } catch (NumberFormatException _) {
      // PostgreSQL reports an overflow even if other characters follow.
      var digits = INTEGER.matcher(text);
      if (digits.matches()) {
        try {
          checkRange(Long.parseLong(digits.group(1)));
        } catch (NumberFormatException _) {
          throw outOfRange();
        }
      }
    }
    throw invalidText(text);
  }

  private boolean parseBoolean(String text) {
    String word = text.toLowerCase(Locale.ROOT);
    boolean yes = "true".startsWith(word) || "yes".startsWith(word) || "on".startsWith(word);
    boolean no = "false".startsWith(word) || "no".startsWith(word) || "off".startsWith(word);
    if (yes == no && !word.equals("1") && !word.equals("0")) {
      throw invalidText(text);
    }
    return yes || word.equals("1");
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= 0x80) {
        return false;
      }
    }
    return true;
  }

  private static String trimmed(byte[] text) {
    return new String(text, UTF_8).trim();
  }

  private static long bigEndian(byte[] bytes) {
    long value = bytes[0];
    for (int i = 1; i < bytes.length; i++) {
      value = value << 8 | (bytes[i] & 0xFF);
    }
    return value;
  }
}
