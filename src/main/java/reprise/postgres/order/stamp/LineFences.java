package reprise.postgres.order.stamp;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.Deviations;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.order.output.StepOutput;

/**
 * A line of objects may come into use in mid-capture. Transactions that ended before a seam have
 * not stamped it, and only those that begin after that seam read it. A fence at the seam keeps the
 * two in order.
 */
public final class LineFences {
  private final StepOutput output;
  private final TreeMap<Long, List<Touch>> bySeam = new TreeMap<>();
  private long passed = Long.MIN_VALUE;

  LineFences(StepOutput output) {
    this.output = output;
  }

  /** {@code seam} is its clock. Call this only while no event is under way. */
  public void add(long seam, Table table) {
    List<Touch> touches = bySeam.computeIfAbsent(seam, _ -> new ArrayList<>());
    for (Touch line : Deviations.allOf(table)) {
      touches.add(new Touch(Touch.Mode.WRITE, line.table(), line.low(), line.high()));
    }
    pass(passed);
  }

  /** The same for all objects. */
  public void addAll(long seam) {
    bySeam
        .computeIfAbsent(seam, _ -> new ArrayList<>())
        .add(Touch.wholeTable(Touch.Mode.WRITE, Touch.EVERY_TABLE));
    pass(passed);
  }

  void pass(long seam) {
    passed = seam;
    while (!bySeam.isEmpty() && bySeam.firstKey() <= seam) {
      output.fence(bySeam.pollFirstEntry().getValue());
    }
  }
}
