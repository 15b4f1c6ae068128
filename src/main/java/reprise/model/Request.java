package reprise.model;

import java.util.List;

/**
 * One captured request.
 *
 * @param session not negative, and unique in the capture
 * @param opens true for the first request of a transaction, an autocommit statement included
 * @param closes true if no transaction is open after it: a commit, a rollback, an autocommit read
 *     or a failed autocommit write
 * @param startMicros when it arrived, from the start of the capture
 * @param touches its stamp: what orders it against other sessions. The request that opens a
 *     snapshot reads everything that is read or written under it. A commit writes what it changed.
 *     One that lost a conflict reads that instead.
 * @param reads what this statement itself depended on. It makes no edges, and explains mismatches.
 * @param snapshotNode whether its snapshot is a node of its own in the plan, so that later commits
 *     need not wait for the rest of it
 */
public record Request(
    OrderKey key,
    long session,
    Kind kind,
    boolean opens,
    boolean closes,
    long startMicros,
    Call call,
    List<Touch> touches,
    List<Touch> reads,
    Outcome outcome,
    Check check,
    boolean snapshotNode) {
  public static final long SLOW_MICROS = 10_000;
  private static final long SLOW_SCAN_MICROS = 1_000;

  public Request(
      OrderKey key,
      long session,
      Kind kind,
      boolean opens,
      boolean closes,
      long startMicros,
      Call call,
      List<Touch> touches,
      List<Touch> reads,
      Outcome outcome,
      Check check) {
    this(
        key,
        session,
        kind,
        opens,
        closes,
        startMicros,
        call,
        touches,
        reads,
        outcome,
        check,
        false);
  }

  /**
   * Gives a slow read a snapshot node. A quick one would gain less than the node costs. The caller
   * vouches that no commit can change the result once the snapshot has been taken.
   */
  public Request splitIfSlow() {
    boolean slow =
        outcome.micros() >= SLOW_MICROS
            || (outcome.micros() >= SLOW_SCAN_MICROS
                && reads.stream().anyMatch(read -> read.low() != read.high()));
    return slow
            && kind == Kind.READ
            && !outcome.failed()
            && !touches.isEmpty()
            && touches.stream().allMatch(touch -> touch.mode() == Touch.Mode.READ)
        ? new Request(
            key,
            session,
            kind,
            opens,
            closes,
            startMicros,
            call,
            touches,
            reads,
            outcome,
            check,
            true)
        : this;
  }

  /** What the request does. An autocommit write is a write and a commit. */
  public enum Kind {
    READ,
    WRITE,
    COMMIT,
    ROLLBACK,
    /** A step that replay needs and no client sent. It has an ID, and is not counted. */
    AUXILIARY
  }

  /** How a replay's outcome is judged against the captured one. */
  public enum Check {
    EXACT,
    /**
     * Which rows come back may be the database's choice, as with LIMIT and no order. Another number
     * of rows is a mismatch.
     */
    ROW_COUNT,
    /**
     * It failed from outside the data, as by a cancel. Replay repeats the effect only, unless the
     * back end finds that the test database would {@linkplain Outcome#isRefusal refuse} it.
     */
    INTERRUPTED,
    /**
     * It may not be repeatable. It matches if it returns what it did in production. The back end
     * marks another result as undecided if the request's doubts can explain it.
     */
    UNDECIDABLE
  }
}
