package reprise.store.kv;

import org.jspecify.annotations.Nullable;

/**
 * The database as of one commit.
 *
 * @param timestamp that of the last commit that it sees
 * @param schemaTimestamp that of the last change to the catalog that it sees: a cache key, which is
 *     never used again, even after a reset
 * @param window the capture window that it falls in
 * @param fault what a replay has planted in the reads under it
 * @param checks where a replay's cache leaves the checks of those reads. Without it, it serves
 *     none.
 */
public record StoreSnapshot(
    long timestamp,
    long schemaTimestamp,
    @Nullable Window window,
    @Nullable PlantedFault fault,
    @Nullable ReadChecks checks) {
  public StoreSnapshot(
      long timestamp, long schemaTimestamp, @Nullable Window window, @Nullable PlantedFault fault) {
    this(timestamp, schemaTimestamp, window, fault, null);
  }

  public StoreSnapshot(long timestamp, long schemaTimestamp, @Nullable Window window) {
    this(timestamp, schemaTimestamp, window, null);
  }

  public StoreSnapshot checkedIn(ReadChecks gathered) {
    return new StoreSnapshot(timestamp, schemaTimestamp, window, fault, gathered);
  }
}
