package reprise.cli;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an option such as {@code 2h}, {@code 1h30m} or {@code 5ms}. */
final class Durations implements ITypeConverter<Duration> {
  private static final Pattern PART = Pattern.compile("([0-9]{1,6})(d|h|ms|m|s|us)");
  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "d", ChronoUnit.DAYS,
          "h", ChronoUnit.HOURS,
          "m", ChronoUnit.MINUTES,
          "s", ChronoUnit.SECONDS,
          "ms", ChronoUnit.MILLIS,
          "us", ChronoUnit.MICROS);

  @Override
  public Duration convert(String text) {
    Duration sum =
        PART.matcher(text)
            .results()
            .map(it -> Duration.of(Long.parseLong(it.group(1)), UNITS.get(it.group(2))))
            .reduce(Duration.ZERO, Duration::plus);
    if (sum.isZero() || !PART.matcher(text).replaceAll("").isEmpty()) {
      throw new TypeConversionException(
          "'"
              + text
              + "' is no time: give whole numbers above 0 with d, h, m, s, ms or us, as in 1h30m");
    }
    return sum;
  }
}
