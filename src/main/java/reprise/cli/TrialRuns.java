package reprise.cli;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.cli.ClusterCommand.Context;
import reprise.host.PrivateFiles;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Sensitive;
import reprise.postgres.replay.execute.VisitedServer;
import reprise.postgres.replay.profile.Hardware;
import reprise.replay.coordinator.TestGateways;
import reprise.report.Comparison;
import reprise.report.Reports;
import reprise.report.RunPair;
import reprise.report.Words;
import reprise.run.Reservation;
import reprise.run.RunResult.Verdict;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.trial.Answers;
import reprise.trial.Measure;
import reprise.trial.SpeedJudge;
import reprise.trial.Trial;
import reprise.trial.Untimed;
import reprise.trial.Visit;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/**
 * A trial's replays. The whole capture runs flat out on each server, which checks every answer and
 * warms all up. Then come rounds of four timed runs, A B B A, so that neither gains by its turn.
 */
final class TrialRuns {
  private static final Logger LOG = LoggerFactory.getLogger(TrialRuns.class);

  /** Sessions take a moment to end. All tries fit in what an interrupted command is given. */
  private static final int TRIES_TO_DROP = 40;

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(400);

  private static final class Side {
    final String name;
    final Visit visit;
    @Nullable Answers answers;
    @Nullable Hardware hardware;
    String lastRun = "";

    Side(String name, Visit visit) {
      this.name = name;
      this.visit = visit;
    }

    Trial.Server server(Optional<Comparison.Side> lastTimed) {
      return new Trial.Server(
          visit.url().toString(),
          visit.version(),
          requireNonNull(answers),
          hardware,
          lastTimed.map(Comparison.Side::limit).orElse(null));
    }
  }

  private final TrialCommand command;
  private final Context context;
  private final Env env;
  private final Runs runs;
  private final Reports reports;
  private final Side baseline;
  private final Side candidate;
  private final double allowedPercent;
  private final Instant started;

  /** Those that are yet to be deleted. */
  private final Set<String> made = new LinkedHashSet<>();

  private BusiestStretch stretch;
  private String pace;
  private SpeedJudge judge;
  private List<Untimed> untimed = List.of();
  private SpeedJudge.@Nullable Result speed;
  private List<String> leftBehind = List.of();
  private String cutShort = "";
  private boolean interrupted;

  TrialRuns(
      TrialCommand command,
      Context context,
      List<Visit> visits,
      BusiestStretch stretch,
      double allowedPercent) {
    this.command = command;
    this.context = context;
    this.stretch = stretch;
    this.allowedPercent = allowedPercent;
    env = context.env();
    Vault vault = Vaults.connect(env, context.cluster());
    runs = new Runs(env, vault);
    reports = new Reports(env, context.cluster(), vault).waiving(command.waive.waivers());
    baseline = new Side("baseline", visits.getFirst());
    candidate = new Side("candidate", visits.getLast());
    pace = command.speed;
    judge = new SpeedJudge(allowedPercent);
    started = now();
  }

  CompletableFuture<Reports.Written<Trial>> run() {
    context.onInterrupt(
        () -> {
          interrupted = true;
          LOG.warn("cleaning up. `reprise clean` drops any copy that this has no time for");
        });
    CompletableFuture<?> work =
        check(baseline)
            .thenCompose(_ -> check(candidate))
            .thenCompose(_ -> timeAll().exceptionally(this::giveUp))
            .thenCompose(_ -> probe());
    return work.handle((_, _) -> cleanUp(interrupted))
        .thenCompose(it -> it)
        .thenCompose(_ -> work)
        .thenApply(_ -> trial())
        .thenCompose(trial -> env.offload(() -> trial.write(reports)));
  }

  private CompletableFuture<?> check(Side side) {
    LOG.warn("checking every answer on the {}", side.name);
    return replay(side, command.replay("max")).thenCompose(ran -> report(side, ran));
  }

  /** Times the stretch, and then the whole capture if a statement outside it seems far slower. */
  private CompletableFuture<Done> timeAll() {
    Duration twoWholeRuns = Duration.between(started, now());
    long end = env.nanoTime() + (long) (Math.min(command.minutes, 1e6) * 60e9);
    if (stretch.isWhole()) {
      return timeUntilSure(end);
    }
    return reports
        .pair(baseline.lastRun, candidate.lastRun)
        .thenCompose(whole -> timeUntilSure(end).thenApply(_ -> whole))
        .thenCompose(
            whole -> {
              SpeedJudge.Result timed = requireNonNull(speed);
              untimed = Untimed.all(whole, timed, allowedPercent);
              if (timed.verdict() != Verdict.CONSISTENT
                  || untimed.stream().noneMatch(Untimed::suspect)) {
                return Futures.done();
              } else if (end - env.nanoTime() < twoWholeRuns.toNanos() * Measure.FIRST_LOOK) {
                cutShort = "there was no time for whole runs. Raise --minutes";
                return Futures.done();
              }
              stretch = stretch.wholeInstead("lacks a statement that seems far slower");
              pace = "max";
              judge = new SpeedJudge(allowedPercent);
              speed = null;
              untimed = List.of();
              return timeUntilSure(end);
            });
  }

  private CompletableFuture<Done> timeUntilSure(long end) {
    return Futures.repeat(
        () -> {
          long start = env.nanoTime();
          return pair(baseline, candidate)
              .thenCompose(_ -> pair(candidate, baseline))
              .thenCompose(_ -> deleteRuns())
              .thenApply(_ -> goesOn(end - env.nanoTime() > env.nanoTime() - start));
        });
  }

  private boolean goesOn(boolean hasTime) {
    SpeedJudge.Result now = judge.result();
    speed = now;
    LOG.warn(
        "after {} pairs of runs, the typical latency has changed by {}",
        now.pairs(),
        Words.change(now.typical().ratio()));
    boolean failed =
        requireNonNull(candidate.answers).against(requireNonNull(baseline.answers))
            == Verdict.REGRESSIONS;
    if (now.verdict() != Verdict.INCONCLUSIVE || now.unnamedRequests() > 0) {
      return false;
    } else if (failed && now.pairs() >= Measure.FIRST_LOOK) {
      cutShort = "the answers had decided the trial";
    } else if (!hasTime) {
      cutShort = "the time was up. Raise --minutes, or use quieter machines";
    }
    return cutShort.isEmpty();
  }

  private Done giveUp(Throwable error) {
    cutShort =
        interrupted
            ? "the trial was interrupted"
            : Sensitive.hidden(Failure.describe(Failure.expect(error)));
    return Done.DONE;
  }

  private CompletableFuture<?> pair(Side first, Side second) {
    return time(first)
        .thenCompose(_ -> time(second))
        .thenCompose(_ -> reports.pair(baseline.lastRun, candidate.lastRun))
        .thenAccept(it -> judge.add(it));
  }

  private CompletableFuture<Done> time(Side side) {
    ReplayCommand replay = command.replay(pace);
    stretch.narrow(replay.options);
    return replay(side, replay)
        .thenCompose(
            ran -> {
              if (ran.verdict() == Verdict.REFUSED
                  && !stretch.isWhole()
                  && side == baseline
                  && judge.pairs() == 0) {
                stretch = stretch.wholeInstead("is refused: " + ran.reason());
                return time(side);
              }
              return report(side, ran);
            });
  }

  private CompletableFuture<ReplaySummary> replay(Side side, ReplayCommand replay) {
    requireUninterrupted();
    replay.repeated = side.answers != null || side == candidate;
    replay.options.label = "trial, " + side.name;
    replay.beforeRun =
        run -> {
          made.add(run);
          side.lastRun = run;
          return VisitedServer.announce(env, side.visit.cluster(), run);
        };
    return replay
        .run(new Context(env, side.visit.cluster(), context.progress(), context.out()))
        .handle(
            (reply, error) -> {
              requireUninterrupted();
              if (error != null) {
                throw Failure.expect(error);
              }
              return (ReplaySummary) reply.json();
            });
  }

  private void requireUninterrupted() {
    if (interrupted) {
      throw Failure.failed("the trial was interrupted");
    }
  }

  private CompletableFuture<Done> report(Side side, ReplaySummary ran) {
    if (ran.verdict() == Verdict.REFUSED) {
      throw Failure.refused("on the " + side.name + ", " + ran.reason());
    }
    String run = requireNonNull(ran.run());
    return reports
        .read(run, false, context.progress())
        .thenApply(
            report -> {
              Answers its = Answers.of(report);
              side.answers = side.answers == null ? its : side.answers.and(its);
              return Done.DONE;
            });
  }

  private CompletableFuture<?> probe() {
    return interrupted || speed == null
        ? Futures.done()
        : env.offload(() -> Hardware.of(List.of(baseline.visit.url(), candidate.visit.url())))
            .handle(
                (both, error) -> {
                  if (error == null) {
                    baseline.hardware = both.getFirst();
                    candidate.hardware = both.getLast();
                  } else {
                    LOG.warn("the servers were not probed: {}", Failure.describe(error));
                  }
                  return Done.DONE;
                });
  }

  /** Keeps the two runs whose answers the page gives. */
  private CompletableFuture<Done> deleteRuns() {
    var unwanted = new ArrayList<>(made);
    for (Side side : List.of(baseline, candidate)) {
      Optional.ofNullable(side.answers).map(Answers::run).ifPresent(unwanted::remove);
    }
    unwanted.forEach(made::remove);
    return Futures.forEach(
        unwanted,
        1,
        run ->
            runs.delete(run)
                // One that was refused, or stopped early, may never have been stored.
                .exceptionally(_ -> Done.DONE)
                .thenCompose(
                    _ ->
                        env.offload(
                            () -> {
                              PrivateFiles.delete(reports.folderOf(run));
                              return Done.DONE;
                            })));
  }

  /** A run that has stopped keeps its sessions, and a restore may still be winding down. */
  private CompletableFuture<?> cleanUp(boolean stopped) {
    return context
        .reserving(
            "trial",
            List.of(Reservation.TEST_DATABASE, Reservation.RESTORES),
            _ ->
                new TestGateways(env, context.cluster())
                    .clear()
                    .handle((_, _) -> deleteRuns())
                    .thenCompose(it -> it)
                    .thenCompose(_ -> dropCopies(stopped, TRIES_TO_DROP)))
        .handle(
            (left, error) -> {
              leftBehind =
                  error == null ? left : List.of("all of them (" + Failure.describe(error) + ")");
              leftBehind.forEach(it -> LOG.warn("left for `reprise clean`: {}", it));
              return Done.DONE;
            });
  }

  private CompletableFuture<List<String>> dropCopies(boolean stopped, int tries) {
    return Futures.all(
            List.of(
                env.offload(() -> baseline.visit.dropCopies(stopped)),
                env.offload(() -> candidate.visit.dropCopies(stopped))))
        .thenApply(both -> both.stream().flatMap(List::stream).distinct().toList())
        .thenCompose(
            left ->
                left.isEmpty() || tries == 1
                    ? completedFuture(left)
                    : Futures.sleep(env, BETWEEN_TRIES)
                        .thenCompose(_ -> dropCopies(stopped, tries - 1)));
  }

  private Trial trial() {
    Optional<RunPair> last = Optional.ofNullable(judge.last());
    return new Trial(
        Trial.VERSION,
        command.name,
        started,
        (double) Duration.between(started, now()).toMillis() / 1000,
        allowedPercent,
        last.map(it -> it.a().pace()).orElse(""),
        !pace.equals("max"),
        stretch.isWhole() ? null : new Slice(stretch.period().from(), stretch.period().until()),
        baseline.server(last.map(RunPair::a)),
        candidate.server(last.map(RunPair::b)),
        last.map(RunPair::differences).orElse(List.of()),
        speed,
        untimed,
        last.map(RunPair::server).orElse(null),
        cutShort,
        leftBehind);
  }

  private Instant now() {
    return Instant.ofEpochMilli(env.wallMicros() / 1000);
  }
}
