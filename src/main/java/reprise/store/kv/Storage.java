package reprise.store.kv;

import java.util.concurrent.CompletableFuture;

/**
 * The store for live clients, under snapshot isolation. Calls ride out the loss of one node. When
 * the store stays away they fail as unreachable, and a commit's outcome is then unknown.
 */
public interface Storage extends RowSource {
  /** The table that holds the other tables' definitions. */
  String CATALOG = "";

  /** Sees every commit that was confirmed before the call, through any gateway. */
  CompletableFuture<StoreSnapshot> snapshot();

  /** Lets the snapshot's versions be collected. Call it once for each snapshot. */
  void release(StoreSnapshot snapshot);

  /** The first committer wins. Either answer comes only once it, or the winner, is durable. */
  default CompletableFuture<CommitResult> commit(StoreSnapshot snapshot, WriteSet writes) {
    return send(snapshot, writes).answer();
  }

  /** A {@link #commit} that can be settled if its answer is lost. */
  SentCommit send(StoreSnapshot snapshot, WriteSet writes);

  /**
   * Reserves {@code count} values of a sequence that starts at 1, and returns the first.
   *
   * @param snapshot the timestamp at which its definition was read
   */
  CompletableFuture<Long> nextValues(String sequence, int count, long snapshot);
}
