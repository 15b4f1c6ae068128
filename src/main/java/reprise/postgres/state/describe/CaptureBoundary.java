package reprise.postgres.state.describe;

import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.Snapshot;

/**
 * One end of a capture.
 *
 * @param snapshot with a clock from just before it was taken
 * @param versions null before format 8
 * @param fingerprint null before format 10
 */
public record CaptureBoundary(
    Snapshot snapshot,
    Catalog catalog,
    @Nullable CatalogVersions versions,
    @Nullable Fingerprint fingerprint) {
  /** Opens a transaction that keeps seeing the database as it is now. */
  public static Snapshot freeze(Database database) {
    long clock = clock(database);
    database.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    return Snapshot.parse(database.text("SELECT pg_current_snapshot()"), clock);
  }

  /** How many IDs from the snapshot's {@code xmax} on have been given out. It takes none. */
  public static long unlisted(Database database, Snapshot snapshot) {
    return database.number("SELECT age('%d'::xid8::xid)".formatted(snapshot.xmax()));
  }

  /** The server's, in microseconds since 1970. */
  public static long clock(Database database) {
    return database.number("SELECT (extract(epoch FROM clock_timestamp()) * 1e6)::bigint");
  }
}
