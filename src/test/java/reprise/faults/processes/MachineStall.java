package reprise.faults.processes;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Measures the time that the machine itself takes from a thread that only naps. */
final class MachineStall implements AutoCloseable {
  private static final long NAP_NANOS = Duration.ofMillis(10).toNanos();

  private record Delay(long end, long nanos) {}

  private final long windowNanos;
  private final CompletableFuture<Long> worst;
  private volatile boolean over;

  MachineStall(Duration window) {
    windowNanos = window.toNanos();
    worst =
        CompletableFuture.supplyAsync(
            this::probe, task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Ends the measurement, and gives the most that was lost within one window. */
  Duration worst() {
    close();
    return Duration.ofNanos(worst.join());
  }

  @Override
  public void close() {
    over = true;
  }

  private long probe() {
    var recent = new ArrayDeque<Delay>();
    long most = 0;
    while (!over) {
      long start = System.nanoTime();
      LockSupport.parkNanos(NAP_NANOS);
      long end = System.nanoTime();
      // A quiet machine also wakes a thread a little late, which excuses nothing.
      if (end - start > NAP_NANOS * 3 / 2) {
        recent.add(new Delay(end, end - start - NAP_NANOS));
        recent.removeIf(delay -> end - delay.end > windowNanos);
        most = Math.max(most, recent.stream().mapToLong(Delay::nanos).sum());
      }
    }
    return most;
  }
}
