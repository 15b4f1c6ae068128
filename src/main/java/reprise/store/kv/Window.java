package reprise.store.kv;

/**
 * A capture, as a stretch of the store's log. The store tells a gateway of a window only once that
 * gateway's incarnation is durably on the window's roster.
 *
 * @param timestamp that of the base. Snapshots in the window are at it or later.
 * @param folder the capture's vault folder
 * @param wallMicros when it opened, by the clock of the sequencer that opened it
 * @param ageMicros how long it had been open when a gateway was told of it. A gateway's own wall
 *     clock may be far from the sequencer's.
 * @param seat that gateway's place on the roster
 */
public record Window(long timestamp, String folder, long wallMicros, long ageMicros, int seat) {
  public Window(long timestamp, String folder, long wallMicros) {
    this(timestamp, folder, wallMicros, 0, 0);
  }

  public Window asTold(long micros, int place) {
    return new Window(timestamp, folder, wallMicros, micros, place);
  }
}
