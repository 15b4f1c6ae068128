package reprise.plan.read;

import java.util.List;
import reprise.model.Request;

/**
 * A captured request, and why it should have returned what it did.
 *
 * @param path IDs from the last commit before it on what it read, to the request itself. Each step
 *     is an edge of the plan or goes forward in one session. Join and snapshot nodes are no
 *     requests.
 * @param fromBase true if there is no such commit
 * @param transaction the ID of the request that opened this request's transaction
 * @param sourceTransaction the same for the commit that starts the path, or 0 if there is none
 */
public record Trace(
    long id,
    Request request,
    List<Hop> path,
    boolean fromBase,
    long transaction,
    long sourceTransaction) {
  /** A node on the path. A join or snapshot node has a negative session and no statement. */
  public record Hop(long id, long session, String statement) {
    /** In place of the session of a snapshot node. */
    public static final long SNAPSHOT = Long.MIN_VALUE;
  }
}
