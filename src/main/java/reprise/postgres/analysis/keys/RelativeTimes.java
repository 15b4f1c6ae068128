package reprise.postgres.analysis.keys;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Locale;
import java.util.regex.Pattern;
import reprise.postgres.sql.text.CopiedTimes;
import reprise.postgres.sql.text.TimeWordParts;

/** Finds the strings that read the clock when they become dates or times, such as '[now,)'. */
public final class RelativeTimes {
  private static final int MAX_ALONE = 64;
  private static final String WORD = "(?<![a-z])(now|today|tomorrow|yesterday)(?![a-z])";
  private static final String FILLER =
      "([\\s0-9:.,+\\-()\\[\\]{}\"'$]|^e'|allballs|infinity|null|utc|gmt|[ap]m|at|on|t(?=\\d))";
  private static final Pattern IN_TIME = Pattern.compile("(?i)" + WORD);
  private static final Pattern ALONE =
      Pattern.compile("(?i)%2$s*+%1$s(%2$s|%1$s)*+".formatted(WORD, FILLER));

  private static final Pattern ROW = Pattern.compile("(?s)['{\"]*\\(.*,.*\\)[\"}']*");
  private static final Pattern BETWEEN_VALUES =
      Pattern.compile("[\\x00-\\x1f,;|~^\"'()\\[\\]{}<>=&\\\\]");

  private static final Pattern DATE =
      Pattern.compile(
          "(?i)\\d[-/.]\\d+[-/.]\\d|\\d{8}|\\b(jan|feb|ma[ry]|apr|ju[nl]|aug|sep|oct|nov|dec).*\\d{4}");
  private static final Pattern ZONE =
      Pattern.compile("(?i):\\d\\d(\\.\\d+)?\\s*([-+]\\d|z\\b)|\\b(utc|gmt)\\b");

  private static final Pattern YEAR_FIRST = Pattern.compile("\\D*\\d{4}");
  private static final Pattern STYLED =
      Pattern.compile("(?i)(?<![\\d:])\\d\\d?[-/. ](\\d\\d?|[a-z]{3,})[-/. ]\\d");

  private RelativeTimes() {}

  /** For a string that is known to become a time, or something that holds one. */
  public static boolean isInTime(String text) {
    return IN_TIME.matcher(text).find();
  }

  /** Whether such a string has a date, and leaves its zone to the session. */
  public static boolean lacksZone(String text) {
    return DATE.matcher(text).find() && !ZONE.matcher(text).find();
  }

  /** Whether such a string has a date that does not begin with a whole year. */
  public static boolean needsStyle(String text) {
    return STYLED.matcher(text).find() && !YEAR_FIRST.matcher(text).lookingAt();
  }

  /** For a string of any type: whether it is such a time, or a row that has one as a field. */
  public static boolean isAlone(String text) {
    return text.length() < MAX_ALONE
        && (ALONE.matcher(text).matches() || (ROW.matcher(text).matches() && isInDocument(text)));
  }

  /** Whether a whole value in JSON, XML, an hstore, an array or a query string is such a time. */
  public static boolean isInDocument(String text) {
    return TimeWordParts.WORDS.stream().anyMatch(text.toLowerCase(Locale.ROOT)::contains)
        && BETWEEN_VALUES
            .splitAsStream(text)
            .filter(it -> it.length() < MAX_ALONE)
            .anyMatch(
                it -> ALONE.matcher(it).matches() || CopiedTimes.isIn(it.getBytes(ISO_8859_1)));
  }
}
