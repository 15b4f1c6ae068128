package reprise.cli;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.node.Roles;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.plan.read.PlanRepair;
import reprise.plan.read.Plans;
import reprise.plan.read.Trace;
import reprise.replay.coordinator.Replays;
import reprise.replay.fleet.Fleet;
import reprise.report.Report;
import reprise.report.Reports;
import reprise.report.TerminalText;
import reprise.run.AcceptFile;
import reprise.run.Counts;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.RunResult.Verdict;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.run.StatementName;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.kv.PlantedFault;
import reprise.vault.Vault;
import reprise.vault.Vaults;

@Command(name = "replay", description = "Plan if needed, restore, replay and report.")
final class ReplayCommand extends ClusterCommand {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayCommand.class);

  @Parameters(paramLabel = "NAME", description = "The capture's name.")
  String name;

  @Option(
      names = "--speed",
      paramLabel = "X|max",
      description = "Times production's pace, or flat out. The default is 1.")
  @Nullable String speed;

  @Option(names = "--skip-idle", description = "Cut short the pauses in which no request ran.")
  boolean skipIdle;

  @Option(
      names = "--no-restore",
      description = "Use the test database as it is. Its rows must be the capture's base.")
  boolean noRestore;

  @Option(
      names = "--unordered",
      description = "Ignore the graph, as a speed baseline. The verdict is inconclusive.")
  boolean unordered;

  @Option(
      names = "--async-commit",
      description =
          "Let the test database confirm commits before they are durable. It is faster, and does"
              + " not test the disks.")
  boolean asyncCommit;

  @Option(
      names = "--inject",
      paramLabel = "BUG",
      description =
          "Plant a fault in the test store: stale-read, lost-write, phantom or slow:TABLE:PERCENT.")
  String fault = "";

  @Option(
      names = "--accept",
      paramLabel = "FILE",
      description =
          "Accept the undecidable statements that the file names. A run writes such a list, for you"
              + " to review.")
  @Nullable Path acceptFile;

  @Option(
      names = "--allow-undecidable",
      paramLabel = "PERCENT",
      description =
          "The share of requests that may be undecidable in a consistent run, whatever their"
              + " statements. Prefer --accept.")
  double allowUndecidable;

  @Option(
      names = "--slices",
      paramLabel = "N",
      description =
          "Cut the capture into N slices, and replay them on all the test databases at once.")
  @Nullable Integer slices;

  @Option(
      names = "--from",
      paramLabel = "REQUEST",
      description = "Start with this request's transaction, on the rows that production had then.")
  @Nullable Long from;

  @Option(
      names = "--until",
      paramLabel = "REQUEST",
      description =
          "Stop after this request. The run can be resumed. With --from, it ends the stretch.")
  long until = Long.MAX_VALUE;

  @Option(
      names = "--resume",
      description = "Finish the capture's last run, with the options that it began with.")
  boolean resume;

  @Mixin ReplayCommands.Trust trust = new ReplayCommands.Trust();

  private CompletableFuture<?> planStored = Futures.done();

  /** What {@code --json} prints. */
  record Summary(
      @Nullable String run,
      Verdict verdict,
      String reason,
      @Nullable Slice stretch,
      int slices,
      long requests,
      long reads,
      long readsCompared,
      long mismatches,
      long undecidable,
      long interrupted,
      RunResult.FinalState finalState,
      double seconds,
      long longestStallMs,
      int takeovers,
      int attempts,
      boolean asyncCommit,
      @Nullable String report,
      @Nullable String undecidableList) {

    static Summary of(String run, RunResult result, Reports.Written<Report> written) {
      Counts counts = result.counts();
      return new Summary(
          run,
          result.verdict(),
          result.reason(),
          written.content().stretch(),
          written.content().slices(),
          counts.requests(),
          counts.reads(),
          counts.readsCompared(),
          counts.mismatches(),
          counts.undecidable(),
          counts.interrupted(),
          result.finalState(),
          result.seconds(),
          result.longestStallMs(),
          result.takeovers(),
          result.attempts(),
          written.content().asyncCommit(),
          written.html().toString(),
          written.content().undecidableList());
    }

    static Summary refused(String reason) {
      return new Summary(
          null,
          Verdict.REFUSED,
          reason,
          null,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          RunResult.FinalState.UNKNOWN,
          0,
          0,
          0,
          0,
          false,
          null,
          null);
    }
  }

  @Override
  CompletableFuture<Reply> run(Context context) {
    checkOptions(context.cluster());
    Env env = context.env();
    Vault vault = Vaults.connect(env, context.cluster());
    Replays replays = ReplayCommands.replays(context, vault, trust);
    var fleet = new Fleet(env, context.cluster(), vault, Roles::testDatabase, context.progress());
    if (acceptFile != null) {
      List<StatementName> accepted = AcceptFile.read(acceptFile);
      replays.accept(accepted);
      fleet.accept(accepted);
    }

    return new Captures(env, vault)
        .requireComplete(name)
        .thenCompose(
            capture -> {
              Replays.checkReplayable(capture, context.cluster());
              checkSlowTable(capture);
              nameCaveats(capture);
              var session = new Session(context, vault, capture, replays, fleet);
              return resume ? goOn(session) : begin(session);
            })
        .exceptionallyCompose(
            error ->
                Failure.is(Failure.Kind.REFUSED, error)
                    ? completedFuture(
                        new Reply(
                            Verdict.REFUSED.exitCode,
                            Summary.refused(Failure.describe(error)),
                            "Refused: " + Failure.describe(error)))
                    : failedFuture(error));
  }

  private record Session(
      Context context, Vault vault, Manifest capture, Replays replays, Fleet fleet) {}

  private CompletableFuture<Reply> begin(Session in) {
    Env env = in.context.env();
    Instant now = Instant.ofEpochMilli(env.wallMicros() / 1000);
    String run = new Runs(env, in.vault).newName(now);
    Supplier<CompletableFuture<RunInfo>> plan =
        () -> plan(in).thenCompose(built -> narrowed(newRun(run, now, built), in));
    return (slices != null
            ? in.fleet.start(
                in.capture,
                run,
                slices,
                () -> plan.get().whenComplete((_, _) -> windDownOnInterrupt(in, true)))
            : planAndRestore(in, plan)
                .whenComplete((_, _) -> windDownOnInterrupt(in, false))
                .thenCompose(info -> in.replays.start(in.capture, info, stopAfter())))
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
              planStored = draft.stored().exceptionally(_ -> draft.plan());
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
              return found.isPresent() || noRestore || from != null
                  ? planned
                  : in.replays.restoreDuring(planned, in.capture).thenCompose(_ -> planned);
            });
  }

  private CompletableFuture<Reply> goOn(Session in) {
    return in.replays
        .resumable(in.capture)
        .thenApply(this::checkSameOptions)
        .thenCompose(
            info -> {
              windDownOnInterrupt(in, info.slices() > 0);
              return (info.slices() > 0
                      ? in.fleet.resume(in.capture, info)
                      : in.replays.resume(in.capture, info, stopAfter()))
                  .thenCompose(result -> checkAndReport(in, info.run(), result));
            });
  }

  private static void windDownOnInterrupt(Session in, boolean sliced) {
    in.context.onInterrupt(sliced ? in.fleet::interrupt : in.replays::interrupt);
  }

  private long stopAfter() {
    return from == null ? until : Long.MAX_VALUE;
  }

  private void checkSlices() {
    if (slices != null && (slices < 1 || slices > Fleet.MOST_SLICES)) {
      throw Failure.badInput("--slices takes a number from 1 to " + Fleet.MOST_SLICES);
    }
    if (slices != null && (from != null || until != Long.MAX_VALUE || noRestore || unordered)) {
      throw Failure.badInput(
          "--slices restores each slice's rows and replays the whole capture in order, so it"
              + " cannot take --from, --until, --no-restore or --unordered");
    }
  }

  private void checkOptions(Cluster cluster) {
    speedFactor();
    checkSlices();
    if (!(allowUndecidable >= 0 && allowUndecidable <= 100)) {
      throw Failure.badInput("--allow-undecidable takes a percentage from 0 to 100");
    }
    if (noRestore && !trust.names.isEmpty()) {
      throw Failure.badInput("--trust takes effect in a restore: give it to `reprise restore`");
    }
    if (until < 1) {
      throw Failure.badInput("--until takes a request ID, from 1");
    }
    if (from != null && (from < 1 || from > until)) {
      throw Failure.badInput("--from takes a request ID, from 1 up to that of --until");
    }
    if (from != null && noRestore) {
      throw Failure.badInput(
          "--from restores the rows that production had at that request, so it cannot take"
              + " --no-restore");
    }
    if (!fault.isEmpty()) {
      if (cluster.usesPostgres()) {
        throw Failure.badInput(
            "--inject plants a fault in the test store, and this cluster tests PostgreSQL");
      }
      PlantedFault.parse(fault, 0);
    }
  }

  private void checkSlowTable(Manifest capture) {
    PlantedFault planted = PlantedFault.parse(fault, 0);
    if (planted != null
        && planted.kind() == PlantedFault.Kind.SLOW
        && Stream.of(capture.opening().digests(), requireNonNull(capture.closing()).digests())
            .noneMatch(digests -> digests.tables().containsKey(planted.slowTable()))) {
      throw Failure.badInput(
          name + " has no rows in a table named '" + planted.slowTable() + "' to slow down");
    }
  }

  /** 0 for flat out. */
  private double speedFactor() {
    if (speed == null) {
      return 1;
    }
    if (speed.equals("max")) {
      return 0;
    }
    if (!speed.matches("\\d*\\.?\\d+") || Double.parseDouble(speed) < 0.001) {
      throw Failure.badInput("--speed takes max, or a number from 0.001 up, not '" + speed + "'");
    }
    return Double.parseDouble(speed);
  }

  private RunInfo checkSameOptions(RunInfo info) {
    boolean differs =
        (speed != null && speedFactor() != info.speed())
            || (!fault.isEmpty() && !fault.equals(info.fault()))
            || (allowUndecidable != 0 && allowUndecidable != info.allowUndecidable())
            || (unordered && !info.unordered())
            || (asyncCommit && !info.asyncCommit())
            || (skipIdle && !info.skipIdle())
            || (noRestore && info.restore())
            || (slices != null && Math.min(slices, info.plan().requests()) != info.slices())
            || (until != Long.MAX_VALUE && info.slices() > 0)
            || (from != null && !isSameStretch(info, from));
    if (differs) {
      throw Failure.badInput(
          "run " + info.run() + " began with other options; give --resume alone to keep them");
    }
    return info;
  }

  private boolean isSameStretch(RunInfo info, long request) {
    Slice slice = info.slice();
    return slice != null
        && slice.from() <= request
        && slice.until() == Math.min(until, info.plan().requests());
  }

  /** A slice judges the transactions that begin in it, so it starts where the request's does. */
  private CompletableFuture<RunInfo> narrowed(RunInfo whole, Session in) {
    if (from == null) {
      return completedFuture(whole);
    }
    var traces = new ArrayList<Trace>();
    long last = Math.min(until, whole.plan().requests());
    return new PlanRepair(in.context.env(), in.context.cluster(), in.vault)
        .plans()
        .trace(whole.plan(), in.capture, new long[] {from}, traces::add)
        .thenApply(_ -> whole.withSlice(new Slice(traces.getFirst().transaction(), last)));
  }

  private static void nameCaveats(Manifest capture) {
    CaptureSource.Closing closing = requireNonNull(capture.closing());
    if (closing.doubt() != null) {
      LOG.warn(
          "any difference is inconclusive until one replay has been consistent: {}",
          closing.doubt());
    }
    for (CaptureSource.Caveat caveat : closing.caveats()) {
      LOG.warn(
          "up to {} of the requests may be undecidable. Each {}",
          caveat.requests(),
          caveat.reason());
    }
  }

  private RunInfo newRun(String run, Instant now, Plan plan) {
    return new RunInfo(
            run,
            name,
            plan,
            now,
            !noRestore,
            speedFactor(),
            skipIdle,
            unordered,
            fault,
            allowUndecidable)
        .withAsyncCommit(asyncCommit);
  }

  private CompletableFuture<Reply> checkAndReport(Session in, String run, RunResult result) {
    return ReplayCommands.control(in.context, in.vault, trust)
        .map(
            control -> {
              in.context.onInterrupt(control::interrupt);
              return control.check(in.capture, run, result, in.replays);
            })
        .orElseGet(() -> completedFuture(result))
        .thenCompose(checked -> report(in, run, checked));
  }

  private CompletableFuture<Reply> report(Session in, String run, RunResult result) {
    Context context = in.context;
    return new Reports(context.env(), context.cluster(), in.vault)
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
    if (!values && result.counts().mismatches() + result.counts().undecidable() > 0) {
      text += "\nValues are printed only to a terminal. The report has them.";
    }
    return new Reply(
        result.verdict().exitCode,
        Summary.of(run, result, written),
        text + advice + "\nReport: " + written.html());
  }
}
