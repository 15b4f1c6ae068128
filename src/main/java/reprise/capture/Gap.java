package reprise.capture;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import reprise.capture.Uncertainty.Cause;

/**
 * An {@link Uncertainty} in whose window requests may have been served and not recorded. They have
 * no IDs, so its positions are times.
 *
 * @param cause for people only
 */
public record Gap(Instant from, Instant to, Cause code, String cause) {
  /** All that tells an abort in the stored gaps of formats 1 to 3, which have no code. */
  private static final String EARLIER_ABORT = "the capture was aborted";

  public Gap {
    code =
        Objects.requireNonNullElse(
            code, cause.equals(EARLIER_ABORT) ? Cause.ABORTED : Cause.UNSTATED_GAP);
  }

  /** The times may come in any order, as they do when a clock jumps. */
  static Gap spanning(List<Instant> times, Cause code, String cause) {
    return new Gap(Collections.min(times), Collections.max(times), code, cause);
  }

  /** From a capture's start to a time in microseconds since 1970. */
  public static Gap since(
      CaptureSource.Opening opening, long wallMicros, Cause code, String cause) {
    return spanning(
        List.of(CaptureLayout.instant(opening.wallMicros()), CaptureLayout.instant(wallMicros)),
        code,
        cause);
  }

  /** The same between other times, in microseconds since 1970. */
  public Gap between(long first, long last) {
    return spanning(
        List.of(CaptureLayout.instant(first), CaptureLayout.instant(last)), code, cause);
  }

  /** Whether a gateway may have served requests in it that are not recorded. */
  public boolean lacksRequests() {
    return code != Cause.UNRECORDED_COMMIT
        && code != Cause.PRODUCTION_LOST
        && code != Cause.DISORDER;
  }

  /** In microseconds since 1970. */
  public long fromMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, from);
  }

  public long toMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, to);
  }

  @Override
  public String toString() {
    return (from.equals(to) ? "at " + from : "from " + from + " to " + to) + ": " + cause;
  }
}
