package reprise.plan.read;

import java.util.List;
import reprise.model.Request;

/**
 * A captured request, and why it should have returned what it did.
 *
 * @param path IDs from the last commit before it on what it read, to the request itself. Each step
 *     is an edge of the plan or goes forward in one session. Join nodes have no request.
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
  /** A node on the path. A join node has a negative session and an empty statement. */
  public record Hop(long id, long session, String statement) {}
}
