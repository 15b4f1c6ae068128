package reprise.postgres.analysis.tables;

import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import reprise.postgres.changes.logical.RowChange;

/** Takes a table's row changes backward, in two steps of which only the second is serial. */
interface ChangeSink {
  /** Adds the numbers that it needs of a change. Any thread may call it. */
  void extract(RowChange change, LongList out);

  /** Takes those of one change, from before the last one that it took. */
  void take(LongIterator extracted);
}
