package reprise.postgres.analysis.keys;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import reprise.model.Touch;

/** Reshapes touches to what a stamp and a plan can hold, and never covers less. */
public final class Spans {
  /** Up to that many of one line and mode stay as they are. */
  public static final int FEW = 1000;

  /** The most that are left of one line and mode. */
  public static final int MOST = 2500;

  private Spans() {}

  /**
   * Joins those that lie closest together. Joined writes become amendments, so their writer must
   * read those rows too.
   */
  public static List<Touch> cover(List<Touch> touches) {
    var groups = new LinkedHashMap<Touch, List<Touch>>();
    for (Touch touch : touches) {
      groups
          .computeIfAbsent(Touch.wholeTable(touch.mode(), touch.table()), _ -> new ArrayList<>())
          .add(touch);
    }
    var covered = new ArrayList<Touch>();
    groups.forEach(
        (all, some) ->
            covered.addAll(
                some.size() <= FEW ? some : some.contains(all) ? List.of(all) : joined(some)));
    return covered;
  }

  /**
   * A plan may widen a range by its own width, which would make one with an open end the whole
   * line. So that is cut into aligned parts, each up to eight times as wide as the last.
   */
  public static List<Touch> graded(Touch read) {
    boolean upward = read.high() == Long.MAX_VALUE;
    if (upward == (read.low() <= ValueNumbers.ABSENT) || read.isRow()) {
      return List.of(read);
    }
    // Inverting the bits turns the line round.
    long turn = upward ? 0 : -1;
    long from = upward ? read.low() : ~read.high();
    long last = upward ? read.high() : ~read.low();
    var parts = new ArrayList<Touch>();
    for (int bits = 6; ; bits += 3) {
      long to = bits > 60 ? last : Math.min(last, from | ((1L << bits) - 1));
      if (bits > 60 || Long.numberOfTrailingZeros(from) < bits) {
        long one = from ^ turn;
        long other = to ^ turn;
        parts.add(new Touch(read.mode(), read.table(), Math.min(one, other), Math.max(one, other)));
        if (to == last) {
          return parts;
        }
        from = to + 1;
      }
    }
  }

  private static List<Touch> joined(List<Touch> touches) {
    touches.sort(Comparator.comparingLong(Touch::low));
    List<Touch> apart = joined(touches, 1);
    if (apart.size() <= MOST) {
      return apart;
    }
    long[] gaps =
        IntStream.range(1, apart.size())
            .mapToLong(i -> gap(apart.get(i - 1), apart.get(i)))
            .sorted()
            .toArray();
    return joined(apart, gaps[apart.size() - MOST - 1]);
  }

  private static List<Touch> joined(List<Touch> sorted, long widestGap) {
    var spans = new ArrayList<Touch>();
    for (Touch next : sorted) {
      Touch last = spans.isEmpty() ? null : spans.getLast();
      if (last == null || gap(last, next) > widestGap) {
        spans.add(next);
      } else if (next.high() > last.high()) {
        Touch.Mode mode = next.mode() == Touch.Mode.READ ? Touch.Mode.READ : Touch.Mode.AMEND;
        spans.set(spans.size() - 1, new Touch(mode, next.table(), last.low(), next.high()));
      }
    }
    return spans;
  }

  private static long gap(Touch first, Touch next) {
    long gap = next.low() - first.high();
    return next.low() <= first.high() ? 0 : gap < 0 ? Long.MAX_VALUE : gap;
  }
}
