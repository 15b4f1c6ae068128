package reprise.store.cluster;

import java.time.Duration;
import reprise.store.consensus.Log;

/**
 * A store node's sizes. Tests shrink them, so that small runs reach every path.
 *
 * @param spareLogBytes how far the log may outgrow one and a half times the rows
 * @param imageBytes the size of each piece of a checkpoint
 * @param clientTimeout how long a silent client's snapshots are kept
 */
record Tuning(Log.Sizes log, long spareLogBytes, int imageBytes, Duration clientTimeout) {
  static final Tuning DEFAULT =
      new Tuning(new Log.Sizes(32 << 20, 32 << 20), 1L << 30, 256 << 10, Duration.ofSeconds(30));
}
