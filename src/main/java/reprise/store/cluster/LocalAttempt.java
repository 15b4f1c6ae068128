package reprise.store.cluster;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.consensus.Leader;
import reprise.store.kv.Ledger;
import reprise.store.kv.LogRecord;
import reprise.store.kv.RowCache;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;

/**
 * What the sequencer shares with the replay loops of its own process, for one attempt: the latest
 * snapshots, a cache of rows, and a queue of their requests.
 *
 * <p>A loop takes a snapshot without waiting, and queues its ticket. Every commit that waited for
 * that request is queued later. So the log has the ticket before any commit that it must not see.
 */
final class LocalAttempt {
  final Ledger.Attempt attempt;
  final RowCache cache;

  private final Env env;
  private final Sequencer sequencer;
  private final Leader leader;
  private final Ledger ledger;
  private final Queue<Runnable> requests = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainDue = new AtomicBoolean();
  private final List<AtomicLong> floors = new CopyOnWriteArrayList<>();
  private volatile StoreSnapshot decided;
  private volatile StoreSnapshot confirmed;
  private volatile boolean over;

  LocalAttempt(
      Env env, Sequencer sequencer, Leader leader, Ledger ledger, RowCache cache, long confirmed) {
    this.env = env;
    this.sequencer = sequencer;
    this.leader = leader;
    this.ledger = ledger;
    this.cache = cache;
    attempt = ledger.attempt();
    decided = ledger.snapshotAt(ledger.timestamp());
    this.confirmed = ledger.snapshotAt(confirmed);
  }

  // On the sequencer's loop.

  void decided(LogRecord.Timed record) {
    cache.apply(record);
    decided = ledger.snapshotAt(record.timestamp());
  }

  void confirmed(long timestamp) {
    cache.committedThrough(timestamp);
    confirmed = ledger.snapshotAt(timestamp);
  }

  void end() {
    over = true;
  }

  void drain() {
    drainDue.set(false);
    for (Runnable request; (request = requests.poll()) != null; ) {
      request.run();
    }
  }

  /** The ledger knows of every snapshot that is older than this, once it returns. */
  long oldestUnlogged() {
    long oldest = floors.stream().mapToLong(AtomicLong::get).min().orElse(Long.MAX_VALUE);
    drain();
    return oldest;
  }

  // On any loop.

  static Failure isOver(long attempt) {
    return Failure.refused("attempt " + attempt + " of the replay is over");
  }

  /** While true, {@link #latest} holds every commit that has been answered. */
  boolean serves() {
    return !over && leader.holdsLease();
  }

  StoreSnapshot latest(boolean asyncCommit) {
    return asyncCommit ? decided : confirmed;
  }

  /** The loop keeps this at or below every snapshot that it has open, or will take. */
  AtomicLong addFloor() {
    var floor = new AtomicLong();
    floors.add(floor);
    return floor;
  }

  /** Has a snapshot logged that a loop took for a request that is no repeat. */
  void logSnapshot(Ticket ticket, long timestamp) {
    requests.add(
        () -> {
          if (!over) {
            sequencer.snapshotFor(ticket, timestamp);
          }
        });
  }

  /** Runs the work on the sequencer's loop, and completes on the caller's. */
  <T> CompletableFuture<T> call(Env loop, Function<Sequencer, CompletableFuture<T>> work) {
    var turn = new CompletableFuture<Done>();
    CompletableFuture<T> answer = Futures.back(loop, turn.thenCompose(_ -> work.apply(serving())));
    tell(_ -> turn.complete(Done.DONE));
    return answer;
  }

  void tell(Consumer<Sequencer> work) {
    requests.add(() -> work.accept(sequencer));
    if (!drainDue.getAndSet(true)) {
      env.execute(this::drain);
    }
  }

  private Sequencer serving() {
    if (over) {
      throw isOver(attempt.number());
    } else if (!leader.holdsLease()) {
      throw Failure.unreachable("the store's sequencer has lost touch with the other voters");
    }
    return sequencer;
  }
}
