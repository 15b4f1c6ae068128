package reprise.cli;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Sensitive;
import reprise.node.Roles;
import reprise.plan.build.GrowingPlan;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.plan.read.PlanRepair;
import reprise.plan.read.Plans;
import reprise.plan.read.Trace;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.replay.coordinate.TestServer;
import reprise.postgres.replay.database.UntestedChange;
import reprise.postgres.state.stored.CaptureStart;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Control;
import reprise.replay.coordinator.Replays;
import reprise.replay.fleet.Fleet;
import reprise.report.Report;
import reprise.report.Reports;
import reprise.report.TerminalText;
import reprise.run.AcceptFile;
import reprise.run.DriverQueries;
import reprise.run.OpenDoubts;
import reprise.run.Reservation;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.RunResult.Verdict;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.run.StatementName;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.backend.request.Context;
import reprise.vault.Vault;
import reprise.vault.Vaults;

@Command(name = "replay", description = "Plan if needed, restore, replay and report.")
final class ReplayCommand extends ClusterCommand {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayCommand.class);

  @Parameters(paramLabel = "NAME", description = "The capture's name.")
  String name;

  @Mixin ReplayOptions options = new ReplayOptions();

  /**
   * Whether it is one of many that run for their timings, and so need no caveats and no control.
   */
  boolean onlyTimed;

  /** Whether this command has named the capture's caveats before. */
  boolean repeated;

  /** Takes the new run's name, before anything is restored. */
  Function<String, CompletableFuture<?>> beforeRun = _ -> Futures.done();

  private CompletableFuture<?> planStored = Futures.done();

  /** Null until there is a run that could wind down. */
  private @Nullable Runnable windDown;

  private Runnable cancel = () -> {};

  /** A run that starts over keeps this one's options. */
  private @Nullable RunInfo resumed;

  @Override
  CompletableFuture<Reply> run(Context context) {
    options.check(context.cluster());
    Env env = context.env();
    Vault vault = Vaults.connect(env, context.cluster());
    Replays replays = ReplayCommands.replays(context, vault, options.trust);
    var fleet = new Fleet(env, context.cluster(), vault, this::testDatabase, context.progress());
    if (options.acceptFile != null || (!options.resume && context.cluster().usesPostgres())) {
      List<StatementName> accepted =
          DriverQueries.and(
              options.acceptFile == null ? List.of() : AcceptFile.read(options.acceptFile));
      replays.accept(accepted);
      fleet.accept(accepted);
    }

    var captures = new Captures(env, vault);
    return capture(captures)
        .thenCompose(
            capture ->
                options.beginsWholeRun() && capture.closing() != null
                    ? captures.requireCopyData(capture).thenApply(_ -> capture)
                    : completedFuture(capture))
        .thenCompose(
            capture -> {
              Replays.checkReplayable(capture, context.cluster());
              options.checkSlowTable(capture);
              return OpenDoubts.of(new Runs(env, vault), capture)
                  .thenCompose(
                      doubts -> {
                        if (!onlyTimed && capture.closing() != null) {
                          nameCaveats(capture, doubts);
                        }
                        return reserveAndRun(context, vault, capture, replays, fleet);
                      });
            })
        .exceptionallyCompose(
            error ->
                Failure.is(Failure.Kind.REFUSED, error)
                    ? completedFuture(
                        new Reply(
                            Verdict.REFUSED.exitCode,
                            ReplaySummary.refused(Failure.describe(error)),
                            "Refused: " + Failure.describe(error)))
                    : failedFuture(error));
  }

  /** A run that is resumed may have followed it. */
  private CompletableFuture<Manifest> capture(Captures captures) {
    return options.follow || options.resume
        ? captures.requireUsable(name)
        : captures.requireComplete(name);
  }

  private TestDatabase testDatabase(Env env, Cluster cluster) {
    TestDatabase database = Roles.testDatabase(env, cluster);
    if (database instanceof TestServer server) {
      server.trust(options.trust.names);
    }
    return database;
  }

  private record Session(
      Context context,
      Vault vault,
      Manifest capture,
      Replays replays,
      Fleet fleet,
      Reservation reservation) {
    Session with(Manifest newer) {
      return new Session(context, vault, newer, replays, fleet, reservation);
    }
  }

  private CompletableFuture<Reply> reserveAndRun(
      Context context, Vault vault, Manifest capture, Replays replays, Fleet fleet) {
    if (capture.closing() == null) {
      Roles.publishForFollower(context.env(), context.cluster(), capture.folder());
    }
    if (!options.resume) {
      return runAnew(context, vault, replays, fleet);
    }
    return replays
        .resumable(capture)
        .thenApply(options::checkSameAs)
        .thenCompose(
            info -> {
              resumed = info;
              return reserved(context, vault, replays, fleet, info.run(), in -> goOn(in, info));
            });
  }

  private CompletableFuture<Reply> runAnew(
      Context context, Vault vault, Replays replays, Fleet fleet) {
    Instant now = Instant.ofEpochMilli(context.env().wallMicros() / 1000);
    String run = new Runs(context.env(), vault).newName(now);
    return reserved(context, vault, replays, fleet, run, in -> begin(in, run, now));
  }

  private CompletableFuture<Reply> reserved(
      Context context,
      Vault vault,
      Replays replays,
      Fleet fleet,
      String run,
      Function<Session, CompletableFuture<Reply>> work) {
    return Reservation.during(
            context.env(),
            vault,
            Reservation.Wants.ofReplay(run, name),
            held ->
                // A delete may have come first.
                capture(new Captures(context.env(), vault))
                    .thenCompose(
                        capture ->
                            unlessCancelled(
                                held,
                                work.apply(
                                    new Session(context, vault, capture, replays, fleet, held)))))
        .exceptionallyCompose(
            error -> {
              if (Failure.codeOf(error) != Failure.Code.START_OVER) {
                return failedFuture(error);
              } else if (!restores()) {
                throw Failure.refused(
                    Failure.describe(error)
                        + ". A run with --no-restore cannot start over: restore, and replay"
                        + " again.");
              }
              LOG.warn(
                  "{}. What run {} has shown is void: starting over, from a new restore",
                  Failure.describe(error),
                  run);
              windDown = null;
              return runAnew(context, vault, replays, fleet);
            });
  }

  private boolean restores() {
    return resumed == null ? !options.noRestore : resumed.restore();
  }

  private RunInfo newRun(String run, Instant now, Plan plan) {
    return resumed == null ? options.newRun(run, name, now, plan) : resumed.again(run, now, plan);
  }

  /** A cancel that no gateway can pass on acts as Ctrl-C does. */
  private CompletableFuture<Reply> unlessCancelled(
      Reservation held, CompletableFuture<Reply> work) {
    var left = new CompletableFuture<Reply>();
    cancel =
        () -> {
          if (windDown == null) {
            left.completeExceptionally(Failure.failed("cancelled before its first request"));
          } else {
            windDown.run();
          }
        };
    held.whenCancelled(cancel);
    return work.applyToEither(left, Function.identity());
  }

  private CompletableFuture<Reply> begin(Session in, String run, Instant now) {
    return beforeRun.apply(run).thenCompose(_ -> checkAndBegin(in, run, now));
  }

  private CompletableFuture<Reply> checkAndBegin(Session in, String run, Instant now) {
    in.replays.relyOnReservationOf(run);
    in.fleet.relyOnReservationOf(run);
    return requireNoUntestedChange(in, restores())
        .thenCompose(
            _ ->
                in.capture.closing() == null
                    ? follow(in, run, now)
                    : in.replays
                        .firstCut(in.capture, restores())
                        .thenCompose(first -> begin(in, run, now, first)));
  }

  /** Restores, and begins once there is something to replay: a first segment, or the whole. */
  private CompletableFuture<Reply> follow(Session in, String run, Instant now) {
    Context context = in.context;
    Integer slices = slices();
    return (restores() && slices == null
            ? in.replays.restoreDuring(Futures.done(), in.capture)
            : Futures.done())
        .thenCompose(
            _ ->
                GrowingPlan.awaitFirst(
                    context.env(),
                    context.cluster(),
                    in.vault,
                    in.capture,
                    () ->
                        context
                            .progress()
                            .update("waiting for the first segment, or the stop", 0, 0, "")))
        .thenCompose(
            growing ->
                growing.isPresent()
                    ? slices == null
                        ? start(in, newRun(run, now, growing.get()))
                        : followInSlices(in, newRun(run, now, growing.get()), slices)
                    : new Captures(context.env(), in.vault)
                        .requireComplete(name)
                        .thenApply(in::with)
                        .thenCompose(stopped -> startStopped(stopped, run, now, slices)))
        .thenCompose(result -> planStored.thenCompose(_ -> checkAndReport(in, run, result)));
  }

  private @Nullable Integer slices() {
    return options.slices == null && resumed != null && resumed.slices() > 0
        ? Integer.valueOf(Fleet.AUTO)
        : options.slices;
  }

  private CompletableFuture<RunResult> followInSlices(Session in, RunInfo info, int slices) {
    return in.fleet.follow(in.capture, info, slices, () -> windDownOnInterrupt(in, true));
  }

  /** For a follower whose capture has stopped before it had a segment. */
  private CompletableFuture<RunResult> startStopped(
      Session in, String run, Instant now, @Nullable Integer slices) {
    Supplier<CompletableFuture<RunInfo>> plan =
        () -> plan(in).thenApply(it -> newRun(run, now, it));
    return slices == null
        ? plan.get().thenCompose(info -> start(in, info))
        : startInSlices(in, run, slices, plan);
  }

  private CompletableFuture<RunResult> startInSlices(
      Session in, String run, int slices, Supplier<CompletableFuture<RunInfo>> plan) {
    return in.fleet.start(
        in.capture,
        run,
        slices,
        () -> plan.get().whenComplete((_, _) -> windDownOnInterrupt(in, true)));
  }

  private CompletableFuture<RunResult> start(Session in, RunInfo info) {
    return in.reservation
        .requireHeld()
        .thenRun(() -> windDownOnInterrupt(in, false))
        .thenCompose(_ -> in.replays.start(in.capture, info, options.stopAfter()));
  }

  private CompletableFuture<Done> requireNoUntestedChange(Session in, boolean restores) {
    Cluster cluster = in.context.cluster();
    return !restores || !cluster.usesPostgres()
        ? Futures.done()
        : in.context
            .env()
            .offload(
                () -> {
                  UntestedChange.requireNone(
                      cluster,
                      new CaptureStart(new OffLoop(in.context.env()), in.vault, in.capture));
                  return Done.DONE;
                });
  }

  private CompletableFuture<Reply> begin(Session in, String run, Instant now, long first) {
    Integer slices = slices();
    if (first > 1 && slices != null) {
      throw Failure.refused(
          "the adopted clone is from inside the capture, so it gives only one stretch: leave out"
              + " --slices");
    }
    Supplier<CompletableFuture<RunInfo>> plan =
        () -> plan(in).thenCompose(built -> narrowed(newRun(run, now, built), in, first));
    return (slices != null
            ? startInSlices(in, run, slices, plan)
            : (first > 1 ? plan.get() : planAndRestore(in, plan))
                .thenCompose(info -> start(in, info)))
        .thenCompose(result -> planStored.thenCompose(_ -> checkAndReport(in, run, result)));
  }

  /** A plan that could not be stored is finished by the next reader who misses a part of it. */
  private CompletableFuture<Plan> plan(Session in) {
    Context context = in.context;
    return Planning.findOrDraft(
            context.env(),
            context.cluster(),
            in.vault,
            in.capture,
            Planning.Options.DEFAULT,
            context.progress())
        .thenApply(
            draft -> {
              planStored =
                  draft
                      .stored()
                      .exceptionally(
                          error -> {
                            LOG.warn(
                                "the plan is not wholly stored: {}",
                                Failure.expect(error).getMessage());
                            return draft.plan();
                          });
              return draft.plan();
            });
  }

  /** The base is restored while the capture is being planned, if it has yet to be. */
  private CompletableFuture<RunInfo> planAndRestore(
      Session in, Supplier<CompletableFuture<RunInfo>> plan) {
    return new Plans(in.context.env(), in.vault)
        .find(in.capture)
        .thenCompose(
            found -> {
              CompletableFuture<RunInfo> planned = plan.get();
              return found.isPresent() || options.noRestore || options.from != null
                  ? planned
                  : in.replays.restoreDuring(planned, in.capture).thenCompose(_ -> planned);
            });
  }

  private CompletableFuture<Reply> goOn(Session in, RunInfo info) {
    in.replays.relyOnReservationOf(info.run());
    in.fleet.relyOnReservationOf(info.run());
    windDownOnInterrupt(in, info.slices() > 0);
    return requireNoUntestedChange(in, info.restore())
        .thenCompose(_ -> new Runs(in.context.env(), in.vault).notesAfter(info.run(), Runs.TRUSTS))
        // Every test server of this command shares that set.
        .thenAccept(options.trust.names::addAll)
        .thenCompose(
            _ ->
                info.slices() > 0
                    ? in.fleet.resume(in.capture, info)
                    : in.replays.resume(in.capture, info, options.stopAfter()))
        .thenCompose(result -> checkAndReport(in, info.run(), result));
  }

  private void windDownOnInterrupt(Session in, boolean sliced) {
    onInterrupt(in, sliced ? in.fleet::interrupt : in.replays::interrupt);
  }

  private void onInterrupt(Session in, Runnable task) {
    windDown = task;
    in.context.onInterrupt(() -> cancel.run());
  }

  /** A slice judges the transactions that begin in it, so it starts where the request's does. */
  private CompletableFuture<RunInfo> narrowed(RunInfo whole, Session in, long first) {
    if (options.from == null) {
      return completedFuture(
          first == 1 ? whole : whole.withSlice(new Slice(first, whole.plan().requests())));
    }
    var traces = new ArrayList<Trace>();
    long last = Math.min(options.until, whole.plan().requests());
    Plans plans = new PlanRepair(in.context.env(), in.context.cluster(), in.vault).plans();
    // A draft has only its pages, and a trace needs the graph.
    return planStored
        .thenCompose(
            _ -> plans.trace(whole.plan(), in.capture, new long[] {options.from}, traces::add))
        .thenCompose(_ -> in.replays.cutBefore(in.capture, traces.getFirst().transaction()))
        .thenApply(cut -> whole.withSlice(new Slice(cut, last)));
  }

  private void nameCaveats(Manifest capture, OpenDoubts doubts) {
    if (repeated) {
      return;
    }
    CaptureSource.Closing closing = requireNonNull(capture.closing());
    for (Uncertainty doubt : doubts.ofCapture()) {
      LOG.warn(
          "a difference that this doubt reaches is inconclusive until one replay has been"
              + " consistent: {}",
          doubt);
    }
    for (CaptureSource.Caveat caveat : closing.caveats()) {
      LOG.warn(
          "up to {} of the requests may be undecidable. Each {}",
          caveat.requests(),
          caveat.reason());
    }
  }

  private CompletableFuture<Reply> checkAndReport(Session in, String run, RunResult result) {
    Env env = in.context.env();
    return in.capture.closing() != null
        ? profileAndReport(in, run, result)
        : new Captures(env, in.vault)
            .completed(in.capture.folder())
            .thenCompose(
                stopped ->
                    stopped.isPresent()
                        ? profileAndReport(in.with(stopped.get()), run, result)
                        : new Runs(env, in.vault)
                            .info(run)
                            .thenApply(
                                info -> provisional(info, result, in.context.printsValues())));
  }

  private Reply provisional(RunInfo info, RunResult result, boolean values) {
    return new Reply(
        result.verdict().exitCode,
        ReplaySummary.provisional(info, result, values),
        String.format(
                Locale.ROOT,
                "Inconclusive: %s.\n"
                    + "%s is still recording. Provisionally, %,d of %,d requests so far were"
                    + " mismatches.\n",
                Sensitive.shownIf(values, result.reason()),
                name,
                result.counts().mismatches(),
                result.counts().requests())
            + (result.resumable()
                ? "To go on: reprise replay " + name + " --resume"
                : "To begin again: reprise replay " + name + " --follow"));
  }

  private CompletableFuture<Reply> profileAndReport(Session in, String run, RunResult result) {
    return (result.finished() && !onlyTimed ? in.replays.saveProfile(run) : Futures.done())
        .thenCompose(_ -> checkOnControlAndReport(in, run, result));
  }

  private CompletableFuture<Reply> checkOnControlAndReport(
      Session in, String run, RunResult result) {
    return ReplayCommands.control(in.context, in.vault, options.trust)
        .filter(_ -> !onlyTimed)
        .map(
            control -> {
              onInterrupt(in, control::interrupt);
              return control.check(in.capture, run, result, in.replays);
            })
        .orElseGet(
            () ->
                in.context.cluster().usesPostgres() && !onlyTimed
                    ? Control.noteAbsence(new Runs(in.context.env(), in.vault), run, result)
                    : completedFuture(result))
        .thenCompose(
            checked ->
                in.reservation
                    .free(Reservation.TEST_DATABASE)
                    .thenCompose(_ -> report(in, run, checked)));
  }

  private CompletableFuture<Reply> report(Session in, String run, RunResult result) {
    Context context = in.context;
    return ReportCommands.ReadsRuns.reports(context, in.vault)
        .waiving(options.waive.waivers())
        .write(run, true, context.progress())
        .thenCompose(
            written ->
                (result.finished()
                        ? new Runs(context.env(), in.vault).markReported(run)
                        : Futures.done())
                    .thenApply(_ -> reply(run, result, written)));
  }

  private Reply reply(String run, RunResult result, Reports.Written<Report> written) {
    String advice = result.resumable() ? "\nTo go on: reprise replay " + name + " --resume" : "";
    // Output that is no terminal often ends in a build log.
    boolean values = Output.isTerminal();
    String text = TerminalText.of(written.content(), values).stripTrailing();
    if (!values
        && written.content().values()
        && result.counts().mismatches() + result.counts().undecidable() > 0) {
      text += "\nValues are printed only to a terminal. The report has them.";
    }
    return new Reply(
        written.content().verdict().exitCode,
        ReplaySummary.of(run, result, written),
        text + advice + "\nReport: " + written.html());
  }
}
