package reprise.trial;

import java.util.ArrayList;
import java.util.List;
import org.hipparchus.distribution.continuous.TDistribution;

/**
 * One figure that may have grown, as a sequential paired t-test. The unit is a pair of runs, so all
 * that differs from run to run counts as noise. journal/trials.md has the other rules that were
 * tried.
 */
public final class Measure {
  /** A trial looks at its measures after this many pairs, and then after every two more. */
  public static final int FIRST_LOOK = 4;

  /** The chance, over all measures and looks, of failing what grew by half the limit or less. */
  private static final double FALSE_ALARM = 0.01;

  /**
   * The chance, at one look, of passing what grew by 1.5 times the limit. Looks share most of their
   * pairs, so over fifty of them it comes to under a tenth.
   */
  private static final double MISS = 0.005;

  /** One that need not be proved still keeps a trial going, if this share of pairs exceed. */
  private static final double SUSPECT = 0.75;

  /** What the pairs so far show of it, the worst first. */
  public enum Standing {
    SLOWER,
    /** It needs more pairs. */
    OPEN,
    /** It is too unsteady to prove, nothing speaks against it, and it is not required. */
    UNPROVED,
    WITHIN
  }

  /**
   * A measure, judged. The ratios are the candidate's over the baseline's.
   *
   * @param low with {@code high}, its 99% confidence interval
   * @param ratios one for each pair of runs
   */
  public record Finding(
      Standing standing,
      boolean required,
      double ratio,
      double low,
      double high,
      List<Double> ratios) {}

  /** Latencies are kept to one percent, so a smaller spread is an accident of rounding. */
  private static final double LEAST_DEVIATION = 0.01;

  private final List<Double> shifts = new ArrayList<>();

  /** Takes the logarithm of one pair's ratio. */
  void add(double shift) {
    shifts.add(shift);
  }

  /**
   * @param limit the logarithm of the ratio that is allowed
   * @param share its part of the trial's false alarms
   */
  Finding judge(double limit, boolean required, double share) {
    int pairs = shifts.size();
    double mean = shifts.stream().mapToDouble(it -> it).average().orElseThrow();
    // The looks' shares of the false alarms add up to 1: a quarter, 3/20, a tenth, and so on.
    int look = Math.max(0, pairs - FIRST_LOOK) / 2;
    double falseAlarm = FALSE_ALARM * 3 / (look + 3) / (look + 4) * share;
    double margin = margin(mean, MISS);
    boolean suspect = shifts.stream().filter(it -> it > limit).count() >= SUSPECT * pairs;
    Standing standing;
    if (pairs >= FIRST_LOOK && mean > limit && mean - margin(mean, falseAlarm) > limit / 2) {
      standing = Standing.SLOWER;
    } else if (pairs >= FIRST_LOOK && mean <= limit && mean + margin < 1.5 * limit) {
      standing = Standing.WITHIN;
    } else {
      standing = required || suspect ? Standing.OPEN : Standing.UNPROVED;
    }
    return new Finding(
        standing,
        required,
        Math.exp(mean),
        Math.exp(mean - margin),
        Math.exp(mean + margin),
        shifts.stream().map(Math::exp).toList());
  }

  /** The true mean lies further to one side than this only by that chance. One pair gives 0. */
  private double margin(double mean, double chance) {
    int freedom = shifts.size() - 1;
    if (freedom == 0) {
      return 0;
    }
    double variance = shifts.stream().mapToDouble(it -> Math.pow(it - mean, 2)).sum() / freedom;
    return -new TDistribution(freedom).inverseCumulativeProbability(chance)
        * Math.max(LEAST_DEVIATION, Math.sqrt(variance))
        / Math.sqrt(shifts.size());
  }
}
