package reprise.postgres.sql.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Locale;

/** Finds the values from which SQL can put a word such as {@code now} together. */
public final class TimeWordParts {
  public static final List<String> WORDS = List.of("now", "today", "tomorrow", "yesterday");

  /** Stands for any whole one. */
  public static final String WHOLE = WORDS.getFirst();

  private static final int LONGEST = 8;

  private TimeWordParts() {}

  /**
   * A value in lower case and without its quotes, if it is in one of the words. Otherwise empty.
   */
  public static String of(byte[] data, int from, int to) {
    int quote = to - from > 2 && data[from] == '\'' && data[to - 1] == '\'' ? 1 : 0;
    int length = to - from - 2 * quote;
    if (length == 0 || length > LONGEST || data[from + quote] < 'A') {
      return "";
    }
    String text = new String(data, from + quote, length, ISO_8859_1).toLowerCase(Locale.ROOT);
    return isOne(text) ? text : "";
  }

  public static String of(byte[] value) {
    return of(value, 0, value.length);
  }

  public static boolean isOne(String lowerCase) {
    return WORDS.stream().anyMatch(word -> word.contains(lowerCase));
  }
}
