package reprise.postgres.proxy;

import reprise.postgres.text.Verb;

/** Tells where a probe beside a statement changes nothing, as its session stands now. */
record ProbeRules(Shapes.Shape shape, Diary diary, ReportedSettings reported) {
  boolean isProbed() {
    return (shape.verb().isProbed()
            || (shape.verb() == Verb.MAINTENANCE && diary.inBlock)
            || (shape.setsConstraints() && diary.transaction.hasWritten()))
        && !diary.transaction.isAborted()
        && !shape.isEmpty()
        && !isStrayCursor();
  }

  /** Some commands read nothing, and still fix a REPEATABLE READ transaction's snapshot. */
  boolean fixesSnapshotUnprobed() {
    OpenTransaction transaction = diary.transaction;
    boolean takes =
        (shape.mayStandAlone() || transaction.owesProbe())
            ? diary.inBlock
            : shape.onlyTakesASnapshot();
    return takes && transaction.needsFirstProbe() && !transaction.isAborted();
  }

  /** It fails for want of a block, unless a probe has opened an implicit one. */
  private boolean isStrayCursor() {
    return !diary.inBlock && shape.tokens().is(0, "declare") && !shape.tokens().has("with", "hold");
  }

  /** From PostgreSQL 18 on, a probe ahead of such a call would make its COMMIT an error. */
  boolean mustComeFirst() {
    return shape.mayCommit() && !diary.inBlock && reported.isAtLeast(18);
  }
}
