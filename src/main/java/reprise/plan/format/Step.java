package reprise.plan.format;

import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Outcome;
import reprise.model.Request;

/**
 * A node of the graph, as replay needs it.
 *
 * @param position a request's ID. A join node has the ID of the first request that it holds back.
 *     Positions grow within a session, and never fall within a lane.
 * @param session negative for a join node, whose session is the chain of joins on one object
 * @param predecessors pairs of (session, position), each met once that session has finished its
 *     step at that position, or the {@linkplain #snapshotOf snapshot node} of that step. The
 *     session's own order is implied.
 * @param work null for a join node
 */
public record Step(long position, long session, long[] predecessors, @Nullable Work work) {
  public static final int LANES = 1024;

  /** Chains of joins that belong to no object: a plan by segment's two fences, and placeholders. */
  public static final long FENCE = -1;

  public static final long SCHEMA_FENCE = -2;
  public static final long PLACEHOLDERS = -3;

  /**
   * A request without its stamps, and an expected outcome without its sample.
   *
   * @param snapshotNode whether the step is two nodes. The first has the step's predecessors, and
   *     finishes once the snapshot has been taken. The second is the rest of the request.
   */
  public record Work(
      Request.Kind kind,
      boolean opens,
      boolean closes,
      boolean lastOfSession,
      long startMicros,
      Call call,
      Outcome expected,
      Request.Check check,
      boolean snapshotNode) {
    public Work(
        Request.Kind kind,
        boolean opens,
        boolean closes,
        boolean lastOfSession,
        long startMicros,
        Call call,
        Outcome expected,
        Request.Check check) {
      this(kind, opens, closes, lastOfSession, startMicros, call, expected, check, false);
    }

    /** A call that a replay adds, and that neither opens nor closes a transaction. */
    public static Work auxiliary(Call call, Outcome expected) {
      return new Work(
          Request.Kind.AUXILIARY, false, false, false, 0, call, expected, Request.Check.EXACT);
    }
  }

  /** What stands for a request's snapshot node among positions. */
  public static long snapshotOf(long position) {
    return -position;
  }

  public static boolean isSnapshot(long position) {
    return position < 0;
  }

  /** The position of the step that a node is part of. */
  public static long stepOf(long position) {
    return Math.abs(position);
  }

  /** Grows along a session, in which a snapshot node comes just before its request. */
  public static long rank(long position) {
    return 2 * stepOf(position) - (isSnapshot(position) ? 1 : 0);
  }

  public static long ofRank(long rank) {
    return rank % 2 == 0 ? rank / 2 : snapshotOf(rank / 2 + 1);
  }

  /** The lane that holds a session's steps. Part of the plan format. */
  public static int laneOf(long session) {
    return (int) ((session * 0x9E3779B97F4A7C15L) >>> 54);
  }
}
