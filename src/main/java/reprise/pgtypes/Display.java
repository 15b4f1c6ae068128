package reprise.pgtypes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Shows values to people. It knows some common types that the store lacks. */
public final class Display {
  private static final int NAME = 19;
  private static final int JSON = 114;
  private static final int FLOAT4 = 700;
  private static final int FLOAT8 = 701;
  private static final int DATE = 1082;
  private static final int UUID_TYPE = 2950;
  private static final int JSONB = 3802;

  private Display() {}

  /** A binary value as text, in UTC. It is in hex if the type is unknown or the value malformed. */
  public static String binary(int typeOid, byte[] value) {
    return exactly(typeOid, value).orElseGet(() -> Byteas.format(value));
  }

  /** The same, and empty in those cases. */
  public static Optional<String> exactly(int typeOid, byte[] value) {
    try {
      return PgType.of(typeOid)
          .map(type -> new String(type.toText(type.fromBinary(value), () -> ZoneOffset.UTC), UTF_8))
          .or(() -> Optional.ofNullable(other(typeOid, value)));
    } catch (SqlError _) {
      return Optional.empty();
    }
  }

  private static @Nullable String other(int oid, byte[] value) {
    var in = ByteBuffer.wrap(value);
    if (oid == NAME || oid == JSON) {
      return new String(Utf8.check(value), UTF_8);
    } else if (oid == JSONB && value.length > 0 && value[0] == 1) {
      return new String(Utf8.check(value), 1, value.length - 1, UTF_8);
    } else if (oid == FLOAT4 && value.length == 4) {
      return Float.toString(in.getFloat());
    } else if (oid == FLOAT8 && value.length == 8) {
      return Double.toString(in.getDouble());
    } else if (oid == DATE && value.length == 4) {
      return LocalDate.of(2000, 1, 1).plusDays(in.getInt()).toString();
    } else if (oid == UUID_TYPE && value.length == 16) {
      return new UUID(in.getLong(), in.getLong()).toString();
    }
    return null;
  }
}
