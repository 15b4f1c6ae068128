package reprise.store.kv;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** The timestamps of the snapshots that a client holds. */
public final class OpenSnapshots {
  private final Long2IntOpenHashMap holders = new Long2IntOpenHashMap();

  public void hold(long timestamp) {
    holders.addTo(timestamp, 1);
  }

  public void release(long timestamp) {
    if (holders.addTo(timestamp, -1) <= 1) {
      holders.remove(timestamp);
    }
  }

  /** The oldest of them and {@code latest}. */
  public long oldest(long latest) {
    return holders.keySet().longStream().reduce(latest, Math::min);
  }
}
