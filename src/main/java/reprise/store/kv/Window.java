package reprise.store.kv;

/**
 * A capture, as a stretch of the store's log. The store tells a gateway of a window only once that
 * gateway's incarnation is durably on the window's roster.
 *
 * @param timestamp that of the base. Snapshots in the window are at it or later.
 * @param folder the capture's vault folder
 */
public record Window(long timestamp, String folder, long wallMicros) {}
