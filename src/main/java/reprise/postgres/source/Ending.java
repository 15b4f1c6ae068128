package reprise.postgres.source;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.TableDigests;
import reprise.postgres.base.Moment;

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
 */
record Ending(
    Moment moment,
    long after,
    String server,
    TableDigests digests,
    String unread,
    @Nullable String misdated,
    @Nullable Boolean crashed,
    @Nullable HeirFlags heirFlags,
    @Nullable Map<String, WrittenRows.Saved> written,
    @Nullable Long unlisted,
    @Nullable Map<String, Long> gained,
    Surroundings.@Nullable Change surroundings) {}
