package reprise.postgres.gateway.record;

import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.sql.text.Verb;

/** Tells where a probe beside a statement changes nothing, as its session stands now. */
record ProbeRules(StatementShapes.Shape shape, SessionLog sessionLog, ReportedSettings reported) {
  boolean isProbed() {
    return (shape.verb().isProbed()
            || (shape.verb() == Verb.MAINTENANCE && sessionLog.inBlock)
            || (shape.setsConstraints() && sessionLog.transaction.hasWritten()))
        && !sessionLog.transaction.isAborted()
        && !shape.isEmpty()
        && !isMisplacedCursor();
  }

  /**
   * A cursor's query may write. Before a transaction's first probe it has only held cursors, which
   * have run.
   */
  boolean isProbedBehind() {
    ProbedTransaction transaction = sessionLog.transaction;
    return shape.fetches() && !transaction.needsFirstProbe() && !transaction.isAborted();
  }

  /** Some commands read nothing, and still fix a REPEATABLE READ transaction's snapshot. */
  boolean fixesSnapshotUnprobed() {
    ProbedTransaction transaction = sessionLog.transaction;
    boolean takes =
        (shape.mayStandAlone() || transaction.owesProbe())
            ? sessionLog.inBlock
            : shape.onlyTakesASnapshot();
    return takes && transaction.needsFirstProbe() && !transaction.isAborted();
  }

  /** It fails for want of a block, unless a probe has opened an implicit one. */
  private boolean isMisplacedCursor() {
    return !sessionLog.inBlock
        && shape.tokens().is(0, "declare")
        && !shape.tokens().has("with", "hold");
  }

  /** From PostgreSQL 18 on, a probe ahead of such a call would make its COMMIT an error. */
  boolean mustComeFirst() {
    return shape.mayCommit() && !sessionLog.inBlock && reported.isAtLeast(18);
  }
}
