package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.model.OutcomeBuilder;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.sim.Simulation;
import reprise.vault.MemoryVault;
import reprise.vault.Vault;

class ChainTest {
  /** Those of two hours. */
  private static final int CHECKPOINTS = 14_400;

  /** Each call to the vault takes a simulated second, so time counts the round trips in series. */
  @ParameterizedTest
  @CsvSource({"14400, 10, 10", "5000, 12, 12", "50, 125, 140", "1, 65, 520"})
  void aLongRunsFindingsTakeFewRoundTrips(int apart, int toTheFirst, int toAll) {
    var sim = new Simulation(1);
    Env env = sim.client("user");
    var vault = new MemoryVault();
    RunLog log = sim.await(new Runs(env, vault).claim("r"));
    var expected = new ArrayList<Long>();
    for (long id = 1; id <= CHECKPOINTS; id++) {
      if (id == CHECKPOINTS / 2) {
        log = sim.await(new Runs(env, vault).claim("r"));
        sim.await(log.recover());
      }
      List<Finding> found = (id - 1) % apart == 0 ? findingsAt(id) : List.of();
      found.forEach(it -> expected.add(it.request()));
      var counts = new Counts(id, 0, 0, 0, expected.size(), 0, 0);
      var standing = new Checkpoint.Standing("", List.of(), counts, 0, 0, 0, 1, null, 0L);
      List<Mark> marks = List.of(new Mark(0, 0, id * 10_000));
      sim.await(log.save(new Checkpoint(standing, marks, found, Undecidable.NONE)));
    }
    var runs = new Runs(env, distant(env, vault));
    for (long most : List.of(1L, Long.MAX_VALUE)) {
      var read = new ArrayList<Finding>();
      Duration before = sim.elapsed();
      sim.await(runs.findings("r", most, batch -> completedFuture(read.addAll(batch))));
      assertThat(read.stream().map(Finding::request).toList())
          .isEqualTo(expected.stream().limit(most).toList());
      assertThat(sim.elapsed().minus(before).toSeconds())
          .isLessThanOrEqualTo(most == 1 ? toTheFirst : toAll);
    }
  }

  /** The first checkpoint is larger than what is read ahead of one. */
  private static List<Finding> findingsAt(long id) {
    return LongStream.rangeClosed(1, id == 1 ? 5000 : 1)
        .mapToObj(
            it ->
                new Finding(
                    (id - 1) * 10_000 + it, 1, OutcomeBuilder.failed("XX000", "x".repeat(99), 0)))
        .toList();
  }

  private static Vault distant(Env env, Vault vault) {
    return (Vault)
        Proxy.newProxyInstance(
            Vault.class.getClassLoader(),
            new Class<?>[] {Vault.class},
            (_, method, arguments) -> {
              var answer = (CompletableFuture<?>) method.invoke(vault, arguments);
              return Futures.sleep(env, Duration.ofSeconds(1)).thenCompose(_ -> answer);
            });
  }
}
