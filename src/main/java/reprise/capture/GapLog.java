package reprise.capture;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Uncertainty.Cause;

/** A stream's gaps. Those that are close together are joined, so that the list stays short. */
final class GapLog {
  private static final Logger LOG = LoggerFactory.getLogger(GapLog.class);
  private static final Duration JOINED_WITHIN = Duration.ofSeconds(2);
  private static final int MAX_GAPS = 100;

  private final String stream;
  private final List<Gap> gaps = new ArrayList<>();
  private final List<String> causes = new ArrayList<>();

  GapLog(String stream) {
    this.stream = stream;
  }

  void add(Instant from, Instant to, Cause code, String cause) {
    int same = causes.lastIndexOf(cause);
    if (same >= 0 && from.isBefore(gaps.get(same).to().plus(JOINED_WITHIN))) {
      widen(same, from, to);
    } else if (gaps.size() == MAX_GAPS) {
      widen(same >= 0 ? same : MAX_GAPS - 1, from, to);
    } else {
      LOG.warn("the capture has a gap: {}", cause);
      causes.add(cause);
      gaps.add(Gap.spanning(List.of(from, to), code, stream + ": " + cause));
    }
  }

  List<Gap> gaps() {
    return List.copyOf(gaps);
  }

  private void widen(int index, Instant from, Instant to) {
    Gap gap = gaps.get(index);
    gaps.set(index, Gap.spanning(List.of(gap.from(), gap.to(), from, to), gap.code(), gap.cause()));
  }
}
