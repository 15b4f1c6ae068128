package reprise.store.sql.table;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Hashes;
import reprise.model.KeyLine;
import reprise.pgtypes.Numerics;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.pgtypes.Utf8;

/**
 * Encodes values so that their bytes sort as they do. Equal values get equal bytes, and no encoding
 * is a prefix of another. Integers of every width look alike.
 */
public final class Keys {
  public static final int MAX_KEY_BYTES = 8192;

  private Keys() {}

  /** The primary key of a row whose key columns are not null. */
  public static byte[] of(StoreTable table, @Nullable Object[] row) {
    var out = new ByteWriter(8 * table.key().size());
    for (int column : table.key()) {
      append(table.type(column), Objects.requireNonNull(row[column]), out);
    }
    if (out.size() > MAX_KEY_BYTES) {
      throw new SqlError(SqlError.LIMIT_EXCEEDED, "a primary key is larger than 8 KiB");
    }
    return out.toArray();
  }

  /**
   * The key of a row in a table that has none. A restore does not bring counters back, so the time
   * keeps a later row from replacing one that was restored.
   */
  public static byte[] ofRowId(long id, long nowMicros) {
    return new ByteWriter(16).int64(id ^ Long.MIN_VALUE).int64(nowMicros).toArray();
  }

  public static byte[] extend(byte[] prefix, PgType type, Object value) {
    var out = new ByteWriter(prefix.length + 8).raw(prefix);
    append(type, value, out);
    return out.size() == out.array().length ? out.array() : out.toArray();
  }

  public static void append(PgType type, Object value, ByteWriter out) {
    switch (type) {
      case BOOL -> out.bool((Boolean) value);
      case INT2, INT4, INT8, TIMESTAMP, TIMESTAMPTZ -> out.int64((Long) value ^ Long.MIN_VALUE);
      case NUMERIC -> appendNumeric((BigDecimal) value, out);
      case BPCHAR, VARCHAR, TEXT, BYTEA, UNKNOWN -> {
        var bytes = (byte[]) value;
        int length = type == PgType.BPCHAR ? Utf8.trimmedLength(bytes) : bytes.length;
        // A zero ends the string. Zero and one are written as a one and then themselves plus one.
        for (int i = 0; i < length; i++) {
          if (bytes[i] == 0 || bytes[i] == 1) {
            out.int8(1).int8(bytes[i] + 1);
          } else {
            out.int8(bytes[i]);
          }
        }
        out.int8(0);
      }
    }
  }

  /** The first key after all that start with the prefix, or null if there is none. */
  public static byte @Nullable [] afterAll(byte[] prefix) {
    for (int length = prefix.length; length > 0; length--) {
      if (prefix[length - 1] != (byte) 0xFF) {
        byte[] after = Arrays.copyOf(prefix, length);
        after[length - 1]++;
        return after;
      }
    }
    return null;
  }

  /** Whether values of this type keep their order on the key line. */
  public static boolean isLinear(PgType type) {
    return type.isInteger() || type.family == PgType.Family.TIME;
  }

  /** The {@link KeyLine} head of a key, or of a prefix that holds its first column. */
  public static long head(StoreTable table, byte[] key) {
    PgType type = headType(table);
    return isLinear(type)
        ? new ByteReader(key).int64() ^ Long.MIN_VALUE
        : Hashes.of(key, 0, headLength(type, key));
  }

  /** A row's place on its table's key line. */
  public static long position(StoreTable table, byte[] key) {
    long head = head(table, key);
    if (table.key().size() < 2) {
      return head;
    }
    int tail = headLength(headType(table), key);
    return KeyLine.composite(head, Hashes.of(key, tail, key.length - tail));
  }

  private static PgType headType(StoreTable table) {
    return table.key().isEmpty() ? PgType.INT8 : table.type(table.key().getFirst());
  }

  private static int headLength(PgType type, byte[] key) {
    if (isLinear(type) || type == PgType.BOOL) {
      return type == PgType.BOOL ? 1 : 8;
    }
    int at = type == PgType.NUMERIC ? 5 : 0;
    byte terminator = (byte) (type == PgType.NUMERIC && key[0] == 0 ? 0xFF : 0);
    while (key[at] != terminator) {
      at++;
    }
    return at + 1;
  }

  /** The sign, the magnitude, the digits and a zero. A negative number inverts all but the sign. */
  private static void appendNumeric(BigDecimal value, ByteWriter out) {
    int invert = value.signum() < 0 ? -1 : 0;
    out.int8(value.signum() + 1);
    out.int32((int) Numerics.wholeDigits(value) ^ Integer.MIN_VALUE ^ invert);
    Numerics.significantDigits(value).chars().forEach(digit -> out.int8(digit ^ invert));
    out.int8(invert);
  }
}
