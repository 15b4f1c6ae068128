package reprise.replay;

import reprise.model.Outcome;
import reprise.model.Request;

/** Which of a capture's results may differ between two replays on equal servers. */
public interface Repeatability {
  /** False if nondeterminism may reach all of every result that is in doubt. */
  boolean sparesRequests();

  /**
   * Whether the table is in doubt, and no known source of nondeterminism reaches its final state.
   */
  boolean spares(String table);

  /**
   * Whether two results of a request in doubt differ where no known source of nondeterminism
   * reaches.
   */
  boolean differ(Request request, Outcome one, Outcome other);

  /**
   * Whether the request runs or depends on code that may have an unknown source of nondeterminism.
   */
  boolean mayHideIn(Request request);

  /** Whether two results are the same, but for the columns that nondeterminism reaches. */
  boolean agree(Request request, Outcome one, Outcome other);
}
