package reprise.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Sensitive;
import reprise.plan.format.Plan;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.vault.MemoryVault;
import reprise.vault.SimVault;
import reprise.vault.Vault;
import reprise.vault.Vaults;

class RunsTest {
  @Test
  void theLatestRunIsListedLastAfterTheClockWasSetBack() {
    var sim = new Simulation(1);
    var runs = new Runs(sim.client("user"), new MemoryVault());
    sim.await(runs.create(info("first", Instant.ofEpochSecond(5000))));
    sim.await(runs.create(info("earlier-by-the-clock", Instant.ofEpochSecond(10))));
    assertThat(sim.await(runs.list()))
        .extracting(RunInfo::run)
        .containsExactly("first", "earlier-by-the-clock");
  }

  @Test
  void aRunWhoseRecordsAreLostBlocksNoOtherAndCanBeDeleted() {
    var sim = new Simulation(1);
    var vault = new MemoryVault();
    var runs = new Runs(sim.client("user"), vault);
    sim.await(runs.create(info("no-info", Instant.ofEpochSecond(1))));
    sim.await(runs.create(info("no-result", Instant.ofEpochSecond(2))));
    vault.damage("run/no-info", RunFolder.INFO);
    String result = RunFolder.key(RunFolder.RESULTS, 1, 1);
    sim.await(vault.put("run/no-result", result, new byte[1]));
    vault.damage("run/no-result", result);

    sim.await(runs.create(info("later", Instant.ofEpochSecond(3))));
    assertThat(sim.await(runs.list()))
        .extracting(RunInfo::run)
        .containsExactly("no-result", "later");
    assertThat(sim.await(runs.result("no-result"))).isEmpty();
    sim.await(runs.delete("no-info"));
    assertThat(sim.await(vault.folders("run/"))).doesNotContain("run/no-info");
  }

  @Test
  void aDamagedLastCheckpointCountsOnlyIfTwoRecordersHadIt() {
    var vault = new SimVault(1);
    Env env = vault.sim.client("user");
    Vault client = Vaults.connect(env, vault.cluster);
    var runs = new Runs(env, client);
    var kept =
        new Checkpoint(standing(1), List.of(), List.of(), new Undecidable(List.of(), List.of()));
    RunLog first = vault.sim.await(runs.claim("r"));
    vault.sim.await(first.save(kept));
    vault.settle();
    byte[] blob = "never confirmed".getBytes(UTF_8);
    vault.recorder(1).kill();
    vault.recorder(2).kill();
    vault.putOnOne(0, "run/r", RunFolder.key(RunFolder.CHECKPOINTS, first.term(), 2), blob);
    vault.damage(0, blob);
    vault.recorders.forEach(Machine::restart);
    vault.settle();
    RunLog second = vault.sim.await(runs.claim("r"));
    assertThat(vault.sim.await(second.recover()).orElseThrow().standing()).isEqualTo(standing(1));

    String confirmed = RunFolder.key(RunFolder.CHECKPOINTS, second.term(), 1);
    byte[] other = "on three recorders".getBytes(UTF_8);
    vault.sim.await(client.put("run/r", confirmed, other));
    vault.settle();
    IntStream.range(0, 3).forEach(recorder -> vault.damage(recorder, other));
    vault.assertFails(Failure.Kind.REFUSED, "no good copy", second.recover());
  }

  @Test
  void aLateClaimHidesOnlyAnUnfinishedRunsResult() {
    var sim = new Simulation(1);
    var runs = new Runs(sim.client("user"), new MemoryVault());
    for (RunResult.FinalState state : RunResult.FinalState.values()) {
      var result =
          new RunResult(
              RunResult.Verdict.INCONCLUSIVE,
              "",
              0,
              Counts.ZERO,
              state,
              List.of(),
              0,
              0,
              0,
              1,
              false);
      sim.await(runs.claim(state.name()).thenCompose(log -> log.save(result)));
      assertThat(sim.await(runs.result(state.name()))).contains(result);
      sim.await(runs.claim(state.name()));
      assertThat(sim.await(runs.result(state.name())).isPresent()).isEqualTo(result.finished());
    }
  }

  @Test
  void aReasonFromBeforeValuesWereMarkedIsHiddenWhole() {
    var sim = new Simulation(1);
    var vault = new MemoryVault();
    var runs = new Runs(sim.client("user"), vault);
    String reason = "t (id = 1) has card = 4111";
    var result =
        new RunResult(
            RunResult.Verdict.REGRESSIONS,
            reason,
            0,
            Counts.ZERO,
            RunResult.FinalState.DIFFERENT,
            List.of(),
            0,
            0,
            0,
            1,
            false);
    for (int format : new int[] {2, 3}) {
      byte[] stored = new ByteWriter().varint(format).value(result, Runs.RESULT).toArray();
      sim.await(vault.put("run/" + format, RunFolder.key(RunFolder.RESULTS, 1, 0), stored));
      String read = sim.await(runs.result("" + format)).orElseThrow().reason();
      assertThat(Sensitive.shown(read)).isEqualTo(reason);
      assertThat(Sensitive.hidden(read)).isEqualTo(format == 2 ? "…" : reason);
    }
  }

  @Test
  void aRunStoredWithoutUndecidableRequestsOpensAndGoesOn() {
    var sim = new Simulation(1);
    var vault = new MemoryVault();
    var runs = new Runs(sim.client("user"), vault);
    var result = new Outcome("", 1, 7, new byte[0], 0);
    List<Mark> marks = List.of(new Mark(1, 8, 9));
    var old = new ByteWriter().varint(1).string("");
    old.value(standing(2), Codec.json(Checkpoint.Standing.class))
        .list(marks, Mark.CODEC)
        .list(List.of(new Finding(4, 1, result)), Finding.CODEC);
    sim.await(vault.put("run/old", RunFolder.key(RunFolder.CHECKPOINTS, 1, 1), old.toArray()));
    assertThat(sim.await(runs.undecidableGroups("old"))).isEmpty();

    RunLog log = sim.await(runs.claim("old"));
    Checkpoint recovered = sim.await(log.recover()).orElseThrow();
    assertThat(recovered.standing()).isEqualTo(standing(2));
    assertThat(recovered.marks()).isEqualTo(marks);
    var later =
        new Undecidable(
            List.of(new Undecidable.Group(5, 1, 10)), List.of(new Finding(10, 1, result)));
    sim.await(log.save(new Checkpoint(standing(3), marks, List.of(), later)));

    assertThat(sim.await(runs.undecidableGroups("old"))).isEqualTo(later.groups());
    var kept = new ArrayList<Finding>();
    assertThat(sim.await(runs.undecidableResults("old", kept::add))).isEqualTo(2);
    assertThat(kept).extracting(Finding::request).containsExactly(10L);
    var mismatches = new ArrayList<Finding>();
    sim.await(runs.findings("old", 99, batch -> completedFuture(mismatches.addAll(batch))));
    assertThat(mismatches).extracting(Finding::request).containsExactly(4L);
  }

  private static Checkpoint.Standing standing(long undecidable) {
    var counts = new Counts(1 + undecidable, 0, 0, 0, 1, undecidable, 0);
    return new Checkpoint.Standing("attempt", List.of("gateway"), counts, 0, 0, 0, 1, null, 0L);
  }

  @Test
  void runsOfOneSecondGetDifferentNames() {
    var runs = new Runs(new Simulation(1).client("user"), new MemoryVault());
    assertThat(Stream.generate(() -> runs.newName(Instant.EPOCH)).limit(10_000).distinct().count())
        .isEqualTo(10_000);
  }

  /** Among 1,000 draws of 16 bits, some are equal. */
  @Test
  void coordinatorsThatClaimARunAtOnceGetDifferentTerms() {
    var vault = new SimVault(1);
    Env env = vault.sim.client("user");
    var runs = new Runs(env, Vaults.connect(env, vault.cluster));
    var claims = Stream.generate(() -> runs.claim("run")).limit(1000).toList();
    assertThat(vault.sim.await(Futures.all(claims)))
        .extracting(RunLog::term)
        .doesNotHaveDuplicates();
  }

  private static RunInfo info(String run, Instant started) {
    var plan = new Plan("plan", "capture", Plan.Granularity.ROW, 1, "", 0, 0, 0, List.of());
    return new RunInfo(run, "capture", plan, started, true, 1, false, false, "", 0);
  }
}
