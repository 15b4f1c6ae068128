package reprise.cli;

import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Option;

/** The option of the commands that start nodes. */
final class JavaOptions {
  // This and its variable let nodes be profiled or tuned. Off, since Sizing has chosen the flags by
  // measurement. Set it for an agent or a log of collections. See journal/node-processes.md.
  @Option(
      names = "--java-options",
      paramLabel = "FLAGS",
      description = "More JVM flags for the nodes that start. Default: REPRISE_NODE_JAVA_OPTIONS.")
  private String flags = Main.environment("REPRISE_NODE_JAVA_OPTIONS", "");

  List<String> flags() {
    return Arrays.stream(flags.split("\\s+")).filter(flag -> !flag.isEmpty()).toList();
  }
}
