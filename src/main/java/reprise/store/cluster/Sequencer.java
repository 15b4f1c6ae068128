package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.store.cluster.SequencerCalls.Begin;
import reprise.store.cluster.SequencerCalls.Commit;
import reprise.store.cluster.SequencerCalls.Hold;
import reprise.store.consensus.Leader;
import reprise.store.consensus.Log;
import reprise.store.kv.CommitResult;
import reprise.store.kv.Ledger;
import reprise.store.kv.LogRecord;
import reprise.store.kv.RowCache;
import reprise.store.kv.StoreFull;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;
import reprise.store.kv.Window;
import reprise.store.kv.WriteSet;

/**
 * Hands out snapshots and decides commits, for one term. A ticket's snapshot is answered at once,
 * and its record rides in the next log entry.
 */
final class Sequencer {

  private static final Duration TICK = Duration.ofMillis(200);

  /** The smallest rows take this many times as much in a shard as in a load. */
  private static final long LOAD_GROWTH = 4;

  private final Env env;
  private final Leader leader;
  private final Ledger ledger;
  private final WindowClock windowClock;
  private final Checkpoints checkpoints;
  private final ShardClient shards;
  private final Tuning tuning;
  private final Holds holds;
  private final Batcher batcher;
  private final RowRoom room;
  private final LargeCommits largeCommits;

  /** The window whose roster each gateway is durably on. */
  private final Map<String, Window> enrolled = new HashMap<>();

  /** The last timestamp that is on two disks. Zero until this term has committed an entry. */
  private long confirmed;

  private RunAhead runAhead;
  private volatile @Nullable LocalAttempt local;
  private boolean stopped;

  Sequencer(
      Env env,
      Leader leader,
      Ledger ledger,
      WindowClock windowClock,
      Log log,
      ShardClient shards,
      Tuning tuning) {
    this.env = env;
    this.leader = leader;
    this.ledger = ledger;
    this.windowClock = windowClock;
    this.shards = shards;
    this.largeCommits = new LargeCommits(env);
    this.tuning = tuning;
    this.runAhead = new RunAhead(0, tuning.runAheadBytes());
    this.batcher = new Batcher(env, leader, log, ledger.timestamp());
    this.room = new RowRoom(env, shards, this::flushedTimestamp, tuning.rowBytes());
    long ticksToExpire = tuning.clientTimeout().dividedBy(TICK);
    this.holds = new Holds(ticksToExpire);
    // Nothing is collected at first, and the ledger is slow to write out until then.
    this.checkpoints =
        new Checkpoints(env, ledger, log, batcher, shards, tuning, ticksToExpire + 2);
  }

  void start() {
    ledger.takeOver(new UUID(env.random().nextLong(), env.random().nextLong()).toString());
    room.refresh();
    tick();
  }

  /** Leaves every decision in the log, where it may or may not be committed. */
  void stop() {
    batcher.stop();
    stopped = true;
    endLocal();
    runAhead.announce();
    batcher.failUnconfirmed(changed());
    room.stop(changed());
  }

  /** Whether its ledger is known to hold every confirmed commit. */
  boolean serves() {
    return confirmed > 0 && leader.holdsLease();
  }

  CompletableFuture<StoreSnapshot> snapshot(Begin begin) {
    holds.lower(begin.client(), confirmed);
    StoreSnapshot snapshot = ledger.snapshotAt(confirmed);
    String gateway = begin.incarnation();
    Window window = snapshot.window();
    if (window == null) {
      return completedFuture(snapshot);
    } else if (gateway.isEmpty() || window.equals(enrolled.get(gateway))) {
      return completedFuture(told(gateway, snapshot));
    }
    // If the window is closing, it is too late to join, and the second try falls after it.
    ledger.enroll(gateway);
    boolean joined = ledger.seat(gateway, window) >= 0;
    return allConfirmed()
        .thenCompose(
            _ -> {
              if (joined) {
                enrolled.put(gateway, window);
                return completedFuture(told(gateway, snapshot));
              }
              return snapshot(begin);
            });
  }

  CompletableFuture<Boolean> admit(LargeCommits.Ask ask) {
    return room.fullestHeap()
        .thenApply(rows -> largeCommits.admit(ask, rows) && !checkpoints.isBehind());
  }

  CompletableFuture<CommitResult> commit(Commit commit) {
    // It may come long after its client was last heard, who has yet to ask how it ended.
    holds.lower(commit.client(), commit.snapshot());
    if (checkpoints.isBehind()) {
      throw Failure.unreachable("the store's log is full until its checkpoint ends");
    }
    CompletableFuture<CommitResult> answer =
        room.commit(
            commit.writes(),
            fits ->
                durably(
                    () ->
                        fits && !ledger.isFenced(commit.transaction())
                            ? decide(commit)
                            : refuse(commit)));
    largeCommits.keepUntil(commit.transaction(), answer);
    return answer;
  }

  /** A repeat gets the first answer. The fence makes that hold for a refusal too. */
  private CommitResult refuse(Commit commit) {
    CommitResult first = ledger.settle(commit.snapshot(), commit.transaction());
    if (!first.committed()) {
      throw StoreFull.ofCommit();
    }
    return decide(commit);
  }

  CompletableFuture<Done> load(SequencerCalls.Load load) {
    return room.load(
        LOAD_GROWTH * load.rows().plainBytes(),
        fits ->
            durably(
                () -> {
                  if (!fits) {
                    throw StoreFull.ofReplay();
                  }
                  ledger.load(load.rows(), load.by());
                  return Done.DONE;
                }));
  }

  private long flushedTimestamp() {
    allConfirmed();
    return ledger.timestamp();
  }

  /** Its entry waits a moment for more, unless {@link #flushIfAwaited} is called. */
  CompletableFuture<CommitResult> commitGathered(Ticket ticket, long snapshot, WriteSet writes) {
    if (ticket.trial() && ledger.lostBy(confirmed, snapshot, writes)) {
      // The winner is safe already, so the loser's record can ride in the next entry.
      return completedFuture(ledger.commit(snapshot, writes, 0, ticket));
    }
    return gathered(() -> decide(ticket, snapshot, writes));
  }

  /** Answers before the decision is durable. Only a replay's own snapshots see it until then. */
  CommitResult commitAsync(Ticket ticket, long snapshot, WriteSet writes) {
    requireRoom();
    CommitResult result = decide(ticket, snapshot, writes);
    batcher.gather();
    return result;
  }

  private CommitResult decide(Commit commit) {
    if (!commit.incarnation().isEmpty()) {
      ledger.enroll(commit.incarnation());
    }
    return told(
        commit.incarnation(),
        ledger.commit(commit.snapshot(), commit.writes(), commit.transaction(), null));
  }

  private CommitResult decide(Ticket ticket, long snapshot, WriteSet writes) {
    room.replayed(writes);
    CommitResult result = ledger.commit(snapshot, writes, 0, ticket);
    if (ticket.attempt() == runAhead.attempt) {
      runAhead.committed(ticket.position(), writes);
    }
    return result;
  }

  /** The ticket's first snapshot, which is at {@code timestamp} if it has none yet. */
  StoreSnapshot snapshotFor(Ticket ticket, long timestamp) {
    return ledger.snapshotFor(ticket, timestamp);
  }

  /** The attempt that began last in this term, until its run ends. Any thread may ask. */
  @Nullable LocalAttempt local() {
    return local;
  }

  /** Completes once every answer so far is durable, the snapshots of this node's loops included. */
  CompletableFuture<Long> forgetBelow(Ticket lowest) {
    LocalAttempt attempt = local;
    if (attempt != null) {
      attempt.drain();
    }
    return gathered(() -> ledger.forgetBelow(lowest.attempt(), lowest.position()));
  }

  private void endLocal() {
    LocalAttempt ended = local;
    local = null;
    if (ended != null) {
      ended.end();
    }
  }

  private void tellLocal(LogRecord record) {
    LocalAttempt attempt = local;
    if (record instanceof LogRecord.AttemptBegun) {
      endLocal();
      var cache = new RowCache(ledger.timestamp(), env.cacheBytes());
      local = new LocalAttempt(env, this, leader, ledger, cache, confirmed);
      env.execute(room::refresh);
    } else if (record instanceof LogRecord.RunEnded
        || (attempt != null && !ledger.isLive(attempt.attempt.number()))) {
      endLocal();
    } else if (attempt != null && record instanceof LogRecord.Timed timed) {
      attempt.decided(timed);
    }
  }

  private static Failure changed() {
    return Failure.unreachable("the store's sequencer changed");
  }

  private void requireRoom() {
    if (stopped) {
      throw changed();
    } else if (leader.congested()) {
      throw Failure.unreachable("the store's disk is behind");
    }
  }

  CompletableFuture<CommitResult> settle(SequencerCalls.Settle lost) {
    return durably(
        () -> told(lost.incarnation(), ledger.settle(lost.snapshot(), lost.transaction())));
  }

  private StoreSnapshot told(String gateway, StoreSnapshot it) {
    return new StoreSnapshot(it.timestamp(), it.schemaTimestamp(), told(gateway, it.window()));
  }

  private CommitResult told(String gateway, CommitResult it) {
    return it.window() == null
        ? it
        : new CommitResult(it.committed(), it.timestamp(), told(gateway, it.window()));
  }

  /** Only those on a window's roster hear of it. */
  private @Nullable Window told(String gateway, @Nullable Window window) {
    int seat = window == null ? -1 : ledger.seat(gateway, window);
    return window == null || seat < 0
        ? null
        : window.asTold(windowClock.ageMicros(window.timestamp()), seat);
  }

  long hold(Hold hold) {
    if (hold.oldest() != Hold.NOTHING) {
      holds.set(hold.client(), hold.oldest());
    }
    return confirmed;
  }

  /** Refused if the attempt is over. */
  RunAhead runAhead(long attempt) {
    ledger.requireLive(attempt);
    if (runAhead.attempt != attempt) {
      runAhead.announce();
      runAhead = new RunAhead(attempt, tuning.runAheadBytes());
    }
    return runAhead;
  }

  /** Decides now, and answers or refuses once all that the decision rests on is confirmed. */
  <T> CompletableFuture<T> durably(Supplier<T> decision) {
    CompletableFuture<T> answer = gathered(decision);
    flushIfAwaited();
    return answer;
  }

  /**
   * The same, but it begins no sync for a moment, so that an urgent commit finds the disks idle.
   */
  <T> CompletableFuture<T> gathered(Supplier<T> decision) {
    requireRoom();
    try {
      T answer = decision.get();
      return batcher.gather().thenApply(_ -> answer);
    } catch (Failure refusal) {
      return batcher.gather().thenCompose(_ -> failedFuture(refusal));
    }
  }

  /** Takes the ledger's next record. */
  void record(LogRecord record) {
    batcher.add(record);
    windowClock.observe(record);
    tellLocal(record);
    batcher.endEntryIfDue(record);
  }

  void committed() {
    batcher.confirmCommitted(this::confirmUpTo);
  }

  private void confirmUpTo(long timestamp) {
    confirmed = timestamp;
    LocalAttempt attempt = local;
    if (attempt != null) {
      attempt.confirmed(timestamp);
    }
  }

  private CompletableFuture<Done> allConfirmed() {
    CompletableFuture<Done> confirmation = batcher.gather();
    flushIfAwaited();
    return confirmation;
  }

  void flushIfAwaited() {
    batcher.flushIfAwaited();
  }

  private void tick() {
    if (stopped) {
      return;
    }
    env.schedule(TICK, this::tick);
    runAhead.announce();
    if (serves()) {
      LocalAttempt attempt = local;
      long held = Math.min(holds.tick(), attempt == null ? confirmed : attempt.oldestUnlogged());
      ledger.collect(Math.min(confirmed, held));
      shards.askKept(this::heardFromShard);
      checkpoints.tick();
      ledger.logWindowAge(windowClock::ageMicros);
    }
    batcher.flush();
  }

  private void heardFromShard(ShardCalls.Kept kept) {
    if (!stopped) {
      ledger.giveUpBelow(Math.min(confirmed, kept.horizon()));
      checkpoints.noteShrunk(kept.shrunk());
    }
  }
}
