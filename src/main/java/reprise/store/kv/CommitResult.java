package reprise.store.kv;

import org.jspecify.annotations.Nullable;

/**
 * A commit's outcome.
 *
 * @param timestamp its own if it committed, and otherwise that of the last commit before it lost
 * @param window the capture window that the outcome falls in
 */
public record CommitResult(boolean committed, long timestamp, @Nullable Window window) {}
