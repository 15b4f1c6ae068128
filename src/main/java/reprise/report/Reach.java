package reprise.report;

import java.util.List;
import reprise.capture.CaptureSource.Caveat;
import reprise.capture.Uncertainty;
import reprise.run.Counts;

/** The share of a run's requests in which other rows than production's would be a mismatch. */
final class Reach {
  private Reach() {}

  /**
   * A lower bound, rounded down to a tenth. Caveats count requests of the whole capture, so a part
   * of it gets the whole's share, or less if more of its own were undecidable.
   */
  static double percent(
      List<Caveat> caveats, List<Uncertainty> uncertainties, long captured, Counts run) {
    if (run.requests() == 0 || captured == 0) {
      return 0;
    }
    long inDoubt =
        caveats.stream().filter(it -> !it.comparesRows()).mapToLong(Caveat::requests).sum()
            + uncertainties.stream()
                .filter(it -> it.cause().effect == Uncertainty.Effect.DOUBT)
                .flatMap(it -> it.requests().stream())
                .mapToLong(it -> Math.min(it.last() - it.first(), captured - 1) + 1)
                .sum();
    long lost =
        Math.max(run.undecidable(), (long) Math.ceil((double) inDoubt * run.requests() / captured));
    long tenths =
        1000 * (run.requests() - lost - run.interrupted() - run.excluded()) / run.requests();
    return Math.max(0, tenths) / 10.0;
  }
}
