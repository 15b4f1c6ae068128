package reprise.postgres.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import reprise.model.Statement;
import reprise.pgtypes.Display;
import reprise.pgtypes.PgType;

/** Turns what a client got into text that a server reads as the same value. */
final class InputText {
  /** The other date styles abbreviate the zone, which may then be read as another. */
  private static final Pattern ISO_TIME = Pattern.compile("\\d{4,}-.*");

  private InputText() {}

  /** Empty if the type's binary form, the client's encoding or its date style is in the way. */
  static Optional<String> of(Statement statement, int column, byte[] cell) {
    int type = statement.columnTypes().get(column);
    if (Statement.isBinary(statement.resultFormats(), column)) {
      return Display.exactly(type, cell);
    }
    return Optional.of(new String(cell, UTF_8))
        .filter(text -> Arrays.equals(text.getBytes(UTF_8), cell))
        .filter(text -> type != PgType.TIMESTAMPTZ.oid || ISO_TIME.matcher(text).matches());
  }
}
