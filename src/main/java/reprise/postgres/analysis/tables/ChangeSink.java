package reprise.postgres.analysis.tables;

import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import reprise.model.Reloadable;
import reprise.postgres.changes.logical.RowChange;

/**
 * Takes a table's row changes in their order, in two steps of which only the second is serial. A
 * checkpoint leaves out what it has taken, since the capture has those changes.
 */
abstract class ChangeSink implements Reloadable {
  final Table table;

  /** How many of the log's parts it has taken. */
  transient int parts;

  /** Whether its table's rows in the base may be read. That can become so as the log grows. */
  boolean hasBase;

  ChangeSink(Table table) {
    this.table = table;
  }

  /** Adds the numbers that it needs of a change. Any thread may call it. */
  abstract void extract(RowChange change, LongList out);

  /** Takes those of the next change. */
  abstract void take(LongIterator extracted);
}
