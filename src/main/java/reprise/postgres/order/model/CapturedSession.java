package reprise.postgres.order.model;

import reprise.postgres.raw.SessionState;

/** A captured session. Each stage of the ordering pass keeps its own state of it apart. */
public final class CapturedSession {
  public final long id;

  /** As it was when the capture met it. */
  public final SessionState state;

  public final SessionTotals totals = new SessionTotals();

  public CapturedSession(long id, SessionState state) {
    this.id = id;
    this.state = state;
  }
}
