package reprise.host.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import reprise.host.PidLock;
import reprise.model.Failure;

/** Finds and stops the nodes that run on this machine, whatever cluster.toml says by now. */
public record PidFiles(Path folder) {
  private static final String SUFFIX = ".pid";
  private static final Duration GRACE = Duration.ofSeconds(2);
  private static final Duration EXIT_PATIENCE = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(20);

  public Path file(String node) {
    return folder.resolve(node + SUFFIX);
  }

  public Optional<Long> pid(String node) {
    return PidLock.holder(file(node)).stream().boxed().findFirst();
  }

  /** Every node that has a process here. */
  public List<String> running() {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(SUFFIX))
          .map(name -> name.substring(0, name.length() - SUFFIX.length()))
          .filter(node -> pid(node).isPresent())
          .sorted()
          .toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Stops those of the nodes that run, paused ones too, and returns them once they are gone. */
  public List<String> stop(List<String> nodes) {
    List<String> running = running(nodes);
    running.forEach(node -> process(node).ifPresent(ProcessHandle::destroy));
    List<String> left = awaitGone(running, GRACE);
    left.forEach(node -> process(node).ifPresent(ProcessHandle::destroyForcibly));
    left = awaitGone(left, EXIT_PATIENCE);
    if (!left.isEmpty()) {
      throw Failure.failed("cannot stop " + left.getFirst());
    }
    return running;
  }

  private Optional<ProcessHandle> process(String node) {
    return pid(node).flatMap(ProcessHandle::of);
  }

  private List<String> running(List<String> nodes) {
    return nodes.stream().filter(node -> pid(node).isPresent()).toList();
  }

  private List<String> awaitGone(List<String> nodes, Duration patience) {
    long start = System.nanoTime();
    List<String> left = running(nodes);
    while (!left.isEmpty() && System.nanoTime() - start < patience.toNanos()) {
      LockSupport.parkNanos(POLL.toNanos());
      left = running(left);
    }
    return left;
  }
}
