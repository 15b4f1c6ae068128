package reprise.postgres.gateway.statement;

/** How often a query's result changes for the same arguments, by pairs of its runs. */
public final class ChangeRate {
  /** Runs that lie further apart may hide several changes. */
  private static final double MOST_APART_SECONDS = 2;

  private static final double MEMORY_SECONDS = 200;

  /** It begins with a guess of one change in 20 s. */
  private double changes = 0.05;

  private double seconds = 1;

  public void note(long apartNanos, boolean changed) {
    double apart = apartNanos / 1e9;
    if (apart >= 0 && apart < MOST_APART_SECONDS) {
      double kept = seconds > MEMORY_SECONDS ? 0.5 : 1;
      changes = kept * changes + (changed ? 1 : 0);
      seconds = kept * seconds + apart;
    }
  }

  public double perSecond() {
    return changes / seconds;
  }
}
