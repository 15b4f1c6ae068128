package reprise.postgres.capture.lifecycle;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.TableDigests;
import reprise.postgres.capture.production.LastWrite;
import reprise.postgres.capture.production.SubclassFlags;
import reprise.postgres.capture.production.Surroundings;
import reprise.postgres.capture.production.WrittenRows;
import reprise.postgres.changes.logical.AlteredRelation;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.MadeDefinitions;
import reprise.postgres.state.scan.ContentDigests;

/**
 * The database as the capture left it. Earlier releases did not save what may be null.
 *
 * @param after the server's clock just after the last snapshot
 * @param unread why the server's log could not be followed that far, or empty
 * @param misdated why that clock may not be trusted to end the window, or null
 * @param crashed whether the server went through crash recovery in the window
 * @param written by table, the rows that the capture wrote and left
 * @param unlisted how many IDs from the snapshot's {@code xmax} on had been given out
 * @param gained by each table whose digest has changed since the start, how many more rows it has
 * @param lsn where the WAL ended just after the last snapshot, or null on a standby
 */
record EndState(
    CaptureBoundary moment,
    long after,
    String server,
    TableDigests digests,
    String unread,
    @Nullable String misdated,
    @Nullable Boolean crashed,
    @Nullable SubclassFlags heirFlags,
    @Nullable Map<String, WrittenRows.Saved> written,
    @Nullable Long unlisted,
    @Nullable Map<String, Long> gained,
    Surroundings.@Nullable Change surroundings,
    @Nullable List<AlteredRelation> altered,
    @Nullable MadeDefinitions made,
    @Nullable List<LastWrite> lastWrites,
    @Nullable Long lsn) {
  /** No server has more sessions. */
  private static final long UNLISTED_EARLIER = 1 << 18;

  static final Codec<EndState> CODEC = Codec.json(EndState.class);

  /** The same under an earlier snapshot. Unknown statements may have changed the rows since. */
  EndState earlier(Snapshot last, long clock, TableDigests opening) {
    var unknown = new TreeMap<>(opening.tables());
    unknown.putAll(digests.tables());
    unknown.replaceAll((_, _) -> ContentDigests.UNKNOWN);
    return new EndState(
        new CaptureBoundary(last, moment.catalog(), moment.versions(), moment.fingerprint()),
        clock,
        server,
        new TableDigests(unknown),
        unread,
        null,
        false,
        heirFlags,
        null,
        UNLISTED_EARLIER,
        null,
        surroundings,
        altered,
        null,
        null,
        null);
  }
}
