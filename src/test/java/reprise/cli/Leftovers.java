package reprise.cli;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a command has left for its process's end to stop: connections, files, programs, threads. */
final class Leftovers {
  private static final Pattern JVMS_OWN =
      Pattern.compile("anon_inode:.*|/dev/u?random|/proc/.*|.*\\.jar|.*/modules");
  private static final int LOOKS = 10;

  private final Set<String> openAtFirst;

  Leftovers() throws IOException {
    // The JDK keeps a socket of its own from its first one on.
    SocketChannel.open().close();
    openAtFirst = open();
  }

  /** Empty if there are none. A connection may close a moment after its command has returned. */
  String lasting() throws IOException, ReflectiveOperationException {
    List<String> left = now();
    for (int i = 1; i < LOOKS && !left.isEmpty(); i++) {
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      left = now();
    }
    return String.join(", ", left);
  }

  private List<String> now() throws IOException, ReflectiveOperationException {
    var left = new ArrayList<String>();
    Set<String> open = open();
    open.removeAll(openAtFirst);
    open.stream().filter(it -> !JVMS_OWN.matcher(it).matches()).forEach(left::add);
    try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          if (!Files.readString(thread.resolve("children")).isBlank()) {
            left.add("a program");
          }
        } catch (IOException _) {
          // The thread has just ended.
        }
      }
    }
    threadsIn(containers("ThreadContainers", "root", null))
        .filter(thread -> !thread.equals(Thread.currentThread()))
        .flatMap(
            thread ->
                Stream.of(thread.getStackTrace())
                    .map(String::valueOf)
                    .filter(it -> it.startsWith("reprise."))
                    .limit(1))
        .forEach(left::add);
    return left;
  }

  /** Java lists virtual threads in no public way. */
  private static Stream<Thread> threadsIn(Object container) throws ReflectiveOperationException {
    var threads =
        ((Stream<?>) containers("ThreadContainer", "threads", container)).map(Thread.class::cast);
    for (Object child :
        ((Stream<?>) containers("ThreadContainer", "children", container)).toList()) {
      threads = Stream.concat(threads, threadsIn(child));
    }
    return threads;
  }

  private static Object containers(String type, String method, Object target)
      throws ReflectiveOperationException {
    return Class.forName("jdk.internal.vm." + type).getMethod(method).invoke(target);
  }

  private static Set<String> open() throws IOException {
    var targets = new HashSet<String>();
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : open.toList()) {
        try {
          targets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // It has just been closed.
        }
      }
    }
    return targets;
  }
}
