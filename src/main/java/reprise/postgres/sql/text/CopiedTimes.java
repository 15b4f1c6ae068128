package reprise.postgres.sql.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;

/** Looks through a COPY's data for a field that reads the clock as a time, such as {@code now}. */
public final class CopiedTimes {
  private static final int MAX_FIELD = 48;
  private static final String BINARY = "PGCOPY";
  private static final String WORD = "(" + String.join("|", TimeWordParts.WORDS) + ")";
  private static final Pattern TIME =
      Pattern.compile("(?i) *([0-9:.]+ +)?" + WORD + "( +([0-9:.+-]+( .*)?|utc|gmt|allballs)?)?");

  /** The bytes that may end a field, or a bound or an element in one. */
  private static final boolean[] ENDS_FIELD = new boolean[256];

  static {
    for (int b = 0; b < 128; b++) {
      ENDS_FIELD[b] = b < ' ' || ",;|~^\"'()[]{}".indexOf(b) >= 0;
    }
  }

  private final byte[] field = new byte[MAX_FIELD];
  private long length;

  /** Each of the words has a w or a y. */
  private boolean hasLetter;

  private boolean first = true;
  private boolean binary;
  private boolean found;

  public static boolean isIn(byte[] value) {
    var times = new CopiedTimes();
    times.add(value, 0, value.length);
    return times.found();
  }

  public void add(byte[] data, int offset, int count) {
    for (int i = offset; i < offset + count && !found && !binary; i++) {
      byte b = data[i];
      if (ENDS_FIELD[b & 0xFF]) {
        endField();
      } else if (length++ < MAX_FIELD) {
        field[(int) length - 1] = b;
        hasLetter |= (b | ' ') == 'w' || (b | ' ') == 'y';
      }
    }
  }

  /** Call it at the data's end. */
  public boolean found() {
    endField();
    return found;
  }

  private void endField() {
    if (hasLetter && length <= MAX_FIELD) {
      String text = new String(field, 0, (int) length, ISO_8859_1);
      binary |= first && text.equals(BINARY);
      found |= TIME.matcher(text).matches();
    }
    first = false;
    hasLetter = false;
    length = 0;
  }
}
