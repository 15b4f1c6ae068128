package reprise.store.sql.expr;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import reprise.pgtypes.PgType;
import reprise.pgtypes.Utf8;

/** The order of values. Strings sort by their bytes, and char(n) ignores trailing spaces. */
public final class Values {
  private Values() {}

  public static Comparator<Object> order(PgType type) {
    return switch (type) {
      case BOOL -> (a, b) -> Boolean.compare((Boolean) a, (Boolean) b);
      case INT2, INT4, INT8, TIMESTAMP, TIMESTAMPTZ -> (a, b) -> Long.compare((Long) a, (Long) b);
      case NUMERIC -> (a, b) -> ((BigDecimal) a).compareTo((BigDecimal) b);
      case BPCHAR -> (a, b) -> compareTrimmed((byte[]) a, (byte[]) b);
      case VARCHAR, TEXT, BYTEA, UNKNOWN ->
          (a, b) -> Arrays.compareUnsigned((byte[]) a, (byte[]) b);
    };
  }

  private static int compareTrimmed(byte[] a, byte[] b) {
    return Arrays.compareUnsigned(a, 0, Utf8.trimmedLength(a), b, 0, Utf8.trimmedLength(b));
  }
}
