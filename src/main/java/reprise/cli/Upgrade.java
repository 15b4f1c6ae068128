package reprise.cli;

import java.util.List;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.NodeProcesses;
import reprise.model.Failure;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/**
 * Moves a running cluster to this build, and cuts no client off. Between captures a production
 * gateway serves without the other nodes, so those go first. A new gateway needs the new recorders.
 */
final class Upgrade {
  private Upgrade() {}

  /** Stops this machine's nodes of other builds, apart from production's gateways. */
  static void stopOldNodes(Deployment deployment) {
    List<Node> old =
        ofOtherBuilds(
            deployment,
            CommandLoop.runWithAnyBuild(
                deployment, context -> StatusCommand.survey(context.env(), deployment)));
    List<Node> stopping =
        old.stream().filter(it -> NodeProcesses.isHere(it) && !servesProduction(it)).toList();
    List<String> risks =
        old.isEmpty() ? List.of() : new RecordingGuard(deployment.folder(), false).risks();
    if (!risks.isEmpty()) {
      throw Failure.refused(
          "no node was upgraded, because %s: stop the capture with the old build"
              .formatted(String.join(", ", risks)));
    }
    DownCommand.stop(deployment.folder(), stopping);
  }

  /** What is left to do, in words. */
  static String nextSteps(Deployment deployment, List<StatusCommand.Line> lines) {
    List<Node> old = ofOtherBuilds(deployment, lines);
    if (old.isEmpty()) {
      return "No node runs another build.\n";
    }
    return "Still on another build: %s.\n"
            .formatted(String.join(", ", old.stream().map(Node::name).toList()))
        + (old.stream().allMatch(Upgrade::servesProduction)
            ? "For each in turn, run `reprise drain NAME`, and then `reprise up --upgrade`.\n"
            : "Run `reprise up --upgrade` on their machines, before you drain any gateway.\n");
  }

  private static List<Node> ofOtherBuilds(Deployment deployment, List<StatusCommand.Line> lines) {
    return lines.stream()
        .filter(line -> line.detail().endsWith(RpcClient.OTHER_BUILD))
        .map(line -> deployment.settings().entry(line.name()).node())
        .toList();
  }

  private static boolean servesProduction(Node node) {
    return node.role() == Node.Role.GATEWAY && node.side() == Node.Side.PRODUCTION;
  }
}
