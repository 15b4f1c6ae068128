package reprise.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.Exec;
import reprise.host.deploy.NodeProcesses;

@Command(name = "node", description = "Run one node of cluster.toml in the foreground.")
final class NodeCommand extends BaseCommand {
  @Parameters(paramLabel = "NAME", description = "The node's name in cluster.toml.")
  private String name;

  @Mixin private JavaOptions java;

  /** The role decides the heap and the collector, so this JVM makes way for one that has them. */
  @Override
  Reply reply() {
    Deployment deployment = clusterFolder().forWriting().load();
    var processes = new NodeProcesses(deployment.folder(), deployment.settings());
    throw Exec.replaceProcess(
        processes.command(NodeMain.class, deployment.settings().entry(name), java.flags()));
  }
}
