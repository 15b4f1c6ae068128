package reprise.replay.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.plan.read.PlanRepair;
import reprise.replay.TestDatabase;
import reprise.replay.TestDatabase.FinalState;
import reprise.run.Checkpoint;
import reprise.run.Finding;
import reprise.run.RunInfo;
import reprise.run.RunLog;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Checks a run's regressions by replaying its capture on an unchanged server. The run's own result
 * is saved already, so whatever goes wrong here leaves them standing.
 */
public final class Control {
  /** A run's findings are revised in memory, and saved as one checkpoint. */
  private static final int MOST_MISMATCHES = 20_000;

  private final Runs runs;
  private final PlanRepair repair;
  private final TestDatabase database;
  private final TestGateways gateways;
  private final Replays replays;

  public Control(Env env, Cluster cluster, Vault vault, TestDatabase database, Progress progress) {
    this.database = database;
    runs = new Runs(env, vault);
    repair = new PlanRepair(env, cluster, vault);
    gateways = new TestGateways(env, cluster);
    Progress named =
        (phase, done, total, detail) -> progress.update("control: " + phase, done, total, detail);
    replays = new Replays(env, cluster, vault, database, named);
  }

  /** Gives the check up. */
  public void interrupt() {
    replays.interrupt();
  }

  /** Saves and returns the result to report, for a run that {@code tested} has ended. */
  public CompletableFuture<RunResult> check(
      Manifest capture, String run, RunResult result, Replays tested) {
    if (result.verdict() != RunResult.Verdict.REGRESSIONS) {
      return completedFuture(result);
    }
    return runs.claim(run)
        .thenCompose(
            log ->
                runs.info(run)
                    .thenCompose(info -> new Check(capture, info, result, tested, log).run())
                    .exceptionally(error -> Revision.unchecked(result, Failure.describe(error)))
                    .thenCompose(checked -> log.save(checked).thenApply(_ -> checked)));
  }

  private final class Check {
    private final Manifest capture;
    private final RunInfo info;
    private final RunResult result;
    private final Replays tested;
    private final RunLog log;
    private final String controlRun;
    private final List<Finding> mismatches = new ArrayList<>();
    private final List<Finding> undecidable = new ArrayList<>();

    Check(Manifest capture, RunInfo info, RunResult result, Replays tested, RunLog log) {
      this.capture = capture;
      this.info = info;
      this.result = result;
      this.tested = tested;
      this.log = log;
      controlRun = log.nameTry();
    }

    CompletableFuture<RunResult> run() {
      if (!result.finished()) {
        throw Failure.refused("the run was cut short");
      }
      if (result.counts().mismatches() > MOST_MISMATCHES) {
        throw Failure.refused("there are more than " + MOST_MISMATCHES + " mismatches");
      }
      return runs.findings(
              info.run(), MOST_MISMATCHES, batch -> completedFuture(mismatches.addAll(batch)))
          .thenCompose(_ -> runs.undecidableResults(info.run(), undecidable::add))
          .thenCompose(_ -> log.recover())
          .thenCompose(last -> revise(last.orElseThrow()));
    }

    private CompletableFuture<RunResult> revise(Checkpoint last) {
      return tested
          .finalState(capture, info.run(), last.standing().attempt())
          .thenCompose(
              state ->
                  replay()
                      .thenCompose(
                          control ->
                              sharedMismatches()
                                  .thenCompose(shared -> revise(last, shared, state, control))));
    }

    private CompletableFuture<FinalState> replay() {
      var flatOut =
          new RunInfo(
              controlRun,
              info.capture(),
              info.plan(),
              info.started(),
              true,
              0,
              false,
              false,
              "",
              0);
      // A restore would wait minutes for a server that is gone.
      return database
          .checkReady(capture)
          .thenCompose(_ -> replays.start(capture, flatOut, Long.MAX_VALUE))
          .thenCompose(
              control ->
                  control.finished()
                      ? replays.finalState(capture, controlRun, "")
                      : gateways
                          .clear()
                          .thenCompose(
                              _ ->
                                  CompletableFuture.<FinalState>failedFuture(
                                      Failure.failed(control.reason()))))
          .thenApply(
              state -> {
                if (state.foreignWrites() > 0) {
                  throw Failure.failed("someone else wrote to its database during the replay");
                }
                return state;
              });
    }

    /** The mismatches for which the control gave the test server's result, by their requests. */
    private CompletableFuture<Map<Long, Finding>> sharedMismatches() {
      var all = new HashMap<Long, Finding>();
      mismatches.forEach(finding -> all.put(finding.request(), finding));
      var shared = new HashMap<Long, Finding>();
      Consumer<Finding> compare =
          onControl -> {
            Finding onTest = all.get(onControl.request());
            if (onTest != null && areAlike(onTest.actual(), onControl.actual())) {
              shared.put(onTest.request(), onTest);
            }
          };
      return runs.findings(
              controlRun,
              Long.MAX_VALUE,
              batch -> {
                batch.forEach(compare);
                return Futures.done();
              })
          .thenCompose(_ -> runs.undecidableResults(controlRun, compare))
          .thenApply(_ -> shared);
    }

    private CompletableFuture<RunResult> revise(
        Checkpoint last, Map<Long, Finding> shared, FinalState onTest, FinalState onControl) {
      List<String> tables = Verdicts.beyondDoubt(capture, onTest, result.differingTables());
      long[] ids = shared.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
      return runs.accepted(info.run())
          .thenApply(accepted -> new Revision(last, mismatches, undecidable, accepted))
          .thenCompose(
              revision ->
                  repair
                      .plans()
                      .trace(
                          info.plan(),
                          capture,
                          ids,
                          it -> revision.excuse(requireNonNull(shared.get(it.id())), it.request()))
                      .thenCompose(_ -> log.checkCurrent())
                      .thenCompose(
                          _ ->
                              shared.isEmpty()
                                  ? Futures.done()
                                  : log.startOver(revision.checkpoint()))
                      .thenApply(_ -> revision.result(result, tables, onTest, onControl)));
    }
  }

  /** Digests do not tell one error's message, notice or wrong order of rows from another. */
  private static boolean areAlike(Outcome one, Outcome other) {
    return one.sameResultAs(other) && Arrays.equals(one.sample(), other.sample());
  }
}
