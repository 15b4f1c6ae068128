package reprise.store.consensus;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Callee;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.RpcClient;
import reprise.store.consensus.Messages.Ack;
import reprise.store.consensus.Messages.Append;

/** Streams the leader's log to one follower or reader, without waiting for each answer. */
final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
  private static final int WINDOW_BYTES = 8 << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final int SLOWEST_BYTES_PER_MILLI = 5_000;

  private final Env env;
  private final Leader leader;
  private final Log log;
  private final Address address;
  private final RpcClient peer;
  private final LongSupplier limit;

  /** A follower holds all of it in memory until its disk has taken it. */
  private final long windowBytes;

  private long next;
  private long matched;
  private long bytesInFlight;
  private int callsInFlight;
  private boolean reading;
  private boolean reachable = true;
  private boolean stopped;

  /** Counts the changes of course, so that answers to earlier sends are ignored. */
  private int course;

  /** {@code limit} gives the last index that the peer may be sent. */
  Feed(Env env, Leader leader, Log log, Callee callee, LongSupplier limit) {
    this.env = env;
    this.leader = leader;
    this.log = log;
    this.address = callee.address();
    this.peer = new RpcClient(env, callee);
    this.limit = limit;
    this.windowBytes = Math.min(WINDOW_BYTES, env.heapBytes() / 8);
    this.next = log.lastIndex() + 1;
  }

  /** How far the peer holds the leader's log. */
  long matched() {
    return matched;
  }

  void pump() {
    while (!stopped && reachable && !reading && position() <= limit.getAsLong() && hasRoom()) {
      CompletableFuture<List<Entry>> read = log.read(next, limit.getAsLong());
      if (read.isDone()) {
        send(read.join());
      } else {
        reading = true;
        Futures.detach(env, read.thenAccept(this::sendRead));
      }
    }
  }

  /** A large entry travels alone, since the peer has room for the copies of only one. */
  private boolean hasRoom() {
    return bytesInFlight == 0 || bytesInFlight + log.bytesOf(next) <= windowBytes;
  }

  private void sendRead(List<Entry> entries) {
    reading = false;
    if (!stopped && !entries.isEmpty() && entries.getFirst().index() == position()) {
      send(entries);
    }
    pump();
  }

  /** When idle, asks where the peer stands: it may have come back, or lost its log. */
  void probe() {
    if (callsInFlight == 0 && !reading) {
      send(List.of());
    }
  }

  void stop() {
    stopped = true;
    peer.close();
  }

  private long position() {
    next = Math.max(next, log.firstIndex());
    return next;
  }

  private void send(List<Entry> entries) {
    long previous = position() - 1;
    long bytes = weigh(entries);
    int sentOn = course;
    next += entries.size();
    bytesInFlight += bytes;
    callsInFlight++;
    var append =
        new Append(
            leader.term,
            previous,
            log.termAt(previous),
            log.firstIndex(),
            leader.commitIndex(),
            log.lastIndex(),
            entries);
    Futures.detach(
        env,
        peer.call(
                Messages.APPEND,
                append,
                PATIENCE.plusMillis(bytesInFlight / SLOWEST_BYTES_PER_MILLI))
            .handle(
                (ack, error) -> {
                  bytesInFlight -= bytes;
                  callsInFlight--;
                  if (!stopped && sentOn == course) {
                    if (error == null) {
                      answered(ack);
                    } else {
                      lost(Failure.expect(error));
                    }
                  }
                  pump();
                  return true;
                }));
  }

  private static long weigh(List<Entry> entries) {
    long bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.weight();
    }
    return bytes;
  }

  private void answered(Ack ack) {
    reachable = true;
    if (ack.accepted()) {
      matched = Math.max(matched, ack.index());
    } else {
      course++;
      matched = Math.min(matched, ack.index());
      next = Math.min(ack.index(), log.lastIndex()) + 1;
    }
    leader.heard(ack.term());
  }

  /** The next probe finds out what arrived. */
  private void lost(Failure why) {
    if (reachable) {
      LOG.info("the log does not reach {}: {}", address, why.getMessage());
    }
    env.metrics()
        .events("store_failed_appends", "Parts of the log that a node did not take.")
        .increment();
    course++;
    reachable = false;
    peer.close();
  }
}
