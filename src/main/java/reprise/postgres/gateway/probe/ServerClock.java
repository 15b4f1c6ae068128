package reprise.postgres.gateway.probe;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Drift;

/**
 * Tells the earliest that the server's clock can have read at a moment of the gateway's own. All
 * workers share one, so that a failure is never dated before the commit that it waited for.
 */
public final class ServerClock {
  private static final long JUMP_MICROS = 1000;

  /** {@code leap} is the last time that a reading raised the estimate by more than a little. */
  private record Reading(long clock, long byNanos, @Nullable Leap leap) {
    Reading then(long later, long nanos) {
      return new Reading(
          later, nanos, later > at(nanos) + JUMP_MICROS ? new Leap(nanos, this) : leap);
    }

    long at(long nanos) {
      long elapsed = nanos - byNanos;
      return clock + Math.floorDiv(elapsed - Drift.within(Math.abs(elapsed)), 1000);
    }
  }

  private record Leap(long nanos, Reading from) {}

  private final AtomicReference<Reading> best;

  public ServerClock(long reading, long readByNanos) {
    best = new AtomicReference<>(new Reading(reading, readByNanos, null));
  }

  public long at(long nanos) {
    return Objects.requireNonNull(best.get()).at(nanos);
  }

  /** The least reading that would not show the clock to have been set back. */
  public long earliest(long nanos) {
    return at(nanos) - JUMP_MICROS;
  }

  /** As {@link #earliest}, without the forward jumps that were seen after an earlier moment. */
  public long earliestAsKnownAt(long knownNanos, long nanos) {
    Reading known = Objects.requireNonNull(best.get());
    while (known.leap != null && known.leap.nanos - knownNanos > 0) {
      known = known.leap.from;
    }
    return known.at(nanos) - JUMP_MICROS;
  }

  /**
   * How far a reading, which has not been observed yet, shows the clock to have been put forward.
   */
  public Optional<ClockJumps.Jump> jumpTo(long clock, long answeredNanos) {
    Reading known = Objects.requireNonNull(best.get());
    long gained = clock - known.at(answeredNanos);
    long drift = Drift.bothWays(answeredNanos - known.byNanos) / 1000;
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
  public boolean observe(long clock, long floor, long answeredNanos) {
    boolean steady = clock >= floor;
    if (!steady || clock > at(answeredNanos)) {
      best.updateAndGet(
          known ->
              !steady || clock > known.at(answeredNanos)
                  ? known.then(clock, answeredNanos)
                  : known);
    }
    return steady;
  }
}
