package reprise.postgres.capture.production;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import reprise.postgres.connection.Database;

/**
 * Slows a scan of production while its clients queue up. At a given rate, the number of busy
 * sessions grows with their latency. So after each piece a reader waits for that number to come
 * back near its lowest average. One reader then goes on, and the others join one by one.
 */
final class Throttle {
  /** A shorter scan is over before clients suffer, and may be racing a schema change. */
  private static final Duration UNTHROTTLED = Duration.ofSeconds(1);

  private static final Duration LOOK = Duration.ofMillis(50);
  private static final int FIRST_LOOKS = 4;
  private static final int LOOKS_AVERAGED = 16;
  private static final Duration CALM_FOR_A_READER = Duration.ofSeconds(3);
  private static final Duration LONGEST_REST = Duration.ofSeconds(15);

  /**
   * A reader rests at most this many times as long as it has worked, so that a scan always ends.
   */
  private static final int MOST_REST = 15;

  /** Any user may see these columns. */
  private static final String BUSY =
      "SELECT count(*) FROM pg_stat_activity WHERE coalesce(backend_xmin, backend_xid) IS NOT NULL"
          + " AND usesysid IS NOT NULL AND NOT starts_with(application_name, 'reprise ')";

  private final LongSupplier busy;
  private final LongSupplier clock;
  private final LongConsumer sleep;
  private final long began;
  private long lookedAt;
  private long looks;
  private double average;
  private double lowestAverage;
  private boolean crowded;
  private boolean wasCrowded;
  private long crowdedAt;
  private int readers;

  /** {@code clock} and {@code sleep} are in nanoseconds. */
  Throttle(LongSupplier busy, LongSupplier clock, LongConsumer sleep) {
    this.busy = busy;
    this.clock = clock;
    this.sleep = sleep;
    began = clock.getAsLong();
    while (looks < FIRST_LOOKS) {
      look();
    }
  }

  static Throttle of(Database present) {
    return new Throttle(() -> present.number(BUSY), System::nanoTime, LockSupport::parkNanos);
  }

  /** Reads a piece, and rests after it, with no lock held. */
  void run(Runnable piece) {
    while (!enter()) {
      sleep.accept(LOOK.toNanos());
    }
    try {
      readAndRest(piece);
    } finally {
      leave();
    }
  }

  private synchronized boolean enter() {
    long calm = clock.getAsLong() - crowdedAt;
    if (wasCrowded && readers > calm / CALM_FOR_A_READER.toNanos()) {
      return false;
    }
    readers++;
    return true;
  }

  private synchronized void leave() {
    readers--;
  }

  private void readAndRest(Runnable piece) {
    long start = clock.getAsLong();
    piece.run();
    long end = clock.getAsLong();
    long most = Math.min(MOST_REST * (end - start), LONGEST_REST.toNanos());
    while (isCrowded() && clock.getAsLong() - end < most) {
      sleep.accept(LOOK.toNanos());
    }
  }

  private synchronized boolean isCrowded() {
    if (clock.getAsLong() - lookedAt >= LOOK.toNanos()) {
      look();
    }
    return crowded;
  }

  private void look() {
    long now = busy.getAsLong();
    lookedAt = clock.getAsLong();
    average += (now - average) / Math.min(++looks, LOOKS_AVERAGED);
    lowestAverage = looks <= FIRST_LOOKS ? average : Math.min(lowestAverage, average);
    crowded = now > 2 * lowestAverage + 4 && lookedAt - began >= UNTHROTTLED.toNanos();
    if (crowded) {
      wasCrowded = true;
      crowdedAt = lookedAt;
    }
  }
}
