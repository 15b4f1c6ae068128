package reprise.store.kv;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tables of ordered byte keys under snapshot isolation. Calls ride out the loss of one node. When
 * the store stays away they fail as unreachable, and a commit's outcome is then unknown.
 *
 * <p>A replay passes a {@link Ticket} with each snapshot and commit. A repeated ticket gets its
 * first answer, in this attempt or a later one. A ticket of an attempt that is over, because a new
 * one began or the sequencer changed, fails as refused.
 */
public interface Storage {
  /** The table that holds the other tables' definitions. */
  String CATALOG = "";

  /** Sees every commit that was confirmed before the call, through any gateway. */
  CompletableFuture<Snapshot> snapshot(@Nullable Ticket ticket);

  /** Lets the snapshot's versions be collected. Call it once for each snapshot. */
  void release(Snapshot snapshot);

  /** Each key's value, or null where there is no row. */
  CompletableFuture<List<byte @Nullable []>> get(
      Snapshot snapshot, String table, List<byte[]> keys);

  /** The first rows from {@code from} up to but without {@code to}, in unsigned key order. */
  CompletableFuture<List<Row>> scan(
      Snapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit);

  /** A {@link #scan} of a table in which every key has eight bytes, as an integer's has. */
  default CompletableFuture<List<Row>> scanIntegers(
      Snapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return scan(snapshot, table, from, to, limit);
  }

  /** Hints that a key will soon be read. */
  default void prefetch(String table, byte[] key) {}

  /** Hints at a coming {@link #scanIntegers}. */
  default void prefetchIntegers(String table, byte[] from, byte @Nullable [] to) {}

  /** The first committer wins. Either answer comes only once it, or the winner, is durable. */
  CompletableFuture<CommitResult> commit(
      Snapshot snapshot, WriteSet writes, @Nullable Ticket ticket);

  /** A {@link #commit} with no ticket, which can be settled if its answer is lost. */
  SentCommit send(Snapshot snapshot, WriteSet writes);

  /** Completes once an attempt's allowance is not the known one, or after a short while. */
  default CompletableFuture<Allowance> allowance(long attempt, Allowance known) {
    return CompletableFuture.completedFuture(Allowance.ALL);
  }

  /** Reserves {@code count} values of a sequence that starts at 1, and returns the first. */
  CompletableFuture<Long> nextValues(String sequence, int count);
}
