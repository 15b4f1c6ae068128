package reprise.store.kv;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A commit on its way.
 *
 * @param settle for when the answer has failed: learns whether the commit took effect, and if it
 *     has not, makes sure that it never does. It waits long for the store, and fails if the store
 *     has dropped the snapshot, so release that only afterwards.
 */
public record SentCommit(
    CompletableFuture<CommitResult> answer, Supplier<CompletableFuture<CommitResult>> settle) {}
