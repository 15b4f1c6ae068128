package reprise.trial;

import java.util.ArrayList;
import java.util.List;

/**
 * One figure that may have grown, as a sequential paired t-test. The unit is a pair of runs, so all
 * that differs from run to run counts as noise. journal/trials.md has the other rules that were
 * tried.
 */
public final class Measure {
  /** A trial looks at its measures after this many pairs, and then after every two more. */
  public static final int FIRST_LOOK = 4;

  /** The chance, over all measures and looks, of failing what grew by half the limit or less. */
  private static final double FALSE_ALARM = 0.005;

  /** The chance, over all looks, of passing a required one that grew by 1.5 times the limit. */
  private static final double MISS = 0.1;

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
   * @param low with {@code high}, bounds that each hold at all looks in nine trials of ten
   * @param ratios one for each pair of runs
   * @param netRatios the same, less what the other statements did at the same moments
   */
  public record Finding(
      Standing standing,
      boolean required,
      double ratio,
      double low,
      double high,
      List<Double> ratios,
      List<Double> netRatios) {}

  private final Shifts gross = new Shifts(new ArrayList<>());
  private final Shifts net = new Shifts(new ArrayList<>());

  void add(double shift) {
    add(shift, shift);
  }

  void add(double shift, double netShift) {
    gross.all().add(shift);
    net.all().add(netShift);
  }

  /**
   * @param limit the logarithm of the ratio that is allowed
   * @param measures how many the trial has
   */
  Finding judge(double limit, boolean required, int measures) {
    int pairs = gross.all().size();
    // The looks' shares of each chance add up to 1: a quarter, 3/20, a tenth, and so on.
    int look = Math.max(0, pairs - FIRST_LOOK) / 2;
    double share = 3.0 / (look + 3) / (look + 4);
    double low = pairs < 2 ? gross.mean() : gross.atLeast(MISS * share);
    double high = pairs < 2 ? gross.mean() : gross.atMost(MISS * share);
    Standing standing;
    if (pairs >= FIRST_LOOK && isSlower(limit, low, FALSE_ALARM * share / measures / 2)) {
      standing = Standing.SLOWER;
    } else if (pairs >= FIRST_LOOK && gross.mean() <= limit && high < 1.5 * limit) {
      standing = Standing.WITHIN;
    } else {
      standing = required || gross.shareAbove(limit) >= SUSPECT ? Standing.OPEN : Standing.UNPROVED;
    }
    return new Finding(
        standing,
        required,
        Math.exp(gross.mean()),
        Math.exp(low),
        Math.exp(high),
        gross.all().stream().map(Math::exp).toList(),
        net.all().stream().map(Math::exp).toList());
  }

  /**
   * The net shift is far steadier on a busy machine. But it also grows where only the others have
   * gained, so the measure must have grown by itself too.
   */
  private boolean isSlower(double limit, double low, double chance) {
    return gross.mean() > limit
        && (gross.atLeast(chance) > limit / 2 || (net.atLeast(chance) > limit / 2 && low > 0));
  }
}
