package reprise.cli;

import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Option;

/** The option of the commands that start nodes. */
final class JavaOptions {
  @Option(
      names = "--java-options",
      paramLabel = "FLAGS",
      description = "More JVM flags for the nodes that start. Default: REPRISE_NODE_JAVA_OPTIONS.")
  private String flags = Main.environment("REPRISE_NODE_JAVA_OPTIONS", "");

  List<String> flags() {
    return Arrays.stream(flags.split("\\s+")).filter(flag -> !flag.isEmpty()).toList();
  }
}
