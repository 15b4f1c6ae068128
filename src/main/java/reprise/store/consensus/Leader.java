package reprise.store.consensus;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.runtime.Callee;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.RpcClient;
import reprise.store.consensus.Messages.Pulse;

/** One term of leading: it appends, replicates, finds what is committed and keeps the lease. */
public final class Leader {
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(1);
  private static final int TICKS_PER_PROBE = Timeouts.ticks(Duration.ofMillis(100));
  private static final int SILENT_TICKS_TO_RESIGN = Timeouts.ticks(Duration.ofMillis(1500));

  final long term;

  private final Env env;
  private final Log log;
  private final LongConsumer onTerm;
  private final Runnable onCommit;
  private final List<Follower> followers = new ArrayList<>();
  private final List<Feed> readers = new ArrayList<>();

  /** Entries of earlier terms are committed only along with one of this term. */
  private final long inherited;

  private long commitIndex;
  private volatile long leaseEnd;

  /** The monotonic clock stands still while a machine sleeps, and the wall clock does not. */
  private volatile long leaseEndMicros;

  private int ticks;
  private int silentTicks;
  private volatile boolean stopped;

  private final class Follower {
    final RpcClient control;
    final String host;
    final Feed feed;
    boolean awaited;
    @Nullable Pulse pulse;

    Follower(RpcClient control, Callee callee) {
      this.control = control;
      this.host = callee.address().host();
      this.feed = new Feed(env, Leader.this, log, callee, log::lastIndex);
    }

    void beat() {
      if (awaited) {
        return;
      }
      awaited = true;
      long sent = env.nanoTime();
      long sentMicros = env.wallMicros();
      Futures.detach(
          env,
          control
              .call(Messages.HEARTBEAT, term, HEARTBEAT_TIMEOUT)
              .handle(
                  (theirs, error) -> {
                    awaited = false;
                    pulse = theirs;
                    if (error == null && theirs.term() == term) {
                      silentTicks = 0;
                      extendLease(sent, sentMicros);
                    } else if (error == null) {
                      onTerm.accept(theirs.term());
                    }
                    return true;
                  }));
    }
  }

  Leader(Env env, Log log, long term, List<Peer> peers, LongConsumer onTerm, Runnable onCommit) {
    this.env = env;
    this.log = log;
    this.term = term;
    this.onTerm = onTerm;
    this.onCommit = onCommit;
    this.inherited = log.lastIndex();
    this.leaseEnd = env.nanoTime();
    peers.forEach(peer -> followers.add(new Follower(peer.control(), peer.callee())));
    followers.forEach(Follower::beat);
  }

  /** Another voter. Elections and heartbeats have a connection that no entries hold up. */
  record Peer(Callee callee, RpcClient control) {}

  /** Sends every committed entry to a service that answers {@link Messages#APPEND}. */
  public void addReader(Callee reader) {
    readers.add(new Feed(env, this, log, reader, this::commitIndex));
  }

  /** Adds an entry, and syncs it while the followers do. Returns its index. */
  public long append(boolean origin, byte[] payload) {
    log.append(new Entry(log.lastIndex() + 1, term, log.lastTerm(), origin, payload));
    Futures.detach(env, log.sync().thenRun(this::advance));
    followers.forEach(follower -> follower.feed.pump());
    return log.lastIndex();
  }

  /** Drops the log before an origin, here and on the followers. */
  public void dropBefore(long origin) {
    log.dropBefore(origin);
  }

  /** Zero until an entry of this term is on two disks. */
  public long commitIndex() {
    return commitIndex;
  }

  /** While true, no other leader has been elected. Any thread may ask. */
  public boolean holdsLease() {
    return !stopped && leaseEnd - env.nanoTime() > 0 && leaseEndMicros > env.wallMicros();
  }

  private void extendLease(long fromNanos, long fromMicros) {
    long nanos = Timeouts.LEASE.toNanos();
    if (fromNanos + nanos - leaseEnd > 0) {
      leaseEndMicros = fromMicros + nanos / 1000;
      leaseEnd = fromNanos + nanos;
    }
  }

  /** True while this node's disk is too far behind to take more. */
  public boolean congested() {
    return log.congested();
  }

  /** Returns false once no follower has answered for too long. */
  boolean tick() {
    if (++ticks % Timeouts.TICKS_PER_HEARTBEAT == 0) {
      followers.forEach(Follower::beat);
    }
    if (ticks % TICKS_PER_PROBE == 0) {
      followers.forEach(follower -> follower.feed.probe());
      readers.forEach(Feed::probe);
    }
    return ++silentTicks < SILENT_TICKS_TO_RESIGN;
  }

  /** Whether both followers have synced more of the log than this node. */
  boolean isOvertaken() {
    return followers.stream().allMatch(it -> it.feed.matched() > log.syncedIndex());
  }

  boolean followerCouldServe() {
    return followers.stream().anyMatch(it -> it.pulse != null && it.pulse.couldServe());
  }

  /** Those of the followers that answer and have caught up. */
  List<Theft> thefts() {
    var thefts = new ArrayList<Theft>();
    for (Follower it : followers) {
      if (it.pulse != null && it.pulse.trusted()) {
        thefts.add(new Theft(it.host, it.pulse.stolenPercent()));
      }
    }
    return thefts;
  }

  void heard(long theirTerm) {
    onTerm.accept(theirTerm);
    advance();
  }

  void stop() {
    stopped = true;
    followers.forEach(follower -> follower.feed.stop());
    readers.forEach(Feed::stop);
  }

  private void advance() {
    long one = followers.getFirst().feed.matched();
    long other = followers.getLast().feed.matched();
    long onTwoDisks = Math.clamp(log.syncedIndex(), Math.min(one, other), Math.max(one, other));
    if (!stopped && onTwoDisks > Math.max(commitIndex, inherited)) {
      commitIndex = onTwoDisks;
      // Readers first, so that they have a commit before anyone who learns of it can ask them.
      readers.forEach(Feed::pump);
      onCommit.run();
    }
  }
}
