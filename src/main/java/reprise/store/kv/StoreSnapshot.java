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
 */
public record StoreSnapshot(
    long timestamp, long schemaTimestamp, @Nullable Window window, @Nullable PlantedFault fault) {
  public StoreSnapshot(long timestamp, long schemaTimestamp, @Nullable Window window) {
    this(timestamp, schemaTimestamp, window, null);
  }
}
