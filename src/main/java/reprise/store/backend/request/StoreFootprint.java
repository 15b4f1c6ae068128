package reprise.store.backend.request;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import reprise.model.Touch;

/** A set of touches of bounded size. Past the bound it widens them, which only adds edges. */
public final class StoreFootprint {
  public static final int MAX_TOUCHES = 4096;

  /** Up to this many, searching a list is faster than hashing. */
  private static final int FEW = 12;

  private Collection<Touch> touches = new ArrayList<>(FEW);

  public static List<Touch> bounded(List<Touch> touches) {
    return touches.size() <= MAX_TOUCHES ? touches : widen(touches);
  }

  public static List<Touch> asReads(List<Touch> touches) {
    var footprint = new StoreFootprint();
    footprint.read(touches);
    return footprint.toList();
  }

  public void read(List<Touch> more) {
    for (Touch touch : more) {
      add(touch.asRead());
    }
  }

  public List<Touch> toList() {
    return touches instanceof List<Touch> list ? list : new ArrayList<>(touches);
  }

  private void add(Touch touch) {
    if (touches.contains(touch)) {
      return;
    }
    touches.add(touch);
    if (touches.size() > MAX_TOUCHES) {
      touches = new LinkedHashSet<>(widen(touches));
    } else if (touches.size() == FEW) {
      touches = new LinkedHashSet<>(touches);
    }
  }

  /** One touch a table: the interval around its reads, or a write of all of it. */
  private static List<Touch> widen(Collection<Touch> touches) {
    var byTable = new LinkedHashMap<String, Touch>();
    touches.forEach(touch -> byTable.merge(touch.table(), touch, StoreFootprint::cover));
    if (byTable.size() <= MAX_TOUCHES / 2) {
      return new ArrayList<>(byTable.values());
    }
    boolean reads = touches.stream().allMatch(touch -> touch.mode() == Touch.Mode.READ);
    return List.of(Touch.wholeTable(reads ? Touch.Mode.READ : Touch.Mode.WRITE, Touch.EVERY_TABLE));
  }

  private static Touch cover(Touch first, Touch second) {
    return first.mode() == Touch.Mode.READ && second.mode() == Touch.Mode.READ
        ? new Touch(
            Touch.Mode.READ,
            first.table(),
            Math.min(first.low(), second.low()),
            Math.max(first.high(), second.high()))
        : Touch.wholeTable(Touch.Mode.WRITE, first.table());
  }
}
