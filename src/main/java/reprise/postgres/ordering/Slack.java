package reprise.postgres.ordering;

import java.util.ArrayDeque;

/**
 * Keeps the order some way behind the horizon. No horizon covers an idle session, whose gateway may
 * hear late that it has ended and freed its advisory locks.
 */
final class Slack {
  private static final long LEAST_MICROS = 1_000_000;
  private static final int MOST_BLOCKS = 60;
  private static final int MOST_STATEMENTS = 20_000;

  private record Mark(long horizon, long statements) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private long statements;
  private boolean advisoryLocks;

  void count(Transaction transaction) {
    for (Action action : transaction.actions) {
      statements++;
      advisoryLocks |= action.footprint.effects.takesAdvisoryLocks();
    }
  }

  /** Takes each block's horizon, and says how far the order may go. */
  long behind(long horizon) {
    if (!advisoryLocks) {
      return horizon;
    }
    marks.addLast(new Mark(horizon, statements));
    while (marks.size() > MOST_BLOCKS
        || statements - marks.getFirst().statements > MOST_STATEMENTS) {
      marks.removeFirst();
    }
    return Math.min(marks.getFirst().horizon, horizon - LEAST_MICROS);
  }
}
