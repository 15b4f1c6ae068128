package reprise.capture;

import java.time.Instant;
import java.util.Collections;
import java.util.List;

/** A window in which requests may have been served and not recorded. */
public record Gap(Instant from, Instant to, String cause) {
  /** The times may come in any order, as they do when a clock jumps. */
  static Gap spanning(List<Instant> times, String cause) {
    return new Gap(Collections.min(times), Collections.max(times), cause);
  }

  /** From a capture's start to a time in microseconds since 1970. */
  public static Gap since(CaptureSource.Opening opening, long wallMicros, String cause) {
    return spanning(
        List.of(Layout.instant(opening.wallMicros()), Layout.instant(wallMicros)), cause);
  }

  @Override
  public String toString() {
    return (from.equals(to) ? "at " + from : "from " + from + " to " + to) + ": " + cause;
  }
}
