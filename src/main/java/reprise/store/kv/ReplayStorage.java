package reprise.store.kv;

import java.util.concurrent.CompletableFuture;

/**
 * The store for a replay, which passes a {@link Ticket} with each snapshot and commit. A repeated
 * ticket gets its first answer, in this attempt or a later one. A ticket of an attempt that is
 * over, because a new one began or the sequencer changed, fails as refused.
 */
public interface ReplayStorage extends RowSource, Prefetcher {
  CompletableFuture<StoreSnapshot> snapshot(Ticket ticket);

  /** For a commit that reads nothing, and so needs no first answer. */
  CompletableFuture<StoreSnapshot> snapshot();

  /** As {@link Storage#release}. */
  void release(StoreSnapshot snapshot);

  /** As {@link Storage#commit}. */
  CompletableFuture<CommitResult> commit(StoreSnapshot snapshot, WriteSet writes, Ticket ticket);

  CompletableFuture<LastWrite> lastWrite(StoreSnapshot snapshot, String table, byte[] key);

  /** Completes once an attempt's allowance is not the known one, or after a short while. */
  CompletableFuture<ReplayAllowance> allowance(long attempt, ReplayAllowance known);
}
