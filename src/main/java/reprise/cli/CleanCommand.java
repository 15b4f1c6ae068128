package reprise.cli;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import reprise.model.Failure;
import reprise.postgres.replay.database.OldRestores;
import reprise.replay.coordinator.TestGateways;
import reprise.run.Reservation;

@Command(
    name = "clean",
    description =
        "Drop the databases that were restored on the test and control servers, former ones too,"
            + " apart from the current test database and adopted clones.")
final class CleanCommand extends ClusterCommand {
  @Override
  CompletableFuture<Reply> run(Context context) {
    return TestGateways.ofAll(context.env(), context.cluster())
        .refuseIfRunning("")
        .thenCompose(
            _ ->
                context.reserving(
                    "clean",
                    List.of(Reservation.RESTORES),
                    _ ->
                        CaptureCommands.captures(context)
                            .list()
                            .thenCompose(
                                captures ->
                                    context
                                        .env()
                                        .offload(
                                            () -> OldRestores.clean(context.cluster(), captures)))))
        .thenApply(
            swept ->
                new Reply(
                    swept.left().isEmpty() ? 0 : Failure.Kind.FAILED.exitCode, swept, text(swept)));
  }

  private static String text(OldRestores.Swept swept) {
    List<String> lines =
        Stream.concat(
                swept.dropped().stream().map(database -> "Dropped " + database),
                swept.left().stream().map(why -> "Not dropped: " + why))
            .toList();
    return lines.isEmpty() ? "There is nothing to drop." : String.join("\n", lines);
  }
}
