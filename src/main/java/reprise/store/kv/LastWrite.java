package reprise.store.kv;

import org.jspecify.annotations.Nullable;

/**
 * The last write to a key that a snapshot sees.
 *
 * @param timestamp 0 if none is kept
 * @param replaced the value before it, if the store has been asked to {@linkplain Retention keep}
 *     it
 */
public record LastWrite(long timestamp, byte @Nullable [] replaced) {}
