package reprise.report;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.capture.Gap;

/** Numbers and captured text as people read them. */
public final class Words {
  /** How much of a statement a report keeps. */
  static final int KEPT_LENGTH = 2000;

  private static final Pattern PLAIN_COLUMNS =
      Pattern.compile("(?i)^(SELECT [\\w.\" ]+),[\\w.\" ,]+?(?= FROM )");

  private Words() {}

  public static String count(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  public static String count(long number, String one, String many) {
    return count(number) + " " + (number == 1 ? one : many);
  }

  /** A run's name, with its label if it has one. */
  static String title(String run, @Nullable String label) {
    return label == null ? run : run + " (" + label + ")";
  }

  public static String duration(double micros) {
    double size = Math.abs(micros);
    if (size < 1e3) {
      return String.format(Locale.ROOT, "%.0f µs", micros);
    }
    return size < 1e6
        ? String.format(Locale.ROOT, "%.1f ms", micros / 1e3)
        : String.format(Locale.ROOT, "%,.1f s", micros / 1e6);
  }

  public static String signedDuration(double micros) {
    return (micros > 0 ? "+" : "") + duration(micros);
  }

  /** A ratio as a change: 1.2 is {@code +20%}. */
  public static String change(double ratio) {
    return String.format(Locale.ROOT, "%+d%%", Math.round((ratio - 1) * 100));
  }

  public static String lower(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  /**
   * Captured text on one line. Characters that a terminal would obey, that XML forbids or that
   * reorder the text around them are spelt out.
   */
  public static String visible(String text) {
    var shown = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            point -> {
              switch (point) {
                case '\n' -> shown.append("\\n");
                case '\r' -> shown.append("\\r");
                case '\t' -> shown.append("\\t");
                default -> {
                  if (isHidden(point)) {
                    shown.append(String.format("\\u%04x", point));
                  } else {
                    shown.appendCodePoint(point);
                  }
                }
              }
            });
    return shown.toString();
  }

  /**
   * SQL as a label: {@link #visible}, with its layout dropped, and cut to a length. A list of
   * columns goes first, since an ORM's queries of a table all begin with the same one.
   */
  public static String label(String sql, int length) {
    String line = cut(sql, 32 * length).strip().replaceAll("\\s+", " ");
    if (line.length() > length) {
      line = PLAIN_COLUMNS.matcher(line).replaceFirst("$1, …");
    }
    return visible(cut(line, length));
  }

  public static String cut(String text, int length) {
    if (text.length() <= length) {
      return text;
    }
    return text.substring(0, length - (Character.isLowSurrogate(text.charAt(length)) ? 1 : 0))
        + "…";
  }

  /** Whether a terminal would act on the character, or not show it. */
  public static boolean isHidden(int point) {
    return switch (Character.getType(point)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.SURROGATE,
          Character.UNASSIGNED,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          true;
      default -> false;
    };
  }

  /** Nothing, or a space and then what a salvaged capture lacks. */
  static String missing(List<Gap> missing) {
    if (missing.isEmpty()) {
      return "";
    }
    String others =
        missing.size() == 1
            ? ""
            : ", and " + count(missing.size() - 1L, "earlier stretch", "earlier stretches");
    return " The capture was salvaged. It is missing requests %s%s."
        .formatted(visible(missing.getLast().toString()), others);
  }

  /** Keeps line breaks and tabs. The escapes are JSON's, so JSON keeps its meaning. */
  public static String escaped(String text) {
    var safe = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            point -> {
              if (point == '\n' || point == '\t' || !isHidden(point)) {
                safe.appendCodePoint(point);
                return;
              }
              for (char unit : Character.toChars(point)) {
                safe.append("\\u%04x".formatted((int) unit));
              }
            });
    return safe.toString();
  }
}
