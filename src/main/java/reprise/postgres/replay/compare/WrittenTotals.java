package reprise.postgres.replay.compare;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Recombination} is to a query, for a write of counts and sums. Each commit between two
 * tries adds a difference to some of the numbers that it writes. If one subset of those gives every
 * number of production's, the test server computes what production did.
 */
public final class WrittenTotals {
  private static final int MAX_COMMITS = 12;
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,100}(\\.\\d{1,100})?");

  /** The cells that a try from ahead of each commit wrote. */
  private final List<List<@Nullable String>> tries = new ArrayList<>(0);

  private @Nullable List<@Nullable String> latest;

  /**
   * Follows each try.
   *
   * @param amidUnordered whether the commits on both sides of it have no known order
   */
  public void pass(boolean amidUnordered) {
    if (!amidUnordered || latest == null) {
      tries.clear();
    }
    if (latest != null && (tries.isEmpty() || !tries.getLast().equals(latest))) {
      tries.add(latest);
    }
    latest = null;
  }

  /** Takes a try's rows, each beside production's. Returns whether the tries so far give those. */
  boolean give(
      List<Map<String, @Nullable String>> own, List<Map<String, @Nullable String>> production) {
    var cells = new ArrayList<@Nullable String>();
    var wanted = new ArrayList<@Nullable String>();
    for (int row = 0; row < own.size(); row++) {
      for (Map.Entry<String, @Nullable String> cell : own.get(row).entrySet()) {
        cells.add(cell.getValue());
        wanted.add(production.get(row).get(cell.getKey()));
      }
    }
    latest = cells;
    var all = new ArrayList<>(tries);
    all.add(cells);
    int commits = all.size() - 1;
    if (commits < 2 || commits > MAX_COMMITS) {
      return false;
    }
    var subsets = new boolean[1 << commits];
    Arrays.fill(subsets, true);
    for (int cell = 0; cell < wanted.size(); cell++) {
      var values = new ArrayList<@Nullable String>();
      for (List<@Nullable String> each : all) {
        values.add(each.get(cell));
      }
      if (!ruleOut(subsets, values, wanted.get(cell))) {
        return false;
      }
    }
    return true;
  }

  /** Rules out the subsets that do not give one cell's value. Returns whether any is left. */
  private static boolean ruleOut(
      boolean[] subsets, List<@Nullable String> values, @Nullable String wanted) {
    if (values.stream().allMatch(it -> Objects.equals(it, wanted))) {
      return true;
    } else if (wanted == null
        || !isNumber(wanted)
        || !values.stream().allMatch(WrittenTotals::isNumber)) {
      return false;
    }
    List<BigDecimal> numbers =
        values.stream().map(it -> new BigDecimal(Objects.requireNonNull(it))).toList();
    var sums = new BigDecimal[subsets.length];
    boolean any = false;
    for (int seen = 0; seen < subsets.length; seen++) {
      int commit = Integer.numberOfTrailingZeros(seen);
      sums[seen] =
          seen == 0
              ? numbers.getFirst()
              : sums[seen & (seen - 1)].add(numbers.get(commit + 1)).subtract(numbers.get(commit));
      subsets[seen] &= sums[seen].toPlainString().equals(wanted);
      any |= subsets[seen];
    }
    return any;
  }

  private static boolean isNumber(@Nullable String text) {
    return text != null && NUMBER.matcher(text).matches();
  }
}
