package reprise.postgres.order.model;

/**
 * What a session has done in all. Assembly writes it, and runs ahead of the order. So later stages
 * may read it only once the session has ended, or the streams have.
 */
public final class SessionTotals {
  public final UsageMeter meter = new UsageMeter();
  public final LockCalls lockCalls = new LockCalls();

  /** Whether it has taken any. */
  public boolean advisoryLocks;

  /** Whether one of those may have outlasted its transaction. */
  public boolean keptAdvisoryLocks;
}
