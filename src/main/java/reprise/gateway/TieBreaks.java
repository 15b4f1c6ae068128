package reprise.gateway;

/**
 * The minor parts of one incarnation's order keys in one capture. They grow, no other incarnation
 * makes the same one, and they follow the clock, so that gateways' requests interleave as they
 * came.
 */
public final class TieBreaks {
  private static final int MICROS_PER_TICK = 4;

  /** Nine years in. A clock that is further off must not make the tie-breaks overflow. */
  private static final long LAST_CLOCK_TICK = Long.MAX_VALUE >> (Seat.BITS + 1);

  private final Seat seat;
  private long tick;

  public TieBreaks(Seat seat) {
    this.seat = seat;
  }

  /** {@code micros} counts from the start of the capture. It may stand still or go back. */
  public long next(long micros) {
    tick = Math.max(tick + 1, Math.min(micros / MICROS_PER_TICK, LAST_CLOCK_TICK));
    return seat.mark(Seat.unmarked(tick));
  }
}
