package reprise.postgres.capture.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.host.TestHosts;
import reprise.postgres.capture.chain.Checkpoints;
import reprise.postgres.connection.OffLoop;

class ChainOrderTest {
  private static final Path SAMPLE =
      Path.of("src/test/resources/reprise/postgres/order/merge/queue.zip");

  @AutoClose private static final TestHosts HOSTS = new TestHosts();
  private static OffLoop loop;
  private static OrderingInput input;
  private static LiveRun undisturbed;

  @BeforeAll
  static void orderOnce(@TempDir Path folder) throws IOException {
    loop = new OffLoop(HOSTS.loop(folder));
    input = OrderingInput.read(SAMPLE).inSegments(loop, Duration.ofMillis(50), 8);
    undisturbed = input.live(loop, Duration.ZERO);
    undisturbed.orderUpTo(undisturbed.size());
  }

  @Test
  void eachPlannerGoesOnWhereTheLastWasLostAndReadsNoFreedBlock() {
    LiveRun run = input.live(loop, Duration.ZERO).savingEachSegment();
    int damaged = 0;
    for (int lostAt = 3; lostAt < run.size(); lostAt += 3) {
      run.orderUpTo(lostAt);
      assertThat(run.checkpoints().heads())
          .map(it -> it.needs().manifests())
          .containsExactly(lostAt, lostAt - 1);
      damaged = run.damageBlocksBefore(run.checkpoints().needed().orElseThrow());
    }
    run.orderUpTo(run.size());

    assertThat(damaged).isGreaterThan(100);
    assertThat(run.steps)
        .map(LiveRun.Step::manifest)
        .isEqualTo(IntStream.range(0, run.size() - 1).boxed().toList());
    assertSameOrder(run);
  }

  @Test
  void theOlderCheckpointServesIfTheNewestIsDamaged() {
    LiveRun run = input.live(loop, Duration.ZERO).savingEachSegment();
    run.orderUpTo(10);
    Checkpoints.Head newest = run.checkpoints().heads().getFirst();
    run.damageBlocksBefore(run.checkpoints().needed().orElseThrow());
    run.damage(newest.folder(), newest.hash() + "/0");
    run.orderUpTo(run.size());

    assertThat(run.steps.get(10).manifest()).isEqualTo(9);
    assertSameOrder(run);
  }

  private static void assertSameOrder(LiveRun run) {
    assertThat(run.published()).hasSizeGreaterThan(15).isEqualTo(undisturbed.published());
    assertThat(run.stream()).isEqualTo(undisturbed.stream());
  }
}
