package reprise.postgres.order.model;

import java.util.Set;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.raw.Snapshot;

/**
 * Follows the order on the stamping thread. Every tracker hears of every event, in this order for a
 * transaction: {@link #opened}, {@link #began} and {@link #addDoubts} for each statement, {@link
 * #closed}, {@link #released}.
 */
public interface Tracker {
  /** A probe reads the clock a little after it has taken its snapshot. */
  long PROBE_MICROS = 100_000;

  /** Takes the next snapshot, after all commits that it sees. */
  default void observe(Snapshot snapshot) {}

  /** Takes a transaction ahead of its first statement, if it has any. */
  default void opened(CapturedTransaction transaction) {}

  /** Takes a statement whose steps will have this place or later ones. */
  default void began(Action action, long place) {}

  /** Takes a statement as it ends, unless a replay makes it fail without running it. */
  default void addDoubts(Action action, Set<Doubt> doubts) {}

  /** Takes a transaction where its commit or rollback was sent. */
  default void closed(CapturedTransaction transaction) {}

  /** Takes it once it has freed its locks, which deferred checks may put off. */
  default void released(CapturedTransaction transaction) {}
}
