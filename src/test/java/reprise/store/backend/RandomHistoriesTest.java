package reprise.store.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Request;
import reprise.runtime.Futures;
import reprise.sim.Simulation;
import reprise.store.backend.request.Context;

/** Random concurrent histories, captured mid-flight and replayed in hostile orders. */
class RandomHistoriesTest {
  private static final int SEEDS = Integer.getInteger("histories", 60);

  /**
   * Two captures in a row, with the clients running from before the first until after the second.
   */
  private static List<HostileReplays> capture(long seed, int millis) {
    var production = new Production(seed);
    Simulation sim = production.sim;
    production.client(0).run(RandomClient.SCHEMA);
    var finished = new CompletableFuture<Done>();
    var clients = new ArrayList<CompletableFuture<Done>>();
    for (int left = 2 + sim.random().nextInt(8); left > 0; left--) {
      clients.add(
          new RandomClient(production.env, production.cluster, () -> !finished.isDone()).run());
    }
    var captures = new ArrayList<Manifest>();
    for (String name : List.of("first", "second")) {
      sim.runFor(Duration.ofMillis(sim.random().nextInt(40)));
      production.start(name);
      sim.runFor(Duration.ofMillis(millis));
      captures.add(production.stop(name));
    }
    finished.complete(Done.DONE);
    sim.await(Futures.all(clients));
    return captures.stream().map(production::replays).toList();
  }

  @Test
  void everyOrderThatTheGraphAllowsGivesProductionsResults() {
    var seen = new TreeSet<String>();
    for (int seed = 0; seed < SEEDS; seed++) {
      for (HostileReplays replays : capture(seed, 200)) {
        replays.assertConsistent(4);
        replays.assertCutsHold(8, seed % 4 == 0);
        for (Request request : replays.requests) {
          seen.add(request.outcome().sqlState());
          seen.add(Context.decode(request.call().context()).payload().name());
        }
      }
    }
    assertThat(seen)
        .contains(
            "40001",
            "23505",
            "25P02",
            "42P01",
            "42P07",
            "22012",
            "57014",
            "08006",
            "COPY",
            "ROW_CHANGES");
  }

  @Test
  void withoutFootprintsMostHistoriesMismatch() {
    int mismatching = 0;
    for (int seed = 0; seed < 10; seed++) {
      HostileReplays replays = capture(seed, 400).getFirst();
      replays.restamp(
          request -> request.kind() == Request.Kind.COMMIT ? request.touches() : request.reads());
      mismatching +=
          IntStream.of(0, 2, 4, 6)
                  .anyMatch(order -> !replays.replay(order, "", _ -> {}).consistent())
              ? 1
              : 0;
    }
    assertThat(mismatching).isGreaterThan(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stale-read", "lost-write", "phantom"})
  void eachPlantedFaultIsCaught(String fault) {
    HostileReplays replays = capture(7, 3000).getFirst();
    replays.assertConsistent(1);
    assertThat(replays.replay(0, fault, _ -> {}).mismatches()).isNotEmpty();
  }
}
