package reprise.pgtypes;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads values of the TimeZone setting. */
public final class TimeZones {
  private static final Pattern OFFSET =
      Pattern.compile("([A-Za-z]{3,})?([+-]?)(\\d{1,2})(?::(\\d\\d))?");

  private TimeZones() {}

  /** A zone's name, a number of hours east, or a POSIX offset such as GMT+05:30, which is west. */
  public static ZoneId parse(String setting) {
    if (setting.equalsIgnoreCase("UTC")) {
      return ZoneOffset.UTC;
    }
    Matcher offset = OFFSET.matcher(setting);
    if (!offset.matches()) {
      return ZoneId.getAvailableZoneIds().stream()
          .filter(setting::equalsIgnoreCase)
          .findAny()
          .map(ZoneId::of)
          .orElseThrow(() -> invalid(setting));
    }
    boolean posix = offset.group(1) != null || offset.group(4) != null;
    int minutes =
        Integer.parseInt(offset.group(3)) * 60
            + (offset.group(4) == null ? 0 : Integer.parseInt(offset.group(4)));
    try {
      return ZoneOffset.ofTotalSeconds(minutes * (offset.group(2).equals("-") == posix ? 60 : -60));
    } catch (DateTimeException _) {
      throw invalid(setting);
    }
  }

  private static SqlError invalid(String setting) {
    return new SqlError(SqlError.INVALID_VALUE, "time zone \"" + setting + "\" not recognized");
  }
}
