package reprise.postgres.analysis.keys;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import reprise.model.Touch;

/** Covers many touches with few, by joining those that lie closest together. */
public final class Spans {
  /** Up to that many of one line and mode stay as they are. */
  public static final int FEW = 1000;

  /** The most that are left of one line and mode. */
  public static final int MOST = 2500;

  private Spans() {}

  /** Joined writes become amendments, so their writer must read those rows too. */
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
