package reprise.postgres.proxy;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import reprise.postgres.raw.ClockJumps;

/**
 * Tells the earliest that the server's clock can have read at a moment of the gateway's own. All
 * workers share one, so that a failure is never dated before the commit that it waited for.
 */
final class ServerClock {
  /** The two clocks may part by one in this many: what NTP slews at most. */
  private static final long DRIFT = 2000;

  private static final long JUMP_MICROS = 1000;

  private record Reading(long clock, long byNanos) {
    long at(long nanos) {
      long elapsed = nanos - byNanos;
      return clock + Math.floorDiv(elapsed - Math.abs(elapsed) / DRIFT, 1000);
    }
  }

  private final AtomicReference<Reading> best;

  ServerClock(long reading, long readByNanos) {
    best = new AtomicReference<>(new Reading(reading, readByNanos));
  }

  long at(long nanos) {
    return Objects.requireNonNull(best.get()).at(nanos);
  }

  /** The least reading that would not show the clock to have been set back. */
  long earliest(long nanos) {
    return at(nanos) - JUMP_MICROS;
  }

  /**
   * How far a reading, which has not been observed yet, shows the clock to have been put forward.
   */
  Optional<ClockJumps.Jump> jumpTo(long clock, long answeredNanos) {
    Reading known = Objects.requireNonNull(best.get());
    long gained = clock - known.at(answeredNanos);
    long drift = 2 * (answeredNanos - known.byNanos) / DRIFT / 1000;
    return gained > ClockJumps.NOTICEABLE_MICROS + drift
        ? Optional.of(new ClockJumps.Jump(known.clock, clock, gained))
        : Optional.empty();
  }

  /**
   * Takes a reading, and returns false if the clock was set back.
   *
   * @param floor what {@link #earliest} gave when the reading was asked for. Others' later readings
   *     say nothing of that moment, since the clock may have been put forward in between.
   */
  boolean observe(long clock, long floor, long answeredNanos) {
    boolean steady = clock >= floor;
    if (!steady || clock > at(answeredNanos)) {
      var next = new Reading(clock, answeredNanos);
      best.updateAndGet(known -> !steady || clock > known.at(answeredNanos) ? next : known);
    }
    return steady;
  }
}
