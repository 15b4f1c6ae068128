package reprise.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.host.deploy.PostgresUrl;
import reprise.model.Failure;
import reprise.runtime.Node;
import reprise.trial.Visit;

@Command(
    name = "trial",
    sortOptions = false,
    description = "Replay on two servers in turn, and give one go or no-go for the candidate.")
final class TrialCommand extends ClusterCommand {
  @Parameters(paramLabel = "NAME", description = "The capture's name.")
  String name;

  @Option(
      names = "--baseline",
      paramLabel = "URL",
      required = true,
      description =
          "A test server like production. Its password may be in REPRISE_BASELINE_PASSWORD.")
  String baseline;

  @Option(
      names = "--candidate",
      paramLabel = "URL",
      required = true,
      description = "One with the change, and REPRISE_CANDIDATE_PASSWORD.")
  String candidate;

  @Option(
      names = "--max-slowdown",
      paramLabel = "PERCENT",
      description =
          "How much slower any statement, or the whole run, may be. Default: ${DEFAULT-VALUE}.")
  String maxSlowdown = "10";

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "Time runs for about this long at most. Default: ${DEFAULT-VALUE}.")
  double minutes = 60;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Time the capture's busiest N seconds. Default: ${DEFAULT-VALUE}.")
  int seconds = 15;

  @Option(
      names = "--speed",
      paramLabel = "X|max",
      description = "Time them at this many times production's pace. Default: ${DEFAULT-VALUE}.")
  String speed = "1";

  @Option(names = "--accept", paramLabel = "FILE", description = "As for `replay`.")
  @Nullable Path acceptFile;

  @Mixin Waive waive = new Waive();

  @Mixin ReplayCommands.Trust trust = new ReplayCommands.Trust();

  @Override
  CompletableFuture<Reply> run(Context context) {
    if (!context.cluster().usesPostgres()) {
      throw Failure.badInput("a trial is for PostgreSQL servers, and this cluster tests the store");
    }
    context.cluster().require(Node.Side.TEST);
    if (!(minutes > 0 && Double.isFinite(minutes))) {
      throw Failure.badInput("--minutes takes a number above 0");
    }
    double allowed = allowedPercent();
    replay(speed).options.check(context.cluster());
    List<PostgresUrl> urls =
        List.of(UpCommand.server("BASELINE", baseline), UpCommand.server("CANDIDATE", candidate));
    return context.reserving(
        "trial",
        List.of("the servers of a trial"),
        _ ->
            BusiestStretch.of(context, name, seconds)
                .thenCompose(
                    stretch ->
                        context
                            .env()
                            .offload(() -> visit(context, urls, stretch))
                            .thenCompose(
                                visits ->
                                    new TrialRuns(this, context, visits, stretch, allowed).run()))
                .thenApply(
                    written ->
                        ReportCommands.ReadsRuns.reply(
                            written.content().verdict().exitCode, written)));
  }

  private static List<Visit> visit(
      Context context, List<PostgresUrl> urls, BusiestStretch stretch) {
    UpCommand.requireLogin("BASELINE", urls.getFirst());
    UpCommand.requireLogin("CANDIDATE", urls.getLast());
    return urls.stream().map(it -> Visit.begin(context.cluster(), it, stretch.capture())).toList();
  }

  private double allowedPercent() {
    String number = maxSlowdown.replaceFirst("%$", "");
    if (!number.matches("\\d{1,6}(\\.\\d+)?") || Double.parseDouble(number) < 1) {
      throw Failure.badInput("--max-slowdown takes a percentage from 1 up");
    }
    return Double.parseDouble(number);
  }

  /** One of its replays, of the whole capture. */
  ReplayCommand replay(String pace) {
    var replay = new ReplayCommand();
    replay.name = name;
    replay.options.speed = pace;
    replay.options.trust = trust;
    replay.options.waive = waive;
    replay.options.acceptFile = acceptFile;
    return replay;
  }
}
