package reprise.postgres.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reprise.postgres.raw.Snapshot;

class RowIndexTest {
  private static final Snapshot FIRST = new Snapshot(100, new long[0], 0);

  @Test
  void notesTheFirstPartOfEachTransactionAfterTheSnapshot() {
    List<byte[]> parts = List.of(part(IntStream.of(99, 103, 101)), part(IntStream.of(101, 100)));
    assertThat(RowIndex.firstParts(parts.iterator(), FIRST).toIntArray())
        .containsExactly(2, 1, 0, 1);
  }

  /** Allocation stands in for time, which a busy machine would distort. */
  @Test
  void itsWorkIsLinearInTheTransactions() {
    int count = 50_000;
    List<byte[]> parts = List.of(part(IntStream.range(100, 100 + count)));
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    IntList found = RowIndex.firstParts(parts.iterator(), FIRST);
    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(1000L * count);
    assertThat(found.size()).isEqualTo(count);
  }

  private static byte[] part(IntStream xids) {
    var part = new Part();
    xids.forEach(
        xid -> {
          part.begin(xid);
          part.end();
        });
    return part.pack();
  }
}
