package reprise.postgres.replay.compare;

import java.util.ArrayList;
import java.util.List;
import reprise.model.Outcome;

/**
 * A query's results around commits that have no known order. A replay makes them in one order, and
 * production's snapshot may have had any subset of them. A digest is a sum over rows, so each
 * commit adds a difference. If some of those give production's digest, then the test server has
 * returned each of production's rows, and has shown which commits add or remove it.
 */
public final class Recombination {
  private static final int MAX_COMMITS = 12;

  /** One from ahead of each commit, and one from behind the last. */
  private final List<Outcome> results = new ArrayList<>(0);

  /** Begins a new run of commits, with the result from ahead of the first. */
  public void restart(Outcome result) {
    results.clear();
    results.add(result);
  }

  /** Takes the result from behind the next commit. */
  public void add(Outcome result) {
    if (results.isEmpty() || !result.sameResultAs(results.getLast())) {
      results.add(result);
    }
  }

  /** Whether some of the commits so far, and of the one ahead of {@code next}, give that result. */
  public boolean gives(Outcome expected, Outcome next) {
    var all = new ArrayList<>(results);
    all.add(next);
    int commits = all.size() - 1;
    if (commits < 2 || commits > MAX_COMMITS || all.stream().anyMatch(Outcome::failed)) {
      return false;
    }
    for (int seen = 0; seen < 1 << commits; seen++) {
      long digest = all.getFirst().digest();
      long rows = all.getFirst().rowCount();
      for (int i = 0; i < commits; i++) {
        if ((seen >> i & 1) != 0) {
          digest += all.get(i + 1).digest() - all.get(i).digest();
          rows += all.get(i + 1).rowCount() - all.get(i).rowCount();
        }
      }
      if (digest == expected.digest() && rows == expected.rowCount()) {
        return true;
      }
    }
    return false;
  }
}
