package reprise.plan.read;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import reprise.model.Touch;
import reprise.plan.read.PathDescription.Conflict;
import reprise.plan.read.PathDescription.Extent;

/** Finds what two requests both touch, without trying every pair of their touches. */
final class Conflicts {
  /** With its interval, this decides a touch's conflicts. */
  private record Kind(String table, Touch.Mode mode, Extent extent) {}

  private record Candidate(boolean apart, Extent extent, String table) {}

  private static final Comparator<Candidate> NARROWEST_FIRST =
      Comparator.comparing(Candidate::apart).thenComparing(Candidate::extent);

  private Conflicts() {}

  /**
   * The narrowest, since the edge would stay if the wider ones went. With no true conflict, the
   * edge is from an object that is wider than the touches: a cell of keys, or one of {@code
   * --objects}.
   */
  static Conflict narrowest(List<Touch> earlier, List<Touch> later) {
    Collection<List<Touch>> earlierKinds = byKind(earlier);
    Candidate best = null;
    for (List<Touch> ones : byKind(later)) {
      for (List<Touch> others : earlierKinds) {
        Touch one = ones.getFirst();
        Touch other = others.getFirst();
        boolean sameTable = one.table().equals(other.table());
        // Across tables only a touch of every table conflicts, and with any interval.
        boolean conflicts = sameTable ? anyConflict(ones, others) : one.conflictsWith(other);
        if (conflicts || (best == null && sameTable)) {
          Extent extent =
              one.isWholeTable() || other.isWholeTable()
                  ? Extent.TABLE
                  : conflicts && one.isRow() && other.isRow() ? Extent.ROW : Extent.RANGE;
          var found =
              new Candidate(!conflicts, extent, sameTable ? one.table() : Touch.EVERY_TABLE);
          best = best == null || NARROWEST_FIRST.compare(found, best) < 0 ? found : best;
        }
      }
    }
    return best == null
        ? new Conflict(Touch.EVERY_TABLE, Extent.TABLE)
        : new Conflict(best.table, best.extent);
  }

  /** Each list is sorted by its intervals' low ends. */
  private static Collection<List<Touch>> byKind(List<Touch> touches) {
    var kinds = new LinkedHashMap<Kind, List<Touch>>();
    for (Touch touch : touches) {
      Extent extent =
          touch.isWholeTable() ? Extent.TABLE : touch.isRow() ? Extent.ROW : Extent.RANGE;
      kinds
          .computeIfAbsent(new Kind(touch.table(), touch.mode(), extent), _ -> new ArrayList<>())
          .add(touch);
    }
    kinds.values().forEach(kind -> kind.sort(Comparator.comparingLong(Touch::low)));
    return kinds.values();
  }

  private static boolean anyConflict(List<Touch> ones, List<Touch> others) {
    int i = 0;
    int j = 0;
    while (i < ones.size() && j < others.size()) {
      if (ones.get(i).high() < others.get(j).low()) {
        i++;
      } else if (others.get(j).high() < ones.get(i).low()) {
        j++;
      } else {
        return ones.get(i).conflictsWith(others.get(j));
      }
    }
    return false;
  }
}
