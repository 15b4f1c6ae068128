package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.kv.CommitResult;
import reprise.store.kv.LastWrite;
import reprise.store.kv.OpenSnapshots;
import reprise.store.kv.PlantedFault;
import reprise.store.kv.ReplayAllowance;
import reprise.store.kv.ReplayStorage;
import reprise.store.kv.Row;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;
import reprise.store.kv.WriteSet;

/**
 * The store, for one replay loop in the sequencer's own process and for one attempt. Snapshots and
 * most reads wait for no message, so only a durable commit waits for the network.
 */
public final class LocalStore implements ReplayStorage {
  private static final Duration FLOOR_PAUSE = Duration.ofMillis(100);

  private final Env loop;
  private final LocalAttempt shared;
  private final boolean asyncCommit;
  private final ShardClient shards;
  private final SequencerClient voters;
  private final CachedRows rows;
  private final ShardChecks checks;
  private final OpenSnapshots open = new OpenSnapshots();
  private final AtomicLong floor;
  private boolean closed;

  /** Whether this loop's last commit needs a sync. Only the sequencer's loop uses it. */
  private boolean awaitsSync;

  LocalStore(
      Env loop,
      LocalAttempt shared,
      ShardClient shards,
      SequencerClient voters,
      boolean asyncCommit) {
    this.voters = voters;
    this.loop = loop;
    this.shared = shared;
    this.shards = shards;
    this.asyncCommit = asyncCommit;
    checks = new ShardChecks(loop, shards, open);
    rows = new CachedRows(loop, shared.cache, shards, checks);
    floor = shared.addFloor();
    raiseFloor();
  }

  /** Has the last commit synced now, unless it lost a conflict and has its answer already. */
  public void hurryCommits() {
    if (!asyncCommit) {
      shared.tell(
          sequencer -> {
            if (awaitsSync) {
              sequencer.flushIfAwaited();
            }
          });
    }
  }

  public void close() {
    closed = true;
    floor.set(Long.MAX_VALUE);
  }

  @Override
  public CompletableFuture<StoreSnapshot> snapshot() {
    return shared.serves()
        ? completedFuture(hold(shared.latest(asyncCommit)))
        : call(_ -> completedFuture(shared.latest(asyncCommit))).thenApply(this::hold);
  }

  @Override
  public CompletableFuture<StoreSnapshot> snapshot(Ticket ticket) {
    if (ticket.position() < shared.attempt.firstNewPosition() || !shared.serves()) {
      return call(sequencer ->
              completedFuture(
                  sequencer.snapshotFor(ticket, shared.latest(asyncCommit).timestamp())))
          .thenApply(this::hold);
    }
    StoreSnapshot latest = shared.latest(asyncCommit);
    shared.logSnapshot(ticket, latest.timestamp());
    PlantedFault fault = shared.attempt.fault();
    return completedFuture(
        hold(
            fault == null
                ? latest
                : new StoreSnapshot(
                    latest.timestamp(),
                    latest.schemaTimestamp(),
                    null,
                    fault.at(ticket.position()))));
  }

  private StoreSnapshot hold(StoreSnapshot snapshot) {
    open.hold(snapshot.timestamp());
    return snapshot;
  }

  @Override
  public void release(StoreSnapshot snapshot) {
    open.release(snapshot.timestamp());
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    return checks.canCheck(snapshot)
        ? rows.get(snapshot, table, keys)
        : shards.get(snapshot, table, keys);
  }

  @Override
  public CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return shards.scan(snapshot, table, from, to, limit);
  }

  @Override
  public CompletableFuture<List<Row>> scanPage(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return shards.scanPage(snapshot, table, from, to, limit);
  }

  @Override
  public CompletableFuture<List<Row>> scanIntegers(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return checks.canCheck(snapshot)
        ? rows.scanIntegers(snapshot, table, from, to, limit)
        : scanPage(snapshot, table, from, to, limit);
  }

  @Override
  public void prefetch(String table, byte[] key) {
    rows.prefetch(table, key);
  }

  @Override
  public void prefetchIntegers(String table, byte[] from, byte @Nullable [] to) {
    rows.prefetchIntegers(table, from, to);
  }

  @Override
  public CompletableFuture<LastWrite> lastWrite(StoreSnapshot snapshot, String table, byte[] key) {
    return shards.lastWrite(snapshot, table, key);
  }

  @Override
  public CompletableFuture<CommitResult> commit(
      StoreSnapshot snapshot, WriteSet writes, Ticket ticket) {
    long timestamp = snapshot.timestamp();
    return StoreClient.sized(
        voters,
        writes,
        () ->
            call(
                sequencer ->
                    asyncCommit
                        ? completedFuture(sequencer.commitAsync(ticket, timestamp, writes))
                        : noteWait(sequencer.commitGathered(ticket, timestamp, writes))));
  }

  private CompletableFuture<CommitResult> noteWait(CompletableFuture<CommitResult> commit) {
    awaitsSync = !commit.isDone();
    return commit;
  }

  @Override
  public CompletableFuture<ReplayAllowance> allowance(long attempt, ReplayAllowance known) {
    return call(sequencer -> sequencer.runAhead(attempt).next(known));
  }

  private <T> CompletableFuture<T> call(Function<Sequencer, CompletableFuture<T>> work) {
    return Futures.retry(loop, StoreClient.PATIENCE, () -> shared.call(loop, work));
  }

  private void raiseFloor() {
    if (!closed) {
      floor.set(open.oldest(shared.latest(false).timestamp()));
      loop.schedule(FLOOR_PAUSE, this::raiseFloor);
    }
  }
}
