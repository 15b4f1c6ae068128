package reprise.postgres.changes.logical;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reprise.postgres.raw.Snapshot;

class PartIndexTest {
  private static final Snapshot FIRST = new Snapshot(100, new long[0], 0);

  @Test
  void notesTheFirstPartOfEachTransactionAfterTheSnapshot() {
    List<byte[]> parts = List.of(part(IntStream.of(99, 103, 101)), part(IntStream.of(101, 100)));
    var index = new PartIndex(FIRST, 2);
    PartIndex.Reader log = (from, to) -> parts.subList(from, to).stream();
    assertThat(IntStream.rangeClosed(99, 104).map(xid -> index.firstPartOf(xid, log)))
        .containsExactly(-1, 1, 0, -1, 0, -1);
  }

  @Test
  void readsEachPartOnceAndRulesOutOnlyThoseThatItHasRead() {
    var index = new PartIndex(FIRST, 100);
    var read = new ArrayList<Integer>();
    PartIndex.Reader log =
        (from, to) ->
            IntStream.range(from, to).peek(read::add).mapToObj(it -> part(IntStream.of(100 + it)));

    assertThat(index.firstPartOf(120, log)).isEqualTo(20);
    assertThat(index.firstPartOf(105, log)).isEqualTo(5);

    assertThat(read).doesNotHaveDuplicates().hasSizeLessThan(50);
    assertThat(IntStream.of(4, 5, 6, 99).filter(part -> index.mayHave(part, xid -> xid == 105)))
        .containsExactly(5, 99);
  }

  /** Allocation stands in for time, which a busy machine would distort. */
  @Test
  void itsWorkIsLinearInTheTransactions() {
    int count = 50_000;
    List<byte[]> parts = List.of(part(IntStream.range(100, 100 + count)));
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    int last = new PartIndex(FIRST, 1).firstPartOf(99 + count, (_, _) -> parts.stream());
    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(1000L * count);
    assertThat(last).isZero();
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
