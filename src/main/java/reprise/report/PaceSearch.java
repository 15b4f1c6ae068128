package reprise.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.OptionalDouble;

/** Chooses the speeds of {@link Headroom}'s trials. It doubles or halves, and then bisects. */
public final class PaceSearch {
  private static final double PRECISION = 1.1;

  /** In a shorter trial, a brief pause would look like an overload. */
  static final double SHORTEST_SECONDS = 0.5;

  /** What is late at a smaller share of the flat-out rate is not late for its load. */
  private static final double LEAST_SHARE = 1 / 20.0;

  private static final double LEAST_SPEED = 0.001;

  private final double first;
  private final double lowest;
  private final double highest;
  private double kept;
  private double missed = Double.POSITIVE_INFINITY;
  private double slowestTried = Double.POSITIVE_INFINITY;

  /** Takes how long the stretch took in production, and flat out. */
  public PaceSearch(double productionSeconds, double flatOutSeconds) {
    highest = Math.max(1, rounded(productionSeconds / SHORTEST_SECONDS));
    double flatOut = Math.min(2 * highest, productionSeconds / Math.max(0.001, flatOutSeconds));
    lowest = Math.clamp(flatOut * LEAST_SHARE, LEAST_SPEED, 0.5);
    first = Math.max(LEAST_SPEED, flatOut / 2);
  }

  public void note(double speed, boolean keptUp) {
    slowestTried = Math.min(slowestTried, speed);
    if (keptUp) {
      kept = Math.max(kept, speed);
    } else if (speed > kept) {
      missed = Math.min(missed, speed);
    }
  }

  /**
   * Empty once it is done. The last may be production's own pace, for the latencies to start from.
   */
  public OptionalDouble next() {
    if (kept == 0) {
      double lower = Math.min(first, missed / 2);
      return lower < lowest ? OptionalDouble.empty() : OptionalDouble.of(rounded(lower));
    } else if (kept < highest && missed > kept * PRECISION) {
      return OptionalDouble.of(
          rounded(Math.min(Math.min(highest, 2 * kept), Math.sqrt(kept * missed))));
    }
    return slowestTried > PRECISION ? OptionalDouble.of(1) : OptionalDouble.empty();
  }

  private static double rounded(double speed) {
    return BigDecimal.valueOf(speed).round(new MathContext(3)).doubleValue();
  }
}
