package reprise.postgres.base;

/**
 * How a capture's clients used their sessions, where a replay does otherwise. The times are the
 * longest, in milliseconds.
 */
public record Usage(
    long idle, long idleInTransaction, long transaction, long serializableSessions) {
  public static final Usage NONE = new Usage(0, 0, 0, 0);

  /** That of a capture before format 4, which any timeout may have cut short. */
  public static final Usage UNKNOWN = new Usage(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, 0);

  public Usage and(Usage other) {
    return new Usage(
        Math.max(idle, other.idle),
        Math.max(idleInTransaction, other.idleInTransaction),
        Math.max(transaction, other.transaction),
        serializableSessions + other.serializableSessions);
  }
}
