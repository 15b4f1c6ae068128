package reprise.store.kv;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A decision of the sequencer. The records, applied in order, are the store's whole state. */
public sealed interface LogRecord {
  /** The position of a commit that has no ticket. */
  long NO_TICKET = -1;

  /** A record that takes a timestamp, and so moves snapshots on. */
  sealed interface Timed extends LogRecord {
    long timestamp();
  }

  /**
   * A place where the log may begin: the ledger's whole state, but no rows.
   *
   * @param empty true if there are no rows, as after a reset. Otherwise they follow as images.
   */
  record Origin(long timestamp, boolean empty, Retention retention, byte[] ledger)
      implements Timed {}

  /** Some of the rows at the last origin. Before version 4 of the log, {@code next} is null. */
  record Image(List<RowPage> pages, PendingCheckpoint.@Nullable Place next) implements LogRecord {}

  /** The last origin has all its images, so the log before it can go. */
  record ImagesComplete() implements LogRecord {}

  /** A new sequencer took over, which ends the attempt. */
  record Elected() implements LogRecord {}

  /** {@code transaction} lets a client that lost the reply ask again. */
  record Committed(long timestamp, long transaction, long position, WriteSet writes)
      implements Timed {}

  /** The transaction has not committed, and now never will. */
  record Fenced(long transaction) implements LogRecord {}

  /** Rows in bulk. It ends the run, and every earlier snapshot. */
  record Loaded(long timestamp, RowPack rows) implements Timed {}

  /** Rows in bulk, from version 1 of the log. It is a write to their table, and ends nothing. */
  record LoadedPage(long timestamp, RowPage rows) implements Timed {}

  /** A ticket's commit lost a conflict. */
  record TicketLost(long position, long after) implements LogRecord {}

  record TicketSnapshot(long position, long snapshot) implements LogRecord {}

  record AttemptBegun(String run, String fault) implements LogRecord {}

  record TicketsForgotten(long below) implements LogRecord {}

  record RunEnded() implements LogRecord {}

  record WindowOpened(long timestamp, String folder, long wallMicros) implements Timed {}

  /** The window that opened at timestamp {@code window} is this old, for later sequencers. */
  record WindowAged(long window, long micros) implements LogRecord {}

  /** A gateway incarnation joins the open window's roster. */
  record Enrolled(String incarnation) implements LogRecord {}

  record WindowClosed(long timestamp) implements Timed {}

  record Unpinned(String folder) implements LogRecord {}

  record SequenceAdvanced(String sequence, long last) implements LogRecord {}

  /** No snapshot below {@code oldestWriter} may commit any more. */
  record Horizon(long oldestWriter, Retention retention) implements LogRecord {}
}
