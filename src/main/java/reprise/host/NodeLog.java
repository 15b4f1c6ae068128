package reprise.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's standard error, written by a thread of its own, so that a slow disk or a stalled reader
 * holds up no event loop. What does not fit its buffer is dropped, and the log then says how much.
 */
public final class NodeLog extends OutputStream implements Executor {
  static final int BUFFER_BYTES = 1 << 20;

  /** What a waiting write holds besides its bytes. */
  private static final int WRITE_OVERHEAD = 100;

  private static final Duration LAST_WORDS_TIME = Duration.ofSeconds(2);

  private final PrintStream target;
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log").daemon().factory());
  private final Semaphore room = new Semaphore(BUFFER_BYTES);
  private final AtomicLong dropped = new AtomicLong();

  NodeLog(PrintStream target) {
    this.target = target;
  }

  /** Takes the place of {@link System#err}. */
  public static NodeLog install() {
    var log = new NodeLog(System.err);
    System.setErr(new PrintStream(log, true, UTF_8));
    return log;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (!room.tryAcquire(length + WRITE_OVERHEAD)) {
      dropped.addAndGet(length);
      return;
    }
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    writer.execute(
        () -> {
          target.writeBytes(copy);
          room.release(length + WRITE_OVERHEAD);
          if (room.availablePermits() == BUFFER_BYTES && dropped.get() > 0) {
            target.println("the log fell behind, and lacks " + dropped.getAndSet(0) + " bytes");
          }
        });
  }

  /** Runs the work between two writes. */
  @Override
  public void execute(Runnable work) {
    writer.execute(work);
  }

  /** Waits a short while for what is buffered, before the process ends. */
  public void drain() {
    CompletableFuture.runAsync(target::flush, writer)
        .completeOnTimeout(null, LAST_WORDS_TIME.toMillis(), MILLISECONDS)
        .join();
  }
}
