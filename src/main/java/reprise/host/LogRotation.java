package reprise.host;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file that standard error appends to. It is copied and cut, and not renamed, since the
 * JVM itself writes its last words to the open file.
 */
public final class LogRotation {
  static final long LIMIT = 8 << 20;
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private LogRotation() {}

  /** It rotates on the log's own thread, so no line falls between the copy and the cut. */
  public static void start(Path file, NodeLog log) {
    log.execute(
        () -> {
          try {
            rotateIfFull(file);
          } catch (IOException error) {
            LoggerFactory.getLogger(LogRotation.class).warn("cannot rotate: {}", "" + error);
          }
          CompletableFuture.delayedExecutor(INTERVAL.toMillis(), MILLISECONDS)
              .execute(() -> start(file, log));
        });
  }

  static void rotateIfFull(Path log) throws IOException {
    if (log.toFile().length() >= LIMIT) {
      Files.copy(log, Path.of(log + ".1"), REPLACE_EXISTING);
      try (var file = FileChannel.open(log, WRITE)) {
        file.truncate(0);
      }
    }
  }
}
