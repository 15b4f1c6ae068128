package reprise.postgres.analysis.keys;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static reprise.postgres.analysis.keys.ValueNumbers.UNKNOWN;

import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.postgres.raw.Exchange;

/**
 * Numbers timestamps in their order, as microseconds since 1970. One with no zone counts as in UTC.
 * Where a session's zone or a month's length has a say, a time is only known to lie in a span.
 */
public final class Times {
  public static final long PLAIN = 1114;
  public static final long ZONED = 1184;

  private static final long SECOND = 1_000_000;
  private static final long DAY = 86_400 * SECOND;

  /** More than two zones' offsets and a cut to a date can come to. */
  private static final long ANY_ZONE = 3 * DAY;

  private static final long YEAR_2000 = LocalDate.of(2000, 1, 1).toEpochDay() * DAY;
  private static final Pattern ISO =
      Pattern.compile(
          "(\\d{4})-(\\d\\d)-(\\d\\d)(?:[ T](\\d\\d):(\\d\\d)(?::(\\d\\d(?:\\.\\d{1,9})?))?"
              + " ?(Z|[+-]\\d\\d(?::?\\d\\d)?(?::\\d\\d)?)?)?");
  private static final Pattern AMOUNT = Pattern.compile(" *(\\d{1,6}) *([a-z]+?)s?\\b *");

  /** From the earliest to the latest that a time may be, or the same for an interval. */
  public record Span(long low, long high) {
    static Span around(long middle, long slack) {
      return new Span(middle - slack, middle + slack);
    }

    public Span plus(Span other) {
      return new Span(low + other.low, high + other.high);
    }

    public Span negated() {
      return new Span(-high, -low);
    }
  }

  private Times() {}

  public static boolean has(long type) {
    return type == PLAIN || type == ZONED;
  }

  /** Of a stored value, as the server prints it. */
  static long ofCell(String text, long type) {
    Matcher time = ISO.matcher(text);
    return time.matches() && (time.group(7) != null) == (type == ZONED)
        ? read(time, type)
        : UNKNOWN;
  }

  /**
   * What a value becomes in a column of that type, or null if that is not known.
   *
   * @param value null for the transaction's clock
   * @param converted whether it has another type first
   */
  public static @Nullable Span of(
      RowReach.@Nullable Value value, long type, boolean converted, Exchange call) {
    if (value == null) {
      return call.now == 0 ? null : Span.around(call.now, converted ? ANY_ZONE : 1);
    }
    String text = ValueNumbers.spelled(value, call);
    boolean exact = !converted;
    if (value instanceof RowReach.Parameter(int index, var uses) && !call.statement.inline()) {
      byte[] bytes = ValueNumbers.isGiven(index, call) ? call.arguments.get(index) : null;
      List<Integer> types = call.statement.parameterTypes();
      long declared = index < types.size() ? types.get(index) : 0;
      boolean isTyped = declared == 0 ? uses.isOne() : has(declared);
      exact &= isTyped && (declared == 0 || declared == type);
      if (bytes == null) {
        return null;
      } else if (Statement.isBinary(call.statement.parameterFormats(), index)) {
        long micros = bytes.length == Long.BYTES ? ByteBuffer.wrap(bytes).getLong() : UNKNOWN;
        return isTyped && micros >> 60 == micros >> 63
            ? Span.around(micros + YEAR_2000, exact ? 1 : ANY_ZONE)
            : null;
      }
      text = new String(bytes, ISO_8859_1);
    }
    Matcher time = ISO.matcher(Objects.requireNonNullElse(text, ""));
    long micros = time.matches() ? read(time, type) : UNKNOWN;
    exact &= micros != UNKNOWN && (type == PLAIN || time.group(7) != null);
    return micros == UNKNOWN ? null : Span.around(micros, exact ? 1 : ANY_ZONE);
  }

  /** Of whole numbers with their units, as in {@code 1 day 2 hours}. Otherwise null. */
  public static @Nullable Span ofInterval(RowReach.Value value, Exchange call) {
    String text = ValueNumbers.spelled(value, call);
    if (value instanceof RowReach.Parameter(int index, _) && !call.statement.inline()) {
      byte[] bytes = ValueNumbers.isGiven(index, call) ? call.arguments.get(index) : null;
      boolean isText =
          bytes != null && !Statement.isBinary(call.statement.parameterFormats(), index);
      text = bytes != null && isText ? new String(bytes, ISO_8859_1) : null;
    }
    if (text == null || text.isBlank() || text.length() > 64) {
      return null;
    }
    var sum = new Span(0, 0);
    Matcher part = AMOUNT.matcher(text.toLowerCase(Locale.ROOT));
    for (int at = 0; at < text.length(); at = part.end()) {
      Span more =
          part.region(at, text.length()).lookingAt()
              ? lengthOf(Long.parseLong(part.group(1)), part.group(2))
              : null;
      if (more == null) {
        return null;
      }
      sum = sum.plus(more);
    }
    return sum;
  }

  private static @Nullable Span lengthOf(long count, String unit) {
    return switch (unit) {
      case "second", "sec" -> Span.around(count * SECOND, 0);
      case "minute", "min" -> Span.around(count * 60 * SECOND, 0);
      case "hour" -> Span.around(count * 3600 * SECOND, 0);
      case "day" -> Span.around(count * DAY, DAY);
      case "week" -> Span.around(count * 7 * DAY, DAY);
      case "month", "mon" -> count > 9999 ? null : Span.around(count * 30 * DAY, (count + 4) * DAY);
      case "year" -> count > 999 ? null : Span.around(count * 365 * DAY, (count + 2) * DAY);
      default -> null;
    };
  }

  private static long read(Matcher time, long type) {
    try {
      long days = LocalDate.of(number(time, 1), number(time, 2), number(time, 3)).toEpochDay();
      String zone = type == ZONED ? time.group(7) : null;
      long offset = zone == null ? 0 : ZoneOffset.of(zone).getTotalSeconds();
      double seconds = time.group(6) == null ? 0 : Double.parseDouble(time.group(6));
      return days * DAY
          + (number(time, 4) * 3600L + number(time, 5) * 60L - offset) * SECOND
          + Math.round(seconds * SECOND);
    } catch (DateTimeException noSuchDayOrZone) {
      return UNKNOWN;
    }
  }

  private static int number(Matcher time, int group) {
    return time.group(group) == null ? 0 : Integer.parseInt(time.group(group));
  }
}
