package reprise.replay.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.plan.read.PlanRepair;
import reprise.replay.Repeatability;
import reprise.replay.TestDatabase;
import reprise.replay.TestDatabase.FinalState;
import reprise.run.Checkpoint;
import reprise.run.Finding;
import reprise.run.OpenDoubts;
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
 * Checks a run's differences by replaying its capture on an unchanged server, as {@link Evidence}
 * says. The run's own result is saved already, so whatever goes wrong here leaves it standing.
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
    boolean inDoubt = result.counts().undecidable() > 0 || !result.differingTables().isEmpty();
    if (result.verdict() != RunResult.Verdict.REGRESSIONS
        && !(inDoubt && result.finished() && !result.checked())) {
      return completedFuture(result);
    }
    return revise(
        runs,
        run,
        log ->
            runs.info(run)
                .thenCombine(
                    database.repeatabilityOf(capture),
                    (info, repeatability) ->
                        new Check(capture, info, result, tested, log, repeatability))
                .thenCompose(Check::run)
                .exceptionally(error -> Revision.unchecked(result, Failure.describe(error))));
  }

  /** Does the same where there could be a control, and is none. */
  public static CompletableFuture<RunResult> noteAbsence(Runs runs, String run, RunResult result) {
    return result.verdict() == RunResult.Verdict.REGRESSIONS
        ? revise(runs, run, _ -> completedFuture(Revision.withoutControl(result)))
        : completedFuture(result);
  }

  private static CompletableFuture<RunResult> revise(
      Runs runs, String run, Function<RunLog, CompletableFuture<RunResult>> revision) {
    return runs.claim(run)
        .thenCompose(
            log ->
                revision.apply(log).thenCompose(result -> log.save(result).thenApply(_ -> result)));
  }

  private final class Check {
    private final Manifest capture;
    private final RunInfo info;
    private final RunResult result;
    private final Replays tested;
    private final RunLog log;
    private final Repeatability repeatability;
    private final String controlRun;
    private final List<Finding> mismatches = new ArrayList<>();
    private final List<Finding> undecidable = new ArrayList<>();
    private final Map<Long, Finding> findings = new HashMap<>();

    /**
     * The undecidable requests whose differences no known nondeterminism explains, in their order.
     */
    private final Map<Long, Request> suspects = new LinkedHashMap<>();

    Check(
        Manifest capture,
        RunInfo info,
        RunResult result,
        Replays tested,
        RunLog log,
        Repeatability repeatability) {
      this.capture = capture;
      this.info = info;
      this.result = result;
      this.tested = tested;
      this.log = log;
      this.repeatability = repeatability;
      controlRun = log.nameTry();
    }

    CompletableFuture<RunResult> run() {
      if (info.slice() != null || info.slices() > 0) {
        throw Failure.refused("it checks only a whole replay");
      }
      if (!result.finished()) {
        throw Failure.refused("the run was cut short");
      }
      if (hasRegressions() && result.counts().mismatches() > MOST_MISMATCHES) {
        throw Failure.refused("there are more than " + MOST_MISMATCHES + " mismatches");
      }
      return runs.findings(
              info.run(), MOST_MISMATCHES, batch -> completedFuture(mismatches.addAll(batch)))
          .thenCompose(_ -> runs.undecidableResults(info.run(), undecidable::add))
          .thenCompose(_ -> findSuspects())
          .thenCompose(
              _ ->
                  hasRegressions()
                          || !mismatches.isEmpty()
                          || !suspects.isEmpty()
                          || result.differingTables().stream().anyMatch(repeatability::spares)
                      ? log.recover().thenCompose(last -> check(last.orElseThrow()))
                      : completedFuture(result));
    }

    private boolean hasRegressions() {
      return result.verdict() == RunResult.Verdict.REGRESSIONS;
    }

    private CompletableFuture<Done> findSuspects() {
      Stream.concat(undecidable.stream(), mismatches.stream())
          .forEach(finding -> findings.put(finding.request(), finding));
      return read(
          undecidable.stream().filter(_ -> repeatability.sparesRequests()),
          (request, finding) -> {
            if (repeatability.differ(request, request.outcome(), finding.actual())) {
              suspects.put(finding.request(), request);
            }
          });
    }

    /** A run that is inconclusive for another reason than its requests' doubts stays so. */
    private CompletableFuture<RunResult> check(Checkpoint last) {
      return tested
          .finalState(capture, info.run(), last.standing().attempt())
          .thenCombine(
              OpenDoubts.of(runs, capture),
              (onTest, ofCapture) -> {
                OpenDoubts doubts = ofCapture.withRun(onTest.doubts());
                boolean sound = Verdicts.isSound(capture, info, result.counts(), onTest, doubts);
                // A command that goes on with a killed one's check reads the state anew.
                if (hasRegressions() && !sound) {
                  throw Failure.failed(
                      "the test server has crashed, or someone has changed it, since the run"
                          + " ended");
                }
                return sound
                    ? replay().thenCompose(control -> revise(last, onTest, doubts, control))
                    : completedFuture(result);
              })
          .thenCompose(Function.identity());
    }

    private CompletableFuture<RunResult> replay() {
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
                  0)
              .excluding(info.exclusions());
      // A restore would wait minutes for a server that is gone.
      return database
          .checkReady(capture)
          .thenCompose(_ -> replays.start(capture, flatOut, Long.MAX_VALUE))
          .thenCompose(
              control ->
                  control.finished()
                      ? completedFuture(control)
                      : gateways
                          .clear()
                          .thenCompose(_ -> failedFuture(Failure.failed(control.reason()))));
    }

    private CompletableFuture<RunResult> revise(
        Checkpoint last, FinalState onTest, OpenDoubts doubts, RunResult control) {
      return replays
          .finalState(capture, controlRun, "")
          .thenCompose(
              onControl -> {
                if (onControl.foreignWrites() > 0) {
                  throw Failure.failed("someone else wrote to its database during the replay");
                }
                return runs.accepted(info.run())
                    .thenCombine(
                        Evidence.read(runs, controlRun, control, repeatability, findings),
                        (accepted, evidence) -> {
                          var revision = new Revision(last, mismatches, undecidable, accepted);
                          revision.judgeTables(capture, result, onTest, onControl, evidence);
                          return judgeRequests(revision, evidence)
                              .thenApply(_ -> revision.result(result, onTest, doubts));
                        })
                    .thenCompose(Function.identity());
              });
    }

    private CompletableFuture<Done> judgeRequests(Revision revision, Evidence evidence) {
      return read(
              mismatches.stream().filter(it -> evidence.differsOnControl(it.request())),
              (request, mismatch) -> {
                if (evidence.excuses(request, mismatch)) {
                  revision.excuse(mismatch, request);
                }
              })
          .thenCompose(
              _ -> {
                suspects.forEach(
                    (id, request) -> {
                      Finding finding = requireNonNull(findings.get(id));
                      if (evidence.convicts(request, finding)) {
                        revision.convict(finding, request);
                      }
                    });
                return log.checkCurrent();
              })
          .thenCompose(
              _ -> revision.isChanged() ? log.revise(revision.checkpoint()) : Futures.done());
    }

    /** Hands over each finding with its request, in their order. */
    private CompletableFuture<Done> read(Stream<Finding> some, BiConsumer<Request, Finding> each) {
      return repair
          .plans()
          .trace(
              info.plan(),
              capture,
              some.mapToLong(Finding::request).sorted().distinct().toArray(),
              it -> each.accept(it.request(), requireNonNull(findings.get(it.id()))));
    }
  }
}
