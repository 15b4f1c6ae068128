package reprise.cli;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Progress;

/** A command that works on a running cluster, from an event loop of its own. */
abstract class ClusterCommand implements Callable<Integer> {
  /**
   * What a command prints when it ends.
   *
   * @param json printed under {@code --json}
   * @param text printed otherwise
   */
  record Reply(int exitCode, Object json, String text) {}

  /** {@code out} is standard output, for commands that stream lines. */
  record Context(Env env, Cluster cluster, Progress progress, java.io.PrintWriter out) {}

  /** Runs on the loop. A {@link reprise.model.Failure} becomes its message and exit code. */
  abstract CompletableFuture<Reply> run(Context context);

  @Override
  public final Integer call() {
    throw new UnsupportedOperationException("not built yet");
  }
}
