package reprise.postgres.analysis.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import reprise.model.Statement;
import reprise.pgtypes.Display;
import reprise.pgtypes.PgType;
import reprise.postgres.raw.Exchange;

/** Turns what a client got into text that a server reads as the same value. */
public final class InputText {

  /**
   * Beside {@link PgType}'s, these hold no float and no zone's name: json, inet, date, time,
   * interval, timetz, uuid and jsonb.
   */
  private static final Set<Integer> PLAIN = Set.of(114, 869, 1082, 1083, 1186, 1266, 2950, 3802);

  private static final Set<Integer> FLOATS = Set.of(700, 701);

  private InputText() {}

  /** Empty if the type's binary form, the client's encoding or its output style is in the way. */
  public static Optional<String> of(Exchange call, int column, byte[] cell) {
    Statement statement = call.statement;
    int type = statement.columnTypes().get(column);
    if (Statement.isBinary(statement.resultFormats(), column)) {
      return Display.exactly(type, cell);
    }
    return Optional.of(new String(cell, UTF_8))
        .filter(text -> Arrays.equals(text.getBytes(UTF_8), cell))
        .filter(_ -> isExact(call, type));
  }

  /** Any other type, such as an array or a range, may hold both a float and a time. */
  private static boolean isExact(Exchange call, int type) {
    boolean floats = !call.is(Exchange.Flag.ROUNDS_FLOATS);
    boolean times = !call.is(Exchange.Flag.ABBREVIATES_ZONES);
    if (type == PgType.TIMESTAMPTZ.oid) {
      return times;
    }
    return (floats && (times || FLOATS.contains(type)))
        || PLAIN.contains(type)
        || Arrays.stream(PgType.values()).anyMatch(known -> known.oid == type);
  }
}
