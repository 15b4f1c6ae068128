package reprise.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 1 to n, each in proportion to {@code rank ^ -skew}. */
final class Zipf {
  private final double[] cumulative;

  Zipf(int n, double skew) {
    cumulative = new double[n];
    double sum = 0;
    for (int rank = 1; rank <= n; rank++) {
      sum += StrictMath.pow(rank, -skew);
      cumulative[rank - 1] = sum;
    }
  }

  int draw(RandomGenerator random) {
    double total = cumulative[cumulative.length - 1];
    int found = Arrays.binarySearch(cumulative, random.nextDouble() * total);
    return found >= 0 ? found + 1 : -found;
  }
}
