package reprise.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import reprise.host.deploy.NodeProcesses;

/** Work that is done once: when this is closed, or else when the process exits. */
public final class Cleanup implements AutoCloseable {
  /** Nothing is written to its input, which ends when this process does. */
  private static final String WATCH = "read -r _; exec \"$@\"";

  private final Runnable work;
  private final Process watcher;
  private boolean done;

  /** A process that is killed can do no work, so another then runs the command {@code ifKilled}. */
  public Cleanup(Runnable work, List<String> ifKilled) {
    this.work = work;
    var command = new ArrayList<>(List.of(NodeProcesses.DETACH, "sh", "-c", WATCH, "sh"));
    command.addAll(ifKilled);
    try {
      watcher =
          new ProcessBuilder(command)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  @Override
  public synchronized void close() {
    if (!done) {
      done = true;
      work.run();
      watcher.toHandle().destroyForcibly();
    }
  }
}
