package reprise.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.replay.coordinate.Clones;
import reprise.postgres.replay.coordinate.TestServer;
import reprise.replay.coordinator.Replays;
import reprise.replay.coordinator.TestGateways;
import reprise.report.Words;
import reprise.run.Reservation;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;
import reprise.vault.Vaults;

@Command(
    name = "adopt",
    description =
        "Make a physical clone on the test server the base of a capture that has no copy of the"
            + " rows.")
final class AdoptCommand extends ClusterCommand {
  @Parameters(paramLabel = "NAME", description = "The capture's name.")
  String name;

  @Option(
      names = "--database",
      paramLabel = "DB",
      description = "The clone's name. The default is production's.")
  @Nullable String database;

  // Needs no room or time for a copy. Off, since the clone then serves only one replay. Turn it on
  // where a new clone is cheaper than a copy, as with disk snapshots. See
  // journal/physical-clones.md.
  @Option(
      names = "--in-place",
      description = "Make no copies of it. One `replay --no-restore` uses it up.")
  boolean inPlace;

  @Mixin ReplayCommands.Trust trust = new ReplayCommands.Trust();

  @Override
  CompletableFuture<Reply> run(Context context) {
    Env env = context.env();
    Cluster cluster = context.cluster();
    if (!cluster.usesPostgres()) {
      throw Failure.badInput("adopt is for PostgreSQL: the store has no physical clones");
    }
    Vault vault = Vaults.connect(env, cluster);
    return TestGateways.ofAll(env, cluster)
        .refuseIfRunning("")
        .thenCompose(
            _ ->
                context.reserving(
                    "adopt",
                    List.of(Reservation.TEST_DATABASE, Reservation.capture(name)),
                    _ ->
                        new Captures(env, vault)
                            .requireUsable(name)
                            .thenCompose(it -> adopt(context, vault, it))))
        .thenApply(it -> new Reply(0, it, text(it)));
  }

  private CompletableFuture<Clones.Adopted> adopt(Context context, Vault vault, Manifest capture) {
    Env env = context.env();
    Cluster cluster = context.cluster();
    Replays.checkReplayable(capture, cluster);
    BiFunction<TestServer, Cluster, CompletableFuture<Clones.Adopted>> on =
        (server, view) ->
            new Clones(server, new OffLoop(env), view)
                .adopt(capture, database, inPlace, trust.names, context.progress());
    var others = new ArrayList<Supplier<CompletableFuture<Clones.Adopted>>>();
    if (!inPlace) {
      cluster.testDatabases().stream()
          .skip(1)
          .forEach(it -> others.add(() -> on.apply(new TestServer(env, it, vault), it)));
      TestServer.control(env, cluster, vault)
          .ifPresent(it -> others.add(() -> on.apply(it, cluster)));
    }
    return on.apply(new TestServer(env, cluster, vault), cluster)
        .thenCompose(
            first -> Futures.forEach(others, 1, AdoptCommand::orWarn).thenApply(_ -> first));
  }

  /** A whole replay needs only the first test server. */
  private static CompletableFuture<Done> orWarn(
      Supplier<CompletableFuture<Clones.Adopted>> adoption) {
    return adoption
        .get()
        .handle(
            (_, error) -> {
              if (error != null) {
                LoggerFactory.getLogger(AdoptCommand.class)
                    .warn(
                        "a further server cannot take part: {}",
                        Failure.expect(error).getMessage());
              }
              return Done.DONE;
            });
  }

  private String text(Clones.Adopted it) {
    if (!it.finished()) {
      return "Verified %s, and applied the %s that it lacked. Leave it alone, and adopt it again after 'reprise capture stop %s'."
          .formatted(it.database(), Words.count(it.commitsApplied(), "commit", "commits"), name);
    }
    return "Adopted %s, and applied the %s that it lacked.%s Replay it with 'reprise replay %s%s'."
        .formatted(
            it.database(),
            Words.count(it.commitsApplied(), "commit", "commits"),
            it.firstRequest() == 1
                ? ""
                : " It is from inside the capture, so replays begin at request "
                    + it.firstRequest()
                    + ".",
            name,
            inPlace ? " --no-restore" : "");
  }
}
