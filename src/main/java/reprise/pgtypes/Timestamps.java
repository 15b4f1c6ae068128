package reprise.pgtypes;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Timestamps as microseconds since 2000. The ends of {@code long} are the two infinities. */
public final class Timestamps {
  private static final long MICROS = 1_000_000;
  private static final long EPOCH_SECONDS = 946_684_800;
  private static final long FIRST = -211_813_488_000L * MICROS;
  private static final long END = 9_223_371_331_200L * MICROS;
  private static final Set<String> RELATIVE = Set.of("now", "today", "tomorrow", "yesterday");
  private static final Pattern ISO =
      Pattern.compile(
          "(?<year>\\d{4,7})-(?<month>\\d\\d?)-(?<day>\\d\\d?)"
              + "(?:(?: ++|t)(?<hour>\\d\\d?):(?<minute>\\d\\d?)"
              + "(?::(?<second>\\d\\d?)(?<fraction>\\.\\d{1,30})?)?)?(?<early> bc)? *+"
              + "(?:(?<sign>[+-])(?<hours>\\d\\d?)(?::?(?<minutes>\\d\\d)(?::(?<seconds>\\d\\d))?)?"
              + "|(?<zone>z|utc|gmt|[a-z]++/[a-z_/-]++))?(?<late> bc)?");

  private Timestamps() {}

  public static long fromUnixMicros(long micros) {
    return micros - EPOCH_SECONDS * MICROS;
  }

  /** The wall-clock time of an instant. */
  public static long toLocal(long instant, ZoneId zone) {
    return isInfinite(instant)
        ? instant
        : checkRange(instant + offsetAt(instant, zone).getTotalSeconds() * MICROS);
  }

  /** The instant of a wall-clock time. A time that is skipped or repeated takes the later one. */
  public static long toInstant(long local, ZoneId zone) {
    if (isInfinite(local)) {
      return local;
    }
    long second = dateTime(local).atZone(zone).withLaterOffsetAtOverlap().toEpochSecond();
    return checkRange((second - EPOCH_SECONDS) * MICROS + Math.floorMod(local, MICROS));
  }

  /** Keeps {@code digits} decimals of the second. */
  public static long round(long micros, int digits) {
    long unit = Math.powExact(10L, 6 - digits);
    return isInfinite(micros)
        ? micros
        : Long.signum(micros) * ((Math.abs(micros) + unit / 2) / unit * unit);
  }

  static long checkRange(long micros) {
    if (!isInfinite(micros) && (micros < FIRST || micros >= END)) {
      throw new SqlError(SqlError.DATETIME_OVERFLOW, "timestamp out of range");
    }
    return micros;
  }

  /** With no session zone it gives a wall-clock time, and ignores any zone in the text. */
  static long parse(String text, @Nullable Supplier<ZoneId> sessionZone) {
    String lower = text.toLowerCase(Locale.ROOT);
    Matcher iso = ISO.matcher(lower);
    if (!iso.matches()) {
      return switch (lower) {
        case "infinity" -> Long.MAX_VALUE;
        case "-infinity" -> Long.MIN_VALUE;
        case "epoch" -> fromUnixMicros(0);
        default ->
            throw RELATIVE.contains(lower) || lower.chars().filter(Character::isDigit).count() > 4
                ? SqlError.unsupported("the timestamp format of \"" + text + "\"")
                : (sessionZone == null ? PgType.TIMESTAMP : PgType.TIMESTAMPTZ).invalidText(text);
      };
    }
    long local;
    try {
      local = checkRange(wallClock(iso));
    } catch (DateTimeException | ArithmeticException _) {
      throw new SqlError(
          SqlError.DATETIME_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
    ZoneId zone = zone(iso);
    return sessionZone == null ? local : toInstant(local, zone != null ? zone : sessionZone.get());
  }

  /** ISO format, with the offset if there is a zone. */
  static String format(long micros, @Nullable ZoneId zone) {
    if (isInfinite(micros)) {
      return micros > 0 ? "infinity" : "-infinity";
    }
    int offset = zone == null ? 0 : offsetAt(micros, zone).getTotalSeconds();
    LocalDateTime time = dateTime(micros + offset * MICROS);
    var out = new StringBuilder(32);
    pad(out, time.getYear() > 0 ? time.getYear() : 1 - time.getYear(), 4).append('-');
    pad(pad(out, time.getMonthValue(), 2).append('-'), time.getDayOfMonth(), 2).append(' ');
    pad(pad(out, time.getHour(), 2).append(':'), time.getMinute(), 2).append(':');
    pad(out, time.getSecond(), 2);
    int fraction = Math.floorMod(micros, (int) MICROS);
    if (fraction != 0) {
      pad(out.append('.'), fraction, 6);
      while (out.charAt(out.length() - 1) == '0') {
        out.setLength(out.length() - 1);
      }
    }
    if (zone != null) {
      int seconds = Math.abs(offset);
      pad(out.append(offset < 0 ? '-' : '+'), seconds / 3600, 2);
      if (seconds % 3600 != 0) {
        pad(out.append(':'), seconds / 60 % 60, 2);
      }
      if (seconds % 60 != 0) {
        pad(out.append(':'), seconds % 60, 2);
      }
    }
    return out.append(time.getYear() > 0 ? "" : " BC").toString();
  }

  private static long wallClock(Matcher iso) {
    int year = field(iso, "year");
    boolean beforeChrist = iso.group("early") != null || iso.group("late") != null;
    var date = LocalDate.of(beforeChrist ? 1 - year : year, field(iso, "month"), field(iso, "day"));
    String fraction = iso.group("fraction");
    int minute = field(iso, "minute");
    int second = field(iso, "second");
    long time =
        ((field(iso, "hour") * 60L + minute) * 60 + second) * MICROS
            + (fraction == null ? 0 : (long) Math.rint(Double.parseDouble(fraction) * MICROS));
    if (year == 0 || minute > 59 || second > 60 || time > 86_400 * MICROS) {
      throw new DateTimeException("field out of range");
    }
    return Math.addExact(
        Math.multiplyExact(date.toEpochDay() * 86_400 - EPOCH_SECONDS, MICROS), time);
  }

  private static @Nullable ZoneId zone(Matcher iso) {
    String name = iso.group("zone");
    if (name != null) {
      return name.contains("/") ? TimeZones.parse(name) : ZoneOffset.UTC;
    }
    if (iso.group("sign") == null) {
      return null;
    }
    if (field(iso, "hours") > 15 || field(iso, "minutes") > 59 || field(iso, "seconds") > 59) {
      throw new SqlError("22009", "time zone displacement out of range: \"" + iso.group() + "\"");
    }
    int seconds = (field(iso, "hours") * 60 + field(iso, "minutes")) * 60 + field(iso, "seconds");
    return ZoneOffset.ofTotalSeconds("-".equals(iso.group("sign")) ? -seconds : seconds);
  }

  private static int field(Matcher iso, String name) {
    String digits = iso.group(name);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private static StringBuilder pad(StringBuilder out, int number, int width) {
    String digits = Integer.toString(number);
    return out.repeat('0', Math.max(0, width - digits.length())).append(digits);
  }

  private static boolean isInfinite(long micros) {
    return micros == Long.MAX_VALUE || micros == Long.MIN_VALUE;
  }

  private static ZoneOffset offsetAt(long instant, ZoneId zone) {
    return zone.getRules().getOffset(Instant.ofEpochSecond(unixSecond(instant)));
  }

  private static LocalDateTime dateTime(long micros) {
    return LocalDateTime.ofEpochSecond(unixSecond(micros), 0, ZoneOffset.UTC);
  }

  private static long unixSecond(long micros) {
    return Math.floorDiv(micros, MICROS) + EPOCH_SECONDS;
  }
}
