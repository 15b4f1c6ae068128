package reprise.replay.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Sensitive;
import reprise.plan.read.PlanRepair;
import reprise.replay.Cut;
import reprise.replay.RowChanges;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.protocol.GateControl;
import reprise.run.OpenDoubts;
import reprise.run.Reservation;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.run.StatementName;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** Starts and resumes replays. The command that calls it is the run's coordinator. */
public final class Replays {
  /** What progress is reported as while requests run. */
  public static final String PHASE = "replay";

  private static final Logger LOG = LoggerFactory.getLogger(Replays.class);

  private static final Duration WIND_DOWN = Duration.ofSeconds(3);

  /** A request that crashes the test server would have a following run start over for ever. */
  private static final int MOST_LOST_RUNS = 2;

  private final Env env;
  private final Cluster cluster;
  private final PlanRepair repair;
  private final Runs runs;
  private final RowChanges changes;
  private final TestDatabase database;
  private final TestGateways gateways;
  private final Starter starter;
  private final Progress progress;
  private CompletableFuture<Done> interrupted = new CompletableFuture<>();
  private @Nullable List<StatementName> toAccept;
  private SliceListener listener = SliceListener.NONE;
  private int lostRuns;
  private TestDatabase.@Nullable FinalState finalState;

  /** Those of the slice that is being run, if it is one, and any others that are known. */
  private List<Cut> cuts = List.of();

  public Replays(Env env, Cluster cluster, Vault vault, TestDatabase database, Progress progress) {
    this(env, cluster, vault, database, progress, new PlanRepair(env, cluster, vault));
  }

  public Replays(
      Env env,
      Cluster cluster,
      Vault vault,
      TestDatabase database,
      Progress progress,
      PlanRepair repair) {
    this.env = env;
    this.cluster = cluster;
    this.repair = repair;
    runs = new Runs(env, vault);
    changes = new RowChanges(env, vault);
    this.database = database;
    this.progress = progress;
    gateways = new TestGateways(env, cluster);
    starter = new Starter(runs, database);
  }

  /** Has the run that is started or resumed next accept these statements, and no others. */
  public void accept(List<StatementName> names) {
    toAccept = names;
  }

  /** Has it leave the test database alone once the run has lost its reservation. */
  public void relyOnReservationOf(String run) {
    starter.relyOnReservationOf(run);
  }

  private CompletableFuture<Done> saveAccepted(RunInfo info) {
    List<StatementName> names = toAccept;
    toAccept = null;
    return names == null ? Futures.done() : runs.accept(info.run(), names);
  }

  /** For the slices that are started from now on. */
  public void tell(SliceListener next) {
    listener = next;
  }

  /** Stops the run soon, and leaves it resumable. */
  public void interrupt() {
    interrupted.complete(Done.DONE);
  }

  /** Interrupts, and completes once all that the run has found is saved. It may not have ended. */
  public CompletableFuture<Done> abandon() {
    interrupt();
    return starter.saveDifferences();
  }

  /** Of the last run that it finished. It is read again if another command finished that run. */
  CompletableFuture<TestDatabase.FinalState> finalState(
      Manifest capture, String run, String attempt) {
    return finalState == null
        ? database.finish(capture, run, attempt)
        : completedFuture(finalState);
  }

  /** See {@link TestDatabase#saveProfile}. */
  public CompletableFuture<Done> saveProfile(String run) {
    return database.saveProfile(run);
  }

  /** A run that is restoring, or waiting for a node, cannot wind down. It is safe to just leave. */
  private CompletableFuture<RunResult> untilInterrupted(
      RunInfo info, CompletableFuture<RunResult> run) {
    Failure left =
        Failure.failed("stopped; `reprise replay " + info.capture() + " --resume` goes on");
    return run.applyToEither(
        interrupted
            .thenCompose(_ -> Futures.sleep(env, WIND_DOWN))
            .thenCompose(_ -> failedFuture(left)),
        Function.identity());
  }

  /** Puts the capture's base into the test database. Refused while a replay is running. */
  public CompletableFuture<Done> restore(Manifest capture, Reservation held) {
    return clearTestSide(capture)
        .thenCompose(_ -> database.restoreIf(held::requireHeld, capture, progress));
  }

  /** Restores for the run that is started next. It shows progress once the other work is done. */
  public CompletableFuture<?> restoreDuring(CompletableFuture<?> other, Manifest capture) {
    Progress later =
        (phase, done, total, detail) -> {
          if (other.isDone()) {
            progress.update(phase, done, total, detail);
          }
        };
    return clearTestSide(capture)
        .thenCompose(
            _ ->
                Futures.retry(
                    env,
                    Job.PATIENCE,
                    () -> database.restoreIf(starter::requireReserved, capture, later)))
        .thenRun(starter::skipNextRestore);
  }

  /** See {@link Slicer#firstCut}. */
  public CompletableFuture<Long> firstCut(Manifest capture, boolean restoring) {
    return database.slicer().firstCut(capture, restoring);
  }

  /** Where a stretch can begin that is to have the transaction with this first request. */
  public CompletableFuture<Long> cutBefore(Manifest capture, long request) {
    return database.slicer().allowedCuts(capture, List.of(request)).thenApply(List::getFirst);
  }

  /**
   * Runs a new replay, up to request {@code until}. One that is refused leaves no run behind, nor
   * does one on a growing plan that fails with {@link Failure.Code#START_OVER}.
   */
  public CompletableFuture<RunResult> start(Manifest capture, RunInfo info, long until) {
    return clearTestSide(capture)
        .thenCompose(_ -> findCuts(capture, info))
        .thenCompose(_ -> create(capture, info, until))
        .thenCompose(
            job -> untilInterrupted(info, unlessVoid(job, toItsEnd(job, starter.begin(job)))));
  }

  /**
   * Runs one slice of many, for a caller that has the test database to itself. It completes only
   * once the run has let go of the database, even if it is interrupted.
   *
   * @param known the slice's two cuts, and any others at which the database may stand
   */
  public CompletableFuture<RunResult> startSlice(Manifest capture, RunInfo info, List<Cut> known) {
    cuts = known;
    interrupted = new CompletableFuture<>();
    return starter
        .clear(gateways)
        .thenCompose(_ -> create(capture, info, Long.MAX_VALUE))
        .thenCompose(
            job -> toItsEnd(job, starter.begin(job)).thenCompose(result -> rewound(job, result)));
  }

  /** Puts a slice's start in place ahead of {@link #startSlice}, on the same terms. */
  public CompletableFuture<Done> restoreSlice(Manifest capture, Cut start, List<Cut> known) {
    return starter
        .clear(gateways)
        .thenCompose(_ -> database.slicer().startingAt(start, known).restore(capture, progress));
  }

  /** It only saves the next slice a restore, and that slice checks the rows itself. */
  private CompletableFuture<RunResult> rewound(Job job, RunResult result) {
    if (result.finalState() != RunResult.FinalState.EQUAL) {
      return completedFuture(result);
    }
    return requireNonNull(job.end())
        .rewind(job, changes)
        .handle(
            (_, error) -> {
              if (error != null) {
                LOG.info("the test database stays past its cut: {}", Failure.describe(error));
              }
              return result;
            });
  }

  private CompletableFuture<Job> create(Manifest capture, RunInfo info, long until) {
    return saveAccepted(info)
        .thenCompose(_ -> runs.create(info))
        .thenCompose(_ -> claim(capture, info, until));
  }

  private CompletableFuture<?> findCuts(Manifest capture, RunInfo info) {
    Slice slice = info.slice();
    return slice == null
        ? Futures.done()
        : Futures.retry(
                env, Job.PATIENCE, () -> database.slicer().cuts(capture, slice.cuts(), progress))
            .thenAccept(found -> cuts = found);
  }

  private Cut cutAt(long position) {
    return cuts.stream().filter(cut -> cut.position() == position).findAny().orElseThrow();
  }

  /** The capture's latest run. Bad input if its final verdict has been reported. */
  public CompletableFuture<RunInfo> resumable(Manifest capture) {
    return runs.list()
        .thenApply(
            all ->
                all.reversed().stream()
                    .filter(info -> info.plan().capture().equals(capture.folder()))
                    .findFirst()
                    .orElseThrow(
                        () ->
                            Failure.badInput(
                                "no replay of "
                                    + capture.name()
                                    + " has begun; start one without --resume")))
        .thenCompose(
            info ->
                runs.isReported(info.run())
                    .thenApply(
                        reported -> {
                          if (reported) {
                            throw Failure.badInput(
                                "the last run of "
                                    + capture.name()
                                    + " has finished; see `reprise report "
                                    + info.run()
                                    + "`");
                          }
                          return info;
                        }))
        .thenCompose(this::ofThisRelease);
  }

  /** Takes a run over from its last checkpoint, whether its coordinator is dead or not. */
  public CompletableFuture<RunResult> resume(Manifest capture, RunInfo info, long until) {
    Function<Job, CompletableFuture<RunResult>> goOn =
        job -> untilInterrupted(info, unlessVoid(job, toItsEnd(job, starter.takeOver(job))));
    // The coordinator may finish while this command claims the run, so it looks twice.
    return unlessFinished(
        info,
        () ->
            gateways
                .refuseIfRunning(info.run())
                .thenCompose(_ -> findCuts(capture, info))
                .thenCompose(_ -> saveAccepted(info))
                .thenCompose(_ -> claim(capture, info, until))
                .thenCompose(job -> unlessFinished(info, () -> goOn.apply(job))));
  }

  /**
   * Unless its requests can be repeated, a run goes on from what its release has put into the test
   * database, and keeps what that release has let pass.
   */
  private CompletableFuture<RunInfo> ofThisRelease(RunInfo info) {
    return runs.isOfEarlierRelease(info.run())
        .thenCombine(
            runs.result(info.run()),
            (earlier, result) -> {
              if (earlier
                  && !database.canRepeat()
                  && result.filter(RunResult::finished).isEmpty()) {
                throw Failure.refused(
                    "an earlier release began run %s, and this one cannot go on with it: replay without --resume"
                        .formatted(info.run()));
              }
              return info;
            });
  }

  /** A run that ended early and cannot go on keeps its result too. */
  private CompletableFuture<RunResult> unlessFinished(
      RunInfo info, Supplier<CompletableFuture<RunResult>> work) {
    return runs.result(info.run())
        .thenCompose(
            result ->
                result
                    .filter(it -> it.finished() || !(it.resumable() || database.canRepeat()))
                    .map(it -> it.finished() ? it : notResumed(it))
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(work));
  }

  private static RunResult notResumed(RunResult result) {
    String why = "The run's sessions are lost, so it cannot be resumed.";
    LOG.warn(why);
    return result.withReason(result.reason().replaceFirst("\\.?$", ". ") + why);
  }

  /** Refused unless the capture holds requests that can be run. */
  public static void checkReplayable(Manifest capture, Cluster cluster) {
    String backend = capture.opening().backend();
    if (!backend.equals(cluster.usesPostgres() ? "postgres" : "store")) {
      throw Failure.refused(
          backend.equals("import")
              ? capture.name() + " was imported as stamps alone: it can be planned, not replayed"
              : capture.name()
                  + " was captured from the "
                  + backend
                  + " back end, which this cluster does not have");
    }
  }

  private CompletableFuture<Job> claim(Manifest capture, RunInfo info, long until) {
    return hasCuts(capture, info)
        .thenCompose(
            hasCuts ->
                runs.accepted(info.run())
                    .thenCompose(accepted -> claim(capture, info, accepted, hasCuts, until)));
  }

  /** A cut would undo what the user has changed in a database after its restore. */
  private CompletableFuture<Boolean> hasCuts(Manifest capture, RunInfo info) {
    boolean ofMany = info.triesASlice() && info.slice() != null;
    return (!ofMany && info.restore() && !info.unordered() && !info.plan().growing()
            ? database.resumesAtCuts(capture)
            : completedFuture(ofMany && database.slicer() instanceof Slicer.Resuming))
        .thenCompose(
            has ->
                has
                    ? runs.note(info.wholeRun(), Runs.HAS_CUTS).thenApply(_ -> true)
                    : completedFuture(false));
  }

  private CompletableFuture<Job> claim(
      Manifest capture, RunInfo info, Set<StatementName> accepted, boolean hasCuts, long until) {
    Slice slice = info.slice();
    TestDatabase atStart =
        slice == null ? database : database.slicer().startingAt(cutAt(slice.from()), cuts);
    SliceEnd end =
        slice == null
            ? null
            : new SliceEnd(cutAt(cutAt(slice.until() + 1).comparedAt()), atStart.slicer());
    return runs.claim(info.run())
        .thenCombine(
            OpenDoubts.of(runs, capture),
            (log, doubts) ->
                new Job(
                    env,
                    cluster,
                    repair,
                    atStart,
                    end,
                    hasCuts && !info.triesASlice(),
                    gateways,
                    new Intake(runs, repair, atStart, capture, doubts, info),
                    info,
                    accepted,
                    log,
                    starter::requireReserved,
                    until,
                    state -> finalState = state,
                    interrupted,
                    progress,
                    listener));
  }

  /**
   * Deletes a following run that was refused on its way, or must start over. Its request IDs may
   * mean nothing now. The run that begins next accepts the same statements.
   */
  private CompletableFuture<RunResult> unlessVoid(Job job, CompletableFuture<RunResult> work) {
    return work.thenCompose(
        result ->
            job.intake()
                .close()
                .thenApply(_ -> unlessLost(result))
                .exceptionallyCompose(
                    error -> {
                      toAccept = List.copyOf(job.accepted());
                      return gateways
                          .askAll(GateControl.LEAVE, job.claim())
                          .thenCompose(_ -> job.database().release())
                          .thenCompose(_ -> runs.delete(job.info().run()))
                          .thenCompose(_ -> failedFuture(error));
                    }));
  }

  private RunResult unlessLost(RunResult result) {
    if (starter.stopCause() == Failure.Code.START_OVER && ++lostRuns <= MOST_LOST_RUNS) {
      throw Failure.failed(Failure.Code.START_OVER, Sensitive.hidden(result.reason()));
    }
    return result;
  }

  /** A run whose requests can no longer be repeated starts over, under a new claim. */
  private CompletableFuture<RunResult> toItsEnd(Job job, CompletableFuture<RunResult> work) {
    var succession =
        new Succession(
            env,
            runs,
            gateways,
            job.info().run(),
            () -> resume(job.capture(), job.info(), job.until()));
    return succession.after(
        job.log(),
        work.thenCompose(
            result ->
                result.attempts() > 1
                        && job.info().restore()
                        && database.isLasting(starter.stopCause())
                    ? claim(job.capture(), job.info(), job.until())
                        .thenCompose(
                            next -> toItsEnd(next, starter.startOver(next, result.reason())))
                    : completedFuture(result)));
  }

  private CompletableFuture<?> clearTestSide(Manifest capture) {
    checkReplayable(capture, cluster);
    return gateways.refuseIfRunning("").thenCompose(_ -> starter.clear(gateways));
  }
}
