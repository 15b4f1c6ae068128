package reprise.postgres.connection;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;

/**
 * Ends work on a server that has stopped answering. Keepalives do not notice that if its kernel
 * still runs, and a query may take hours, so a {@link LinkWatch} asks over another connection.
 */
public final class Standstill {
  private static final Duration BETWEEN_CUTS = Duration.ofMillis(200);

  /** This process's links, each with its server. One drops out once its owner has let go of it. */
  private static final Map<Link, ServerUrl> LINKS =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** A connection, or a program that has one. */
  public interface Link {
    /** Makes its present wait for the server fail. */
    void cut();
  }

  private Standstill() {}

  public static void note(Link link, ServerUrl url) {
    LINKS.put(link, url);
  }

  /** Does the work, on whichever links. It fails once the server is silent for two minutes. */
  public static <T> T bound(ServerUrl url, Supplier<T> work) {
    try (var watch = LinkWatch.ofServer(url, () -> keepCutting(url))) {
      try {
        return work.get();
      } finally {
        watch.requireLink();
      }
    }
  }

  /** The work's clean-up would wait too. The watch's end interrupts this. */
  private static void keepCutting(ServerUrl url) {
    try {
      while (true) {
        linksTo(url).forEach(Link::cut);
        Thread.sleep(BETWEEN_CUTS);
      }
    } catch (InterruptedException ended) {
      // So has the work.
    }
  }

  private static List<Link> linksTo(ServerUrl url) {
    synchronized (LINKS) {
      return LINKS.entrySet().stream()
          .filter(it -> url.addresses().contains(it.getValue().address()))
          .map(Map.Entry::getKey)
          .toList();
    }
  }
}
