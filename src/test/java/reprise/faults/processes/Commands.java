package reprise.faults.processes;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PrivateFiles;

/** Runs the real command line, one command at a time, as an operator who does not give up. */
final class Commands implements AutoCloseable {
  static final int KILLED = 128 + 9;
  static final int MOST_TRIES = 30;
  private static final int FAILED = 4;

  private final Path cluster;
  private final Path pidFile;
  private final List<Ran> setbacks = new CopyOnWriteArrayList<>();
  private volatile Running latest;
  private int tries;

  /** While a command runs, {@code command.pid} among the records names it, for outside faults. */
  Commands(Path cluster, Records records) {
    this.cluster = cluster;
    pidFile = records.folder().resolve("command.pid");
  }

  void start(List<String> arguments) {
    List<String> command = Running.repriseWithTestClasses(arguments.toArray(String[]::new));
    command.add("--json");
    latest = new Running(command, cluster, Map.of("REPRISE_CLUSTER", cluster.toString()));
    PrivateFiles.write(pidFile, latest.pid() + "\n");
  }

  Running latest() {
    return latest;
  }

  Ran await() {
    Ran ran = latest.await();
    PrivateFiles.delete(pidFile);
    if (ran.exitCode() == FAILED) {
      setbacks.add(ran);
    }
    return ran;
  }

  /** Runs a command again for as long as it is killed or fails. */
  Ran persist(String... arguments) {
    for (tries = 1; ; tries++) {
      start(List.of(arguments));
      Ran ran = await();
      if (!isCutShort(ran) || tries == MOST_TRIES) {
        return ran;
      }
    }
  }

  /** How often the last {@link #persist} ran its command. */
  int tries() {
    return tries;
  }

  static boolean isCutShort(Ran ran) {
    return ran.exitCode() == KILLED || ran.exitCode() == FAILED;
  }

  /** The commands that gave up by themselves since the last call. */
  List<Ran> takeSetbacks() {
    List<Ran> taken = List.copyOf(setbacks);
    setbacks.removeAll(taken);
    return taken;
  }

  @Override
  public void close() {
    if (latest != null) {
      latest.close();
    }
  }
}
