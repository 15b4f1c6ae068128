package reprise.cli;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.model.Failure;
import reprise.report.Headroom;
import reprise.report.PaceSearch;
import reprise.report.Reports;
import reprise.run.RunResult.Verdict;
import reprise.runtime.Futures;

@Command(
    name = "headroom",
    description = "Find how many times production's pace the test database keeps up.")
final class HeadroomCommand extends ClusterCommand {
  private static final Logger LOG = LoggerFactory.getLogger(HeadroomCommand.class);

  @Parameters(paramLabel = "NAME", description = "The capture's name.")
  String name;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Replay the capture's busiest N seconds. Default: ${DEFAULT-VALUE}.")
  int seconds = 60;

  @Mixin ReplayCommands.Trust trust = new ReplayCommands.Trust();

  private final List<Headroom.Trial> trials = new ArrayList<>();
  private boolean interrupted;

  /** What the trials replay. */
  private record Load(Context context, Reports reports, BusiestStretch stretch) {
    double seconds() {
      return stretch.period().seconds();
    }
  }

  @Override
  CompletableFuture<Reply> run(Context context) {
    Reports reports = ReportCommands.ReadsRuns.reports(context);
    return BusiestStretch.of(context, name, seconds)
        .thenCompose(stretch -> measure(new Load(context, reports, stretch)))
        .thenCompose(reports::headroom)
        .thenApply(
            written ->
                ReportCommands.ReadsRuns.reply(
                    written.content().speed() > 0 ? 0 : Verdict.INCONCLUSIVE.exitCode, written));
  }

  /** The first trial runs flat out. That warms the nodes up, and shows where to look. */
  private CompletableFuture<Headroom> measure(Load load) {
    return replay(load, 0)
        .thenCompose(
            first -> {
              if (first.verdict() == Verdict.REFUSED && !load.stretch.isWhole()) {
                return measure(
                    new Load(
                        load.context,
                        load.reports,
                        load.stretch.wholeInstead("is refused: " + first.reason())));
              }
              var search = new PaceSearch(load.seconds(), first.seconds());
              return keep(load, first)
                  .thenRun(() -> load.context.onInterrupt(() -> interrupted = true))
                  .thenCompose(_ -> Futures.repeat(() -> tryNext(load, search)))
                  .thenApply(_ -> Headroom.of(name, first.stretch(), trials, first.missing()));
            });
  }

  private CompletableFuture<Boolean> tryNext(Load load, PaceSearch search) {
    OptionalDouble speed = search.next();
    if (speed.isEmpty()) {
      return completedFuture(false);
    } else if (interrupted) {
      throw Failure.failed("stopped before the highest pace was found");
    }
    return replay(load, speed.getAsDouble())
        .thenCompose(ran -> keep(load, ran))
        .thenApply(
            trial -> {
              LOG.warn(
                  "at speed {}, the test database {}",
                  Headroom.inWords(trial.speed()),
                  trial.outcome());
              search.note(trial.speed(), trial.keptUp());
              return true;
            });
  }

  private CompletableFuture<ReplaySummary> replay(Load load, double speed) {
    var replay = new ReplayCommand();
    replay.name = name;
    replay.onlyTimed = true;
    replay.options.trust = trust;
    replay.options.speed = Headroom.inWords(speed);
    replay.options.label = "headroom at " + Headroom.inWords(speed);
    load.stretch.narrow(replay.options);
    return replay.run(load.context).thenApply(reply -> (ReplaySummary) reply.json());
  }

  private CompletableFuture<Headroom.Trial> keep(Load load, ReplaySummary ran) {
    if (ran.verdict() == Verdict.REFUSED) {
      throw Failure.refused(ran.reason());
    }
    return load.reports
        .trial(requireNonNull(ran.run()), load.seconds())
        .thenApply(
            trial -> {
              if (ran.attempts() > 1) {
                throw Failure.failed(
                    "a fault of the test side spoiled the timings of run "
                        + ran.run()
                        + ": try again");
              }
              trials.add(trial);
              return trial;
            });
  }
}
