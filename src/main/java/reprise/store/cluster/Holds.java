package reprise.store.cluster;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** The oldest snapshot of each live client, as the sequencer of one term knows them. */
final class Holds {
  private final Long2ObjectLinkedOpenHashMap<Held> clients = new Long2ObjectLinkedOpenHashMap<>();
  private final long ticksToExpire;
  private long ticks;

  private record Held(long oldest, long heardAt) {}

  Holds(long ticksToExpire) {
    this.ticksToExpire = ticksToExpire;
  }

  void set(long client, long oldest) {
    clients.put(client, new Held(oldest, ticks));
  }

  /** Covers a snapshot that is handed out before the client's next report. */
  void lower(long client, long snapshot) {
    Held held = clients.get(client);
    if (held == null || held.heardAt() != ticks) {
      set(client, held == null ? snapshot : Math.min(held.oldest(), snapshot));
    }
  }

  /** The oldest snapshot of all. It is 0 until the last term's clients have had time to report. */
  long tick() {
    ticks++;
    clients.values().removeIf(held -> ticks - held.heardAt() > ticksToExpire);
    return ticks <= ticksToExpire
        ? 0
        : clients.values().stream().mapToLong(Held::oldest).min().orElse(Long.MAX_VALUE);
  }
}
