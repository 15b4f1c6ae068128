package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.replay.NextAttempt;
import reprise.replay.RowChanges;
import reprise.replay.TestDatabase;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.GateControl.Holding;
import reprise.replay.protocol.GateControl.Join;
import reprise.run.Accepted;
import reprise.run.Checkpoint;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Timings;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Takes a run through as many attempts as it needs, and saves its result. */
final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Job job;
  private final Runs runs;
  private final Env env;
  private final RunLedger ledger;
  private final Pacer pacer;
  private final Watch watch;
  private final FirstReplay firstReplay;
  private final RowChanges changes;
  private final Resumption resumption;

  /** The attempt that began last. The ledger has it only once its gateways are chosen. */
  private String begun;

  private long comparedAtLoss = -1;
  private long advancedNanos;
  private Failure.Code stopCause = Failure.Code.NONE;

  Coordinator(Job job, Runs runs, Checkpoint from, Timings timings) {
    this.job = job;
    this.runs = runs;
    env = job.env();

    ledger = new RunLedger(job, from, timings);
    begun = from.standing().attempt();
    pacer = new Pacer(env, job.info(), ledger::nextEpoch);
    watch = new Watch(job, ledger, pacer);
    Vault vault = Vaults.connect(env, job.cluster());
    firstReplay = new FirstReplay(job, vault);
    changes = new RowChanges(env, vault);
    resumption = new Resumption(job, runs, ledger);
  }

  /** Fences the test database's earlier attempt, and names the next. */
  static CompletableFuture<String> beginAttempt(Job job, NextAttempt next) {
    return job.checkInCharge()
        .thenCompose(
            _ ->
                Futures.retry(
                    job.env(),
                    Job.PATIENCE,
                    () -> job.database().beginAttempt(job.capture(), next)));
  }

  /** Goes on with the attempt that the gateways still hold. */
  CompletableFuture<RunResult> carryOn() {
    return conclude(drive());
  }

  /** Goes on in an attempt that has begun, and that no gateway has joined. */
  CompletableFuture<RunResult> startIn(String attempt) {
    return conclude(join(attempt, List.of()));
  }

  /** Ends the run with no further attempt. */
  CompletableFuture<RunResult> endWith(Ending ending) {
    return conclude(completedFuture(ending));
  }

  /** What ended the run early, if anything did. */
  Failure.Code stopCause() {
    return stopCause;
  }

  private CompletableFuture<Ending> drive() {
    return new Attempt(job, ledger, pacer, watch, changes, resumption.suspects)
        .run()
        .thenCompose(ending -> saveDifferences().thenApply(_ -> ending));
  }

  CompletableFuture<Done> saveDifferences() {
    return ledger.saveDifferences();
  }

  private CompletableFuture<Ending> join(String attempt, List<String> suspects) {
    begun = attempt;
    return Futures.retry(
            env,
            Job.PATIENCE,
            () -> job.gateways().findAble(job.claim()).thenApply(found -> choose(found, suspects)))
        .thenCombine(firstReplay.decided(), (gateways, _) -> fewest(gateways))
        .thenCompose(
            gateways -> {
              if (gateways.isEmpty()) {
                return completedFuture(notJoined("the test store's sequencer is out of reach"));
              }
              ledger.beginAttempt(attempt, gateways);
              // Saved first, so that a successor never needs results from before the attempt.
              // A run's only attempt is saved last, so that a successor finds it whole or not at
              // all. If not at all, the check fails, and it runs no request.
              return job.database().canRepeat()
                  ? ledger.save().thenCompose(_ -> joinAll(Futures::done))
                  : joinAll(() -> ledger.save().thenCompose(_ -> job.checkInCharge()));
            });
  }

  private List<String> choose(SortedMap<String, Holding> answering, List<String> suspects) {
    if (answering.isEmpty()) {
      throw Failure.unreachable("no node of the test database answers");
    }
    List<String> able =
        answering.entrySet().stream()
            .filter(it -> it.getValue().canJoin())
            .map(Map.Entry::getKey)
            .toList();
    List<String> trusted = able.stream().filter(gateway -> !suspects.contains(gateway)).toList();
    List<String> fit = trusted.isEmpty() ? able : trusted;
    // Slices that run side by side take a gateway each, so that no step waits for a message.
    int seat = job.cluster().seat();
    return seat == 0 || job.info().seats() < fit.size() || fit.isEmpty()
        ? fit
        : List.of(fit.get(seat % fit.size()));
  }

  private CompletableFuture<Ending> joinAll(Supplier<CompletableFuture<Done>> beforeRequests) {
    Duration patience = job.database().canRepeat() ? Duration.ofSeconds(2) : Job.PATIENCE;
    return Futures.all(
            ledger.standing().gateways().stream()
                .map(
                    gateway ->
                        Futures.retry(
                            env,
                            patience,
                            () ->
                                job.gateways()
                                    .call(gateway, GateControl.JOIN, invitation(gateway))))
                .toList())
        .handle(
            (_, error) ->
                error == null
                    ? beforeRequests.get().thenCompose(_ -> drive())
                    : completedFuture(notJoined(Failure.describe(error))))
        .thenCompose(Function.identity());
  }

  /**
   * Flat out, each message between gateways lengthens the run, and one gateway's loops can use all
   * of its machine. A paced run has time for messages, and spreads its sessions.
   */
  private List<String> fewest(List<String> gateways) {
    if (job.info().speed() > 0 || job.info().slice() != null || !job.database().fitsOneGate()) {
      return gateways;
    }
    var byHost = new TreeMap<String, String>();
    job.cluster().gates().stream()
        .filter(node -> gateways.contains(node.name()))
        .forEach(node -> byHost.putIfAbsent(node.host(), node.name()));
    return gateways.stream().filter(byHost::containsValue).toList();
  }

  /** A run whose only attempt has run nothing yet can be begun again. */
  private Ending notJoined(String why) {
    if (job.database().canRepeat()) {
      return new Ending.Lost(why, List.of());
    }
    ledger.withdrawAttempt();
    return new Ending.Stopped(why, true);
  }

  private Join invitation(String gateway) {
    Checkpoint.Standing standing = ledger.standing();
    List<Integer> lanes =
        job.gatewayOfLane(ledger).entrySet().stream()
            .filter(lane -> lane.getValue().equals(gateway))
            .map(Map.Entry::getKey)
            .toList();
    List<String> peers =
        standing.gateways().stream().filter(peer -> !peer.equals(gateway)).toList();
    return new Join(
        job.claim(),
        standing.attempt(),
        standing.attempts(),
        peers,
        lanes,
        Math.ceilDiv(job.info().plan().parallelism(), standing.gateways().size()),
        ledger.saved().marks(),
        job.info().unordered(),
        job.info().asyncCommit(),
        job.capture().name(),
        job.sliceOfGates(),
        firstReplay.folder());
  }

  private CompletableFuture<RunResult> conclude(CompletableFuture<Ending> attempt) {
    return attempt
        .exceptionally(error -> stoppedBy(error, true))
        .thenCompose(
            ending ->
                switch (ending) {
                  case Ending.Complete _ -> finish();
                  case Ending.Lost lost -> conclude(recover(lost));
                  case Ending.Stopped stopped -> stop(stopped).thenCompose(this::save);
                  case Ending.Crashed crashed ->
                      stop(new Ending.Stopped(crashed.why(), false))
                          .thenApply(
                              it ->
                                  Verdicts.ofRegressionsBefore(
                                      it, job.capture(), ledger.standing()))
                          .thenCompose(this::save);
                  case Ending.CutShort cut -> cutShort(cut).thenCompose(this::save);
                });
  }

  static Ending stoppedBy(Throwable error, boolean keepSessions) {
    if (Failure.unwrap(error) instanceof Failure) {
      return Ending.Stopped.by(error, keepSessions);
    }
    throw new IllegalStateException(Failure.unwrap(error));
  }

  private CompletableFuture<Ending> recover(Ending.Lost lost) {
    LOG.warn("attempt {} was lost: {}", ledger.standing().attempts(), lost.why());
    if (job.resumesAtCuts()) {
      pacer.hold();
      return resumption.after(lost, attempt -> join(attempt, lost.suspects()));
    }
    boolean advanced = ledger.compared() > comparedAtLoss;
    if (advanced) {
      comparedAtLoss = ledger.compared();
      advancedNanos = env.nanoTime();
    }
    if (!job.database().canRepeat()) {
      // A run that starts over is deleted, which must hide no mismatch.
      boolean again = job.restoresAfterALoss() && ledger.standing().counts().mismatches() == 0;
      return completedFuture(
          new Ending.Stopped(
              lost.why() + ", and this database cannot take up its open transactions again",
              again ? Failure.Code.START_OVER : Failure.Code.NONE,
              false));
    }
    if (job.database().isLasting(lost.cause())) {
      return completedFuture(new Ending.Stopped(lost.why(), lost.cause(), false));
    }
    if (env.nanoTime() - advancedNanos > Job.PATIENCE.toNanos()) {
      return completedFuture(new Ending.Stopped(lost.why(), true));
    }
    return Futures.sleep(env, advanced ? Duration.ZERO : PAUSE)
        .thenCompose(
            _ -> beginAttempt(job, job.firstAttempt().after(begun, ledger.standing().reached())))
        .thenCompose(attempt -> join(attempt, lost.suspects()))
        // Gateways that kept a refused attempt would have every resume go on with it.
        .exceptionallyCompose(
            error ->
                Failure.is(Failure.Kind.REFUSED, error)
                    ? completedFuture(Ending.Stopped.by(error, false))
                    : failedFuture(error));
  }

  private CompletableFuture<RunResult> finish() {
    Checkpoint.Standing standing = ledger.standing();
    job.progress().update("compare final state", 0, 0, "");
    return ledger
        .save()
        .thenCompose(_ -> job.gateways().askAll(GateControl.LEAVE, job.claim()))
        .thenCompose(_ -> announceEarlyVerdict(standing))
        .thenCompose(
            _ ->
                Futures.retry(
                    env,
                    Job.PATIENCE,
                    () -> resumption.outlast(() -> job.finish(standing.attempt()))))
        .thenCompose(state -> judge(standing, state))
        .exceptionally(
            error -> {
              stopCause = Failure.codeOf(error);
              return Verdicts.ofStopped(
                  job.capture(),
                  standing,
                  "its final state could not be read: " + Failure.describe(error),
                  true);
            })
        .thenCompose(this::save)
        .thenApply(this::announceLast)
        .thenCompose(result -> firstReplay.ended(result).thenApply(_ -> result));
  }

  /** It is not saved, and a failure only leaves it out. */
  private CompletableFuture<Done> announceEarlyVerdict(Checkpoint.Standing standing) {
    if (!job.follows()) {
      return Futures.done();
    }
    return job.database()
        .finishWrittenRows(job.capture(), standing.attempt())
        .thenCompose(
            early ->
                early.isEmpty()
                    ? Futures.done()
                    : judge(standing, early.get().state())
                        .thenApply(result -> announce(result, early.get().undecided())))
        .exceptionally(
            error -> {
              LOG.warn("there is no verdict until the scans end: {}", Failure.describe(error));
              return Done.DONE;
            });
  }

  /** Scans can only add to regressions, and any other verdict needs all tables. */
  private static Done announce(RunResult early, List<String> undecided) {
    if (!undecided.isEmpty() && early.verdict() != RunResult.Verdict.REGRESSIONS) {
      LOG.warn(
          "the verdict waits for scans, since the written rows do not prove these equal: {}",
          TableDigests.some(undecided));
      return Done.DONE;
    }
    List<String> differing =
        early.differingTables().stream().filter(it -> !undecided.contains(it)).toList();
    LOG.warn(
        "The verdict before the full scans: {}. {}{} Both servers now scan all rows, and the last"
            + " verdict counts.",
        wordFor(early),
        undecided.isEmpty()
            ? "Every answer and every written row's last value has been compared."
            : "Only scans can judge " + TableDigests.some(undecided) + ".",
        differing.isEmpty() ? "" : " Rows differ in " + TableDigests.some(differing) + ".");
    return Done.DONE;
  }

  /** A follower's report waits for a pass over the whole plan. */
  private RunResult announceLast(RunResult result) {
    if (job.follows() && result.finished()) {
      LOG.warn(
          "The replay's verdict: {}. Any control's check and the report follow.", wordFor(result));
    }
    return result;
  }

  private static String wordFor(RunResult result) {
    return result.verdict().name().toLowerCase(Locale.ROOT);
  }

  private CompletableFuture<RunResult> judge(
      Checkpoint.Standing standing, TestDatabase.FinalState found) {
    return completedFuture(found)
        .thenCombine(resumption.doubts(), (state, more) -> state.doubting(List.of(), more))
        .thenCompose(
            state ->
                job.doubts()
                    .withRun(state.doubts())
                    .mismatches(runs, job.info().run())
                    .thenCombine(
                        runs.untested(job.info().run()),
                        (first, untested) ->
                            Verdicts.ofFinished(
                                job,
                                standing,
                                Accepted.by(job.accepted(), ledger.saved().undecidable(), untested),
                                state,
                                first)));
  }

  private CompletableFuture<RunResult> stop(Ending.Stopped stopped) {
    stopCause = stopped.cause();
    return job.log()
        .checkCurrent()
        .thenCompose(_ -> ledger.save())
        .thenCompose(
            _ ->
                stopped.keepSessions()
                    ? Futures.done()
                    : job.gateways()
                        .askAll(GateControl.LEAVE, job.claim())
                        .thenCompose(_ -> job.database().release()))
        .thenApply(
            _ ->
                Verdicts.ofStopped(
                    job.capture(),
                    ledger.standing(),
                    stopped.why(),
                    stopped.keepSessions() || job.database().canRepeat()));
  }

  /** A regression may itself be what cut the run short. Only a stop tells all that is in doubt. */
  private CompletableFuture<RunResult> cutShort(Ending.CutShort cut) {
    return stop(new Ending.Stopped(cut.why(), false))
        .thenCompose(
            stopped ->
                stopped.counts().mismatches() == 0
                        || job.info().unordered()
                        || !job.intake().isWhole()
                    ? completedFuture(stopped)
                    : hasProofSoFar()
                        .exceptionally(_ -> false)
                        .thenApply(
                            real ->
                                real
                                    ? Verdicts.ofRegressionsBefore(
                                        stopped, job.capture(), ledger.standing())
                                    : stopped));
  }

  private CompletableFuture<Boolean> hasProofSoFar() {
    return job.database()
        .doubtsSoFar(job.capture(), ledger.standing().attempt())
        .thenCombine(
            resumption.doubts(), (own, more) -> Stream.concat(own.stream(), more.stream()).toList())
        .thenApply(job.doubts()::withRun)
        .thenCompose(
            doubts ->
                doubts
                    .mismatches(runs, job.info().run())
                    .thenApply(first -> doubts.leaveProof(first, List.of())));
  }

  private CompletableFuture<RunResult> save(RunResult result) {
    return job.log()
        .checkCurrent()
        .thenCompose(_ -> ledger.saveTimings())
        .thenCompose(_ -> runs.withAbandoned(job.info().run(), result))
        .thenCompose(whole -> job.log().save(whole).thenApply(_ -> whole));
  }
}
