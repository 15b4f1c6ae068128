package reprise.postgres.sql.text;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the values of settings whose unit is the millisecond. */
public final class Durations {
  private static final Pattern VALUE =
      Pattern.compile("\\s*\\+?((?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][-+]?\\d+)?)\\s*([a-z]*)\\s*");
  private static final Map<String, Double> UNITS =
      Map.of("us", 1e-3, "", 1.0, "ms", 1.0, "s", 1e3, "min", 6e4, "h", 3.6e6, "d", 8.64e7);

  private Durations() {}

  /** 0, which turns a timeout off, if it is no duration. */
  public static long millis(String value) {
    Matcher parts = VALUE.matcher(value);
    return parts.matches()
        ? Math.round(Double.parseDouble(parts.group(1)) * UNITS.getOrDefault(parts.group(2), 0.0))
        : 0;
  }
}
