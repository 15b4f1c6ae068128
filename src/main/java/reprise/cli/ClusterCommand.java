package reprise.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.NodeProcesses;
import reprise.model.Failure;
import reprise.run.Reservation;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Progress;
import reprise.vault.Vaults;

/** A command that works on a running cluster, from an event loop of its own. */
abstract class ClusterCommand extends BaseCommand {
  /** {@code out} is standard output, for commands that end with {@link Reply#STREAMED}. */
  record Context(Env env, Cluster cluster, Progress progress, PrintWriter out) {
    /**
     * After Ctrl-C or SIGTERM, runs the task on the loop and gives the command 30 s to reply.
     * Without this call the process just ends.
     */
    void onInterrupt(Runnable windDown) {
      Interrupts.onInterrupt(() -> env.execute(windDown));
    }

    /** Output that is no terminal often ends in a build log. */
    boolean printsValues() {
      return cluster.showsValues() && Output.isTerminal();
    }

    /** Does the work with the things {@linkplain Reservation reserved} for this command. */
    <T> CompletableFuture<T> reserving(
        String command, List<String> things, Function<Reservation, CompletableFuture<T>> work) {
      var wants = new Reservation.Wants("`reprise " + command + "`", null, things);
      return Reservation.during(env, Vaults.connect(env, cluster), wants, work);
    }
  }

  /** Runs on the loop. A {@link reprise.model.Failure} becomes its message and exit code. */
  abstract CompletableFuture<Reply> run(Context context);

  @Override
  final Reply reply() {
    Deployment deployment = clusterFolder().load();
    requireRunning(deployment);
    return CommandLoop.run(
        deployment,
        plain -> {
          var watched = new StallWatch(plain.env, deployment, plain.progress);
          return run(new Context(plain.env, plain.cluster, watched, plain.out));
        });
  }

  /** Spares the user the timeouts, when it is plain that no node will answer. */
  private static void requireRunning(Deployment deployment) {
    var processes = new NodeProcesses(deployment.folder(), deployment.settings());
    if (deployment.settings().nodes().stream()
            .allMatch(node -> node.control().isLoopback() && processes.pid(node).isEmpty())
        && CommandLoop.runWithAnyBuild(deployment, it -> StatusCommand.survey(it.env, deployment))
            .stream()
            .allMatch(line -> line.state() == StatusCommand.State.STOPPED)) {
      throw Failure.unreachable(
          "the cluster in " + deployment.folder().path() + " is not running: run `reprise up`");
    }
  }
}
