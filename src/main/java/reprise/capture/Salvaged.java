package reprise.capture;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import reprise.model.Failure;

/**
 * What a capture that was made from one with gaps lacks.
 *
 * @param endsEarly whether the last of the missing stretches is all that came after its end
 */
public record Salvaged(List<Gap> missing, boolean endsEarly) {
  /** For one that bridges all gaps. */
  public static Salvaged bridging(Manifest capture) {
    return new Salvaged(capture.gaps(), false);
  }

  /** For one that bridges the gaps before its end, which is due to {@code obstacle}. */
  public static Salvaged endingAt(Manifest capture, long wallMicros, Gap obstacle) {
    Instant end = CaptureLayout.instant(wallMicros);
    Instant stopped = CaptureLayout.instant(Objects.requireNonNull(capture.closing()).wallMicros());
    var missing = new ArrayList<Gap>();
    capture.gaps().stream()
        .filter(it -> !it.equals(obstacle) && it.lacksRequests() && it.from().isBefore(end))
        .forEach(missing::add);
    missing.add(
        Gap.spanning(
            List.of(end, stopped), obstacle.code(), "everything, since " + obstacle.cause()));
    return new Salvaged(missing, true);
  }

  public static Failure nothing(Manifest capture, String why) {
    return Failure.refused("nothing of capture " + capture.name() + " can be used: " + why);
  }
}
