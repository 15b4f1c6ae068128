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
 *     step at that position. The session's own order is implied.
 * @param work null for a join node
 */
public record Step(long position, long session, long[] predecessors, @Nullable Work work) {
  public static final int LANES = 1024;

  /** A request without its stamps, and an expected outcome without its sample. */
  public record Work(
      Request.Kind kind,
      boolean opens,
      boolean closes,
      boolean lastOfSession,
      long startMicros,
      Call call,
      Outcome expected,
      Request.Check check) {}

  /** The lane that holds a session's steps. Part of the plan format. */
  public static int laneOf(long session) {
    return (int) ((session * 0x9E3779B97F4A7C15L) >>> 54);
  }
}
