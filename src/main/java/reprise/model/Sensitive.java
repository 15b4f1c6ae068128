package reprise.model;

import java.util.List;
import java.util.regex.Pattern;

/** Marks the captured values within a verdict's words, so that an output can leave them out. */
public final class Sensitive {
  /** Unicode's own marks for an annotation. */
  private static final String OPEN = "\uFFF9";

  private static final String CLOSE = "\uFFFB";
  private static final Pattern VALUE = Pattern.compile(OPEN + "[^" + CLOSE + "]*" + CLOSE + "?");

  private Sensitive() {}

  public static String of(String value) {
    return OPEN + shown(value) + CLOSE;
  }

  public static String shown(String text) {
    return text.replace(OPEN, "").replace(CLOSE, "");
  }

  public static String hidden(String text) {
    return VALUE.matcher(text).replaceAll("…");
  }

  /** Splits only outside the values. {@code separator} is a regular expression. */
  public static List<String> split(String text, String separator) {
    return List.of(text.split("(?:%s)(?![^%s%s]*+%3$s)".formatted(separator, OPEN, CLOSE), -1));
  }

  public static String shownIf(boolean values, String text) {
    return values ? shown(text) : hidden(text);
  }
}
