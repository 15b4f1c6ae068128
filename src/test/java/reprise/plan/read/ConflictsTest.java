package reprise.plan.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;
import static reprise.model.Touch.Mode.AMEND;
import static reprise.model.Touch.Mode.READ;
import static reprise.model.Touch.Mode.WRITE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reprise.model.Touch;
import reprise.plan.read.PathDescription.Conflict;
import reprise.plan.read.PathDescription.Extent;

class ConflictsTest {
  @Test
  void theNarrowestTrueConflictIsNamed() {
    List<Touch> writes =
        List.of(Touch.row(WRITE, "a", 9), Touch.row(WRITE, "a", 5), Touch.row(WRITE, "b", 1));
    Touch scan = Touch.wholeTable(READ, "b");
    assertThat(Conflicts.narrowest(writes, List.of(scan, Touch.row(READ, "a", 5))))
        .isEqualTo(new Conflict("a", Extent.ROW));
    assertThat(
            Conflicts.narrowest(
                writes, List.of(scan, new Touch(READ, "a", 7, 8), new Touch(READ, "a", 6, 20))))
        .isEqualTo(new Conflict("a", Extent.RANGE));
    assertThat(
            Conflicts.narrowest(
                writes, List.of(Touch.row(READ, "a", 6), Touch.row(AMEND, "a", 5), scan)))
        .isEqualTo(new Conflict("b", Extent.TABLE));
    assertThat(Conflicts.narrowest(writes, List.of(Touch.wholeTable(READ, Touch.EVERY_TABLE))))
        .isEqualTo(new Conflict(Touch.EVERY_TABLE, Extent.TABLE));
    assertThat(Conflicts.narrowest(writes, List.of(Touch.row(READ, "a", 6))))
        .as("a cell of keys")
        .isEqualTo(new Conflict("a", Extent.RANGE));
  }

  /** Every pair would take hours. */
  @Test
  @Timeout(value = 120, threadMode = SEPARATE_THREAD)
  void batchesAreNotComparedPairByPair() {
    var earlier = new ArrayList<Touch>();
    var later = new ArrayList<Touch>();
    for (long key = 0; key < 4_000_000; key += 4) {
      earlier.add(Touch.row(WRITE, "lines", key));
      later.add(Touch.row(WRITE, "lines", key + 1));
      later.add(new Touch(READ, "lines", key + 2, key + 3));
    }
    earlier.add(Touch.row(WRITE, "totals", 1));
    later.add(Touch.row(WRITE, "totals", 1));
    assertThat(Conflicts.narrowest(earlier, later)).isEqualTo(new Conflict("totals", Extent.ROW));
  }
}
