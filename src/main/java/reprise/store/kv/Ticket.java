package reprise.store.kv;

/**
 * Names one request of a replay, so that it takes effect once.
 *
 * @param trial for a commit that learns whether it would win, and writes nothing
 */
public record Ticket(long attempt, long position, boolean trial) {
  public Ticket(long attempt, long position) {
    this(attempt, position, false);
  }
}
