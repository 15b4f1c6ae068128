package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import reprise.store.kv.ReplayAllowance;
import reprise.store.kv.WriteSet;

class RunAheadTest {
  private static final int EMPTY_COMMIT_BYTES = 80;
  private static final int COMMITS_IN_BUDGET = 100;

  @Test
  void theLimitIsTheFirstUnsavedCommitOverTheBudgetInWhateverOrderTheyCome() {
    var random = new SplittableRandom(1);
    var runAhead = new RunAhead(1, COMMITS_IN_BUDGET * EMPTY_COMMIT_BYTES);
    var unsaved = new TreeSet<Long>();
    long judged = 1 << 30;
    long saved = 0;
    for (int step = 0; step < 20_000; step++) {
      if (step % 150 == 0) {
        saved += random.nextInt(3000);
        runAhead.advance(saved, judged);
      }
      long position = saved + random.nextInt(-10, 2000);
      runAhead.committed(position, new WriteSet(List.of()));
      unsaved.add(position);
      unsaved.headSet(saved, true).clear();
      long beyond = unsaved.stream().skip(COMMITS_IN_BUDGET).findFirst().orElse(judged);
      assertThat(Math.min(judged, runAhead.next(ReplayAllowance.NONE).join().limit()))
          .isEqualTo(beyond);
    }
  }
}
