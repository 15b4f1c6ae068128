package reprise.trial;

import java.util.List;
import org.hipparchus.distribution.continuous.TDistribution;

/** The logarithms of one measure's ratio, candidate over baseline, in each pair of runs. */
record Shifts(List<Double> all) {
  /** Latencies are kept to one percent, so a smaller spread is an accident of rounding. */
  private static final double LEAST_DEVIATION = 0.01;

  double mean() {
    return all.stream().mapToDouble(it -> it).average().orElse(0);
  }

  /** The true mean lies above this, but for that chance. It takes two pairs or more. */
  double atLeast(double chance) {
    return mean() - margin(chance);
  }

  double atMost(double chance) {
    return mean() + margin(chance);
  }

  double shareAbove(double shift) {
    return (double) all.stream().filter(it -> it > shift).count() / all.size();
  }

  private double margin(double chance) {
    double mean = mean();
    int freedom = all.size() - 1;
    double variance = all.stream().mapToDouble(it -> Math.pow(it - mean, 2)).sum() / freedom;
    return -new TDistribution(freedom).inverseCumulativeProbability(chance)
        * Math.max(LEAST_DEVIATION, Math.sqrt(variance))
        / Math.sqrt(all.size());
  }
}
