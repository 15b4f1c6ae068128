package reprise.host;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import reprise.model.Failure;

/**
 * A lock that names its process, and that the system releases however the process ends. So unlike a
 * bare PID file, it never points at a stranger that got the same ID.
 */
public final class PidLock implements AutoCloseable {
  private static final int PID_BYTES = 20;
  private static final long RETRY_NANOS = Duration.ofMillis(20).toNanos();

  /** One byte of the file is locked to exclude others, and one once the file names its holder. */
  private static final int EXCLUDING = 0;

  private static final int NAMED = 1;

  private final FileChannel channel;

  private PidLock(FileChannel channel) {
    this.channel = channel;
  }

  /**
   * Fails with the given message if another process still holds the lock after {@code patience}.
   */
  public static PidLock acquire(Path file, Duration patience, String ifHeld) {
    PrivateFiles.createFolder(PrivateFiles.parent(file));
    long deadline = System.nanoTime() + patience.toNanos();
    try {
      var channel = FileChannel.open(file, Set.of(CREATE, WRITE), PrivateFiles.OWNER_ONLY);
      while (channel.tryLock(EXCLUDING, 1, false) == null) {
        if (System.nanoTime() - deadline > 0) {
          channel.close();
          throw Failure.badInput(ifHeld);
        }
        LockSupport.parkNanos(RETRY_NANOS);
      }
      String pid = Long.toString(ProcessHandle.current().pid());
      String line = pid + " ".repeat(PID_BYTES - 1 - pid.length()) + "\n";
      channel.write(ByteBuffer.wrap(line.getBytes(US_ASCII)), 0);
      channel.lock(NAMED, 1, false);
      return new PidLock(channel);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** The process that holds the lock. It must not be this one, which would lose it by asking. */
  public static OptionalLong holder(Path file) {
    try (var channel = FileChannel.open(file, READ)) {
      if (channel.tryLock(NAMED, 1, true) != null) {
        return OptionalLong.empty();
      }
      var line = ByteBuffer.allocate(PID_BYTES);
      channel.read(line, 0);
      return OptionalLong.of(Long.parseLong(US_ASCII.decode(line.flip()).toString().strip()));
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
