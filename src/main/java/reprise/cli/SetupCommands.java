package reprise.cli;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.Problems;
import reprise.postgres.setup.Checkup;
import reprise.postgres.setup.RoleCopy;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** The commands that get PostgreSQL servers ready for a first capture. */
final class SetupCommands {
  static final List<Class<?>> ALL = List.of(Check.class, CopyRoles.class);

  private SetupCommands() {}

  @Command(
      name = "check",
      description =
          "List what would stop or weaken a capture or a replay. Exits 3 if something would stop"
              + " it.")
  static final class Check extends ClusterCommand {
    @Mixin OwnersTrust trust = new OwnersTrust();

    @Override
    CompletableFuture<Reply> run(Context context) {
      boolean trustsOwners = trust.isGiven();
      Env env = context.env();
      Cluster cluster = context.cluster();
      Vault vault = Vaults.connect(env, cluster);
      context.progress().update("checking the servers", 0, 0, "");
      return env.offload(
              () ->
                  cluster.usesPostgres()
                      ? Checkup.of(env, cluster, vault, trustsOwners)
                      : new Problems())
          .thenApply(
              found ->
                  new Reply(
                      found.problems().stream().anyMatch(Problems.Problem::blocks)
                          ? Failure.Kind.REFUSED.exitCode
                          : 0,
                      found,
                      found.problems().isEmpty()
                          ? "No problem was found."
                          : found.problems().stream().map(Check::text).collect(joining("\n"))));
    }

    private static String text(Problems.Problem it) {
      return "%s %s%n    Fix: %s"
          .formatted(it.blocks() ? "Blocks: " : "Weakens:", it.what(), it.fix());
    }
  }

  @Command(
      name = "roles",
      description = "Give the test servers and the control production's roles.")
  static final class CopyRoles extends ClusterCommand {
    @Override
    CompletableFuture<Reply> run(Context context) {
      if (!context.cluster().usesPostgres()) {
        throw Failure.badInput("roles is for PostgreSQL: the store has none");
      }
      context.progress().update("copying roles", 0, 0, "");
      Env env = context.env();
      Cluster cluster = context.cluster();
      cluster.require(Node.Side.TEST);
      Vault vault = Vaults.connect(env, cluster);
      return env.offload(
              () ->
                  cluster.has(Node.Side.PRODUCTION)
                      ? RoleCopy.fromProduction(cluster)
                      : RoleCopy.fromCaptures(new OffLoop(env), vault, cluster))
          .thenApply(it -> new Reply(0, it, text(it)));
    }

    private static String text(RoleCopy.Outcome outcome) {
      var lines = new ArrayList<String>();
      lines.add(
          outcome.created().isEmpty()
              ? "No role was created."
              : "Created " + String.join(", ", outcome.created()) + ".");
      outcome.leftOut().forEach(it -> lines.add("Left out: " + it));
      return String.join("\n", lines);
    }
  }
}
