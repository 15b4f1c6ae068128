package reprise.cli;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.replay.database.OldRestores;
import reprise.replay.coordinator.TestGateways;
import reprise.report.ReportFiles;
import reprise.run.Reservation;
import reprise.run.RunInfo;
import reprise.run.Runs;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;
import reprise.vault.Vaults;

/** Each step goes by the capture's name, so a purge that was cut short can be repeated. */
@Command(
    name = "purge",
    description =
        "Delete a capture with its runs, its reports and its copies on all test servers. Exits 4 if"
            + " something is left.")
final class PurgeCommand extends ClusterCommand {
  private static final Duration FOR_A_RECORDER = Duration.ofSeconds(15);

  @Parameters(arity = "0..1", paramLabel = "NAME", description = "The capture's name.")
  private @Nullable String name;

  @Option(
      names = "--older-than",
      paramLabel = "TIME",
      converter = Durations.class,
      description = "In place of a name: each capture that stopped longer ago, such as 14d.")
  private @Nullable Duration age;

  /** What is gone, and in {@code left} what may not be. */
  record Receipt(
      List<String> captures,
      List<String> runs,
      List<String> reports,
      List<String> databases,
      List<String> left) {
    boolean isEmpty() {
      return Stream.of(captures, runs, reports, databases, left).allMatch(List::isEmpty);
    }

    String text() {
      return String.join(
          "\n",
          Stream.of(
                  captures.stream().map(it -> "Deleted capture " + it),
                  runs.stream().map(it -> "Deleted run " + it),
                  reports.stream().map(it -> "Deleted " + it),
                  databases.stream().map(it -> "Dropped " + it),
                  left.stream().distinct().map(it -> "Left: " + it))
              .flatMap(lines -> lines)
              .toList());
    }
  }

  private final Receipt receipt =
      new Receipt(
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>(),
          new ArrayList<>());

  @Override
  CompletableFuture<Reply> run(Context context) {
    if ((name == null) == (age == null)) {
      throw Failure.badInput("give either a capture's name or --older-than");
    }
    return TestGateways.ofAll(context.env(), context.cluster())
        .refuseIfRunning("")
        .thenCompose(_ -> CaptureCommands.captures(context).list())
        .thenCompose(
            all ->
                Futures.forEach(
                    name != null
                        ? List.of(name)
                        : all.stream()
                            .filter(it -> hasExpired(context, it))
                            .map(Manifest::name)
                            .toList(),
                    1,
                    capture ->
                        context.reserving(
                            "capture purge",
                            List.of(Reservation.capture(capture), Reservation.RESTORES),
                            _ -> purge(context, capture))))
        .thenCompose(_ -> receipt.isEmpty() ? Futures.done() : noteSilentRecorders(context))
        .thenApply(_ -> summary());
  }

  private boolean hasExpired(Context context, Manifest capture) {
    CaptureSource.Closing closing = capture.closing();
    return age != null
        && closing != null
        && capture.state() != Manifest.State.RECORDING
        && Duration.of(context.env().wallMicros() - closing.wallMicros(), ChronoUnit.MICROS)
                .compareTo(age)
            > 0;
  }

  private Reply summary() {
    if (receipt.isEmpty() && name != null) {
      throw Failure.badInput("there is no capture " + name + ", and nothing is left of one");
    }
    return new Reply(
        receipt.left.isEmpty() ? 0 : Failure.Kind.FAILED.exitCode,
        receipt,
        receipt.isEmpty() ? "No capture is that old." : receipt.text());
  }

  /** The capture goes first, since that is refused while it records. */
  private CompletableFuture<Done> purge(Context context, String capture) {
    var runs = new Runs(context.env(), Vaults.connect(context.env(), context.cluster()));
    return deleteCapture(context, capture)
        .thenCompose(_ -> runs.list())
        .thenApply(
            all ->
                all.stream().filter(it -> it.capture().equals(capture)).map(RunInfo::run).toList())
        .thenCompose(
            names ->
                context
                    .env()
                    .offload(() -> deleteCopies(context, capture, names))
                    .thenCompose(
                        _ ->
                            Futures.forEach(
                                names,
                                1,
                                run -> runs.delete(run).thenRun(() -> receipt.runs.add(run)))));
  }

  private CompletableFuture<?> deleteCapture(Context context, String capture) {
    Captures captures = CaptureCommands.captures(context);
    return captures
        .find(capture)
        .thenCombine(
            captures.unfinished(),
            (found, remains) -> found.isPresent() || remains.contains(capture))
        .thenCompose(
            exists ->
                exists
                    ? captures
                        .delete(capture, CaptureCommands.source(context))
                        .thenApply(_ -> receipt.captures.add(capture))
                    : CompletableFuture.completedFuture(false));
  }

  private Done deleteCopies(Context context, String capture, List<String> runs) {
    new ReportFiles(context.cluster())
        .delete(capture, runs)
        .forEach(it -> receipt.reports.add(it.toString()));
    OldRestores.Swept swept = OldRestores.purge(context.cluster(), capture);
    receipt.databases.addAll(swept.dropped());
    receipt.left.addAll(swept.left());
    if (!context.cluster().usesPostgres() && !runs.isEmpty()) {
      receipt.left.add("the test store's rows, until another capture is restored");
    }
    return Done.DONE;
  }

  /** Two recorders are enough for a deletion. */
  private CompletableFuture<Done> noteSilentRecorders(Context context) {
    return Futures.forEach(
        context.cluster().nodes(Node.Role.RECORDER),
        3,
        node ->
            new RpcClient(context.env(), node.control())
                .call(NodeStatus.SAME_BUILD, Done.DONE, FOR_A_RECORDER)
                .exceptionally(
                    _ -> {
                      receipt.left.add(
                          "the copy on "
                              + node.name()
                              + ", which does not answer, and deletes it once it is back");
                      return Done.DONE;
                    }));
  }
}
