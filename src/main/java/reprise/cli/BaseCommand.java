package reprise.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import reprise.host.deploy.ClusterFolder;

/** A command that ends with a reply, which is printed as text or as JSON. */
abstract class BaseCommand implements Callable<Integer> {
  /**
   * What a command prints when it ends.
   *
   * @param json printed under {@code --json}
   * @param text printed otherwise
   */
  record Reply(int exitCode, Object json, String text) {
    /** For a command that has printed its output itself. */
    static final Reply STREAMED = new Reply(0, "", "");
  }

  @Spec private CommandSpec spec;

  /** Does the work. A {@link reprise.model.Failure} becomes its message and exit code. */
  abstract Reply reply();

  final ClusterFolder clusterFolder() {
    return new ClusterFolder(shared().cluster);
  }

  final boolean wantsJson() {
    return shared().json;
  }

  @Override
  public final Integer call() {
    return Output.print(reply(), wantsJson());
  }

  private Main shared() {
    return (Main) spec.root().userObject();
  }
}
