package reprise.postgres.gateway.record;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.probe.ReplicaProgress;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Sight;
import reprise.postgres.raw.Snapshot;

/**
 * The time of a replica's stream: the primary's clock, set back by the replica's lag. So the order
 * takes the stream's blocks beside the commits that they saw, and none waits in its memory. It
 * moves by ticks, and lives on the main loop.
 */
public final class ReplicaClock {
  public static final Loss PROMOTED =
      Loss.unrecordable("a replica was promoted, and went on serving its clients");

  /** A replica holds the order back for no longer. Its reads from further back are in doubt. */
  public static final Duration MOST_LAG = Duration.ofMinutes(10);

  /** The order must look past the place where a replica stands still, to place its reads there. */
  private static final long AHEAD_MICROS = Sight.MOST_AHEAD_MICROS / 2;

  /**
   * Some time after {@code asked}, the replica had replayed up to {@code position}. That was all
   * that the primary had logged at the time {@code reached}.
   */
  public record Look(long asked, long position, long reached) {}

  /**
   * @param time the stream's, until the next tick
   * @param reached the replica had replayed all that the primary had logged by then
   */
  private record Tick(long time, long reached, long position) {}

  /** What a worker has handed over, with the time of that and of the replica's last commit then. */
  private record Handed(Runnable work, long since, long lastCommit) {}

  /** A replica that does not answer is not waited for longer. */
  private static final long MOST_WAIT_MICROS = 1_000_000;

  final ReplicaProgress progress;
  private final TreeMap<Long, Tick> byRealTime = new TreeMap<>();

  private final ArrayDeque<Handed> waiting = new ArrayDeque<>();

  /** These two are for the records that are being released. The position is 0 if it is unknown. */
  private long lastCommit;

  private long ceiling;

  ReplicaClock(ReplicaProgress progress, long began) {
    this.progress = progress;
    byRealTime.put(Long.MIN_VALUE, new Tick(began, began, 0));
  }

  /**
   * Gives the heartbeat that tells the order of a new tick. It lets the order go on without
   * statements on the primary, if it has a snapshot from there.
   */
  Exchange tick(long now, long reached, @Nullable Snapshot ofPrimary) {
    Tick last = byRealTime.lastEntry().getValue();
    long known = Math.max(last.reached, Math.min(reached, now));
    long lagging = Math.max(Math.min(now, known + AHEAD_MICROS), now - MOST_LAG.toNanos() / 1000);
    var next = new Tick(Math.max(last.time + 1, lagging), known, progress.replayed());
    // What a worker has dated already may have begun before the replica came this far.
    byRealTime.put(now + 1, next);
    Exchange heartbeat = Exchange.heartbeat(next.time);
    heartbeat.sight = Sight.at(Math.max(1, next.position)).dated(next.time - known, 0);
    heartbeat.before = ofPrimary;
    return heartbeat;
  }

  /** No probe can follow a failure. So records wait until the replica has been asked again. */
  void hold(Runnable work, long now) {
    waiting.addLast(new Handed(work, now, progress.lastCommit()));
  }

  /** The replica was at that position at some time after {@code asked}. */
  void release(long asked, long position, long now) {
    while (!waiting.isEmpty()
        && waiting.getFirst().since < Math.max(asked, now - MOST_WAIT_MICROS)) {
      Handed next = waiting.removeFirst();
      lastCommit = next.lastCommit;
      ceiling = next.since < asked ? position : 0;
      next.work.run();
    }
  }

  long timeAt(long real) {
    return tickAt(real).getValue().time;
  }

  /** No record that is still to come began before then. */
  void forgetBefore(long real) {
    byRealTime.headMap(tickAt(real).getKey()).clear();
  }

  /** Puts a worker's record into the stream's terms. */
  void restate(Exchange record) {
    Map.Entry<Long, Tick> entry = tickAt(record.start);
    Tick tick = entry.getValue();
    long lag = entry.getKey() == Long.MIN_VALUE ? 0 : entry.getKey() - tick.reached;
    long due = Math.min(record.start, Math.max(record.start - lag, lastCommit));
    long shift = tick.time - record.start;
    record.start += shift;
    record.end += record.end == 0 ? 0 : shift;
    record.closing += record.closing == 0 ? 0 : shift;
    if (record.isHeartbeat() && record.number == 0) {
      // With an older time than the ticks ahead of it, it would pass for a long transaction.
      record.start = byRealTime.lastEntry().getValue().time;
      return;
    }
    if (record.isHeartbeat()) {
      record.number |= Exchange.REPLICA_SESSION;
      return;
    }
    record.session |= Exchange.REPLICA_SESSION;
    record.sight =
        record
            .sight
            .within(tick.position, record.outcome.failed() ? ceiling : 0)
            .dated(tick.time - tick.reached, due - tick.time);
    record.before = null;
    record.bound = null;
    record.after = null;
    record.set(Exchange.Flag.PINNED, false);
  }

  private Map.Entry<Long, Tick> tickAt(long real) {
    return Objects.requireNonNullElseGet(byRealTime.floorEntry(real), byRealTime::firstEntry);
  }
}
