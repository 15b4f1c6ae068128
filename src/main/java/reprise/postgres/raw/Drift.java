package reprise.postgres.raw;

/** How far the server's clock and another machine's steady one can part, short of a jump. */
public final class Drift {
  /** What NTP slews at most. */
  private static final long ONE_IN = 2000;

  private Drift() {}

  /** In either direction, and in the unit of the time that has passed. */
  public static long within(long elapsed) {
    return elapsed / ONE_IN;
  }

  /** Between an estimate that allows for it in one direction, and a clock that goes the other. */
  public static long bothWays(long elapsed) {
    return within(2 * elapsed);
  }
}
