package reprise.run;

import java.time.Instant;
import reprise.plan.format.Plan;

/**
 * What a run set out to do.
 *
 * @param capture the capture's name
 * @param speed times production's pace, or 0 for flat out
 * @param fault what {@code --inject} planted, or empty
 * @param allowUndecidable the percentage of requests that may be undecidable in a consistent run
 */
public record RunInfo(
    String run,
    String capture,
    Plan plan,
    Instant started,
    boolean restore,
    double speed,
    boolean skipIdle,
    boolean unordered,
    String fault,
    double allowUndecidable) {
  RunInfo startedAt(Instant when) {
    return new RunInfo(
        run, capture, plan, when, restore, speed, skipIdle, unordered, fault, allowUndecidable);
  }
}
