package reprise.host;

import java.time.Duration;

/**
 * Decides whether an idle loop polls or sleeps. Waking a thread costs several loopback hops, so
 * while input keeps coming soon, the loop polls for it. But on a busy machine a polling thread
 * waits out the time slices of others, where a sleeping one is woken at once, so there it stops
 * polling.
 */
final class Polling {
  /** A yield that takes this long gave the core to a thread with real work. */
  private static final long CROWDED_NANOS = Duration.ofMillis(1).toNanos();

  /** One slow yield may be a pause of the collector. A crowd gives the next within this time. */
  private static final long REPEAT_NANOS = Duration.ofMillis(10).toNanos();

  /** After that, polling rests this many times as long, which bounds the share of time lost. */
  private static final int REST_FACTOR = 50;

  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(1).toNanos();

  private final long windowNanos;
  private long lastBusy = System.nanoTime();
  private long restUntil = lastBusy;
  private boolean on;

  Polling(Duration window) {
    windowNanos = window.toNanos();
  }

  boolean isOn() {
    return on;
  }

  /** After a turn that did something, for input that was there at {@code woken}. */
  void busy(long woken) {
    on = woken - lastBusy < windowNanos && woken - restUntil > 0;
    lastBusy = System.nanoTime();
  }

  /** After a turn that found nothing to do. */
  @SuppressWarnings("ThreadPriorityCheck") // The yield is for speed: nothing relies on it.
  void idle(long now) {
    on &= now - lastBusy < windowNanos;
    if (on) {
      Thread.yield();
      long lost = System.nanoTime() - now;
      if (lost > CROWDED_NANOS) {
        on = now - restUntil >= REPEAT_NANOS;
        restUntil = now + (on ? lost : Math.min(lost * REST_FACTOR, LONGEST_REST_NANOS));
      }
    }
  }
}
