package reprise.replay.agent;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import reprise.capture.block.Packing;
import reprise.model.ByteWriter;
import reprise.plan.format.Page;
import reprise.plan.format.PageBuilder;
import reprise.plan.format.StatementTable;
import reprise.replay.protocol.GateExchange;
import reprise.replay.protocol.LatencyCounts;
import reprise.replay.protocol.Poll;
import reprise.replay.protocol.SampledRequests;
import reprise.run.Mark;
import reprise.sim.Simulation;

class LaneFeedTest {
  /** The slice's pages are 5 and 6, and each page holds one step. */
  @Test
  void aPagePastASliceIsFetchedOnlyOnceTheLaneHasRunDry() {
    var sim = new Simulation(1);
    var fetched = new ArrayList<Long>();
    var mark = new Mark(5, 4, 4);
    var feed =
        new LaneFeed(
            sim.client("agent"),
            1,
            new Poll.Lease(0, 1, "gate", mark),
            (number, needed, _) -> {
              if (number > 6 && !needed) {
                return completedFuture(Optional.empty());
              }
              fetched.add(number);
              return completedFuture(Optional.of(page(number)));
            },
            new LanePages(new ShapeNames(), new PageRoom(1 << 20)),
            new LaneJudge(mark, new ShapeNames(), true),
            () -> {});

    feed(sim, feed);
    assertThat(fetched).containsExactly(5L, 6L);
    feed(sim, feed, result(5));
    assertThat(fetched).containsExactly(5L, 6L);
    feed(sim, feed, result(6));
    assertThat(fetched).containsExactly(5L, 6L, 7L);
    assertThat(feed.takeNews(new LatencyCounts(), new SampledRequests()).mark())
        .isEqualTo(new Mark(7, 6, 6));
  }

  @Test
  void longPagesOfUnknownWeightAreFetchedOneAtATime() {
    var sim = new Simulation(1);
    var room = new PageRoom(1 << 20);
    var whole = new ArrayList<CompletableFuture<Optional<Page>>>();
    for (int lane = 0; lane < 8; lane++) {
      var mark = new Mark(0, 0, 0);
      var _ =
          new LaneFeed(
              sim.client("agent" + lane),
              1,
              new Poll.Lease(lane, 1, "gate", mark),
              (number, _, maxBytes) -> {
                if (maxBytes < 1 << 20) {
                  return completedFuture(Optional.of(new Page(number, true, new byte[maxBytes])));
                }
                whole.add(new CompletableFuture<>());
                return whole.getLast();
              },
              new LanePages(new ShapeNames(), room),
              new LaneJudge(mark, new ShapeNames(), true),
              () -> {});
    }

    for (int asked = 1; asked <= 8; asked++) {
      sim.runFor(Duration.ofSeconds(1));
      assertThat(whole).hasSize(asked);
      whole.getLast().complete(Optional.of(new Page(0, true, page(1).bytes())));
    }
  }

  private static void feed(Simulation sim, LaneFeed feed, GateExchange.Results... results) {
    feed.accept(new GateExchange.Answer(false, 6, 1 << 20, List.of(results)));
    sim.runFor(Duration.ofSeconds(1));
  }

  private static Page page(long number) {
    var builder = new PageBuilder(new StatementTable(), 1);
    builder.step(number, -1, PageBuilder.JOIN, new long[0]);
    try (var packing = new Packing()) {
      return new Page(number, false, builder.finish(packing, new ByteWriter()));
    }
  }

  private static GateExchange.Results result(long page) {
    var entry = new ByteWriter();
    GateExchange.writeResult(null, entry);
    return new GateExchange.Results(page, entry.toArray());
  }
}
