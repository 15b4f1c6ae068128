package reprise.postgres.order.merge;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.SerializableConsumer;
import reprise.model.Touch;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.stamp.Event;
import reprise.postgres.raw.Snapshot;

/**
 * Fires all sessions' events in one order that production could have had.
 *
 * <p>Snapshots and commits form a chain: snapshots by how many transactions they saw end, and each
 * commit just before the first snapshot that sees it. Other events go between them by the server's
 * clock. An event that frees locks has a time before it truly happened, and one that took locks a
 * time after, so a waiter always follows what it waited for.
 */
final class Timeline {
  /** One session's events, which keep their order. */
  static final class Line {
    private final ArrayDeque<Entry> events = new ArrayDeque<>();
    private long latest;

    /** The time that an event would get. */
    long atLeast(long time) {
      return Math.max(latest, time);
    }
  }

  interface Unrecorded extends LongConsumer, Serializable {}

  private enum Kind {
    TIMED,
    CHAINED,
    /** Chained, and may have waited for locks after its time. */
    WAITING_COMMIT
  }

  /**
   * @param finished if its time is an upper bound, the most transactions that had ended by then
   * @param locks those that a commit frees, or that a statement which ends may have waited for
   */
  private record Entry(
      Line line,
      long time,
      long serial,
      Kind kind,
      long finished,
      List<Touch> locks,
      @Nullable Event fire)
      implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return time != other.time
          ? Long.compare(time, other.time)
          : Long.compare(serial, other.serial);
    }
  }

  /** {@code time} is its event's, which the queue then need not load. */
  private record Sighting(long finished, long time, Snapshot snapshot, Entry event)
      implements Comparable<Sighting> {
    @Override
    public int compareTo(Sighting other) {
      return finished != other.finished
          ? Long.compare(finished, other.finished)
          : time != other.time ? Long.compare(time, other.time) : event.compareTo(other.event);
    }
  }

  private final Unrecorded unrecorded;
  private final SerializableConsumer<Event> firing;
  private final PriorityQueue<Entry> timed = new PriorityQueue<>();
  private final PriorityQueue<Sighting> snapshots = new PriorityQueue<>();
  private final Long2ObjectMap<Entry> commits = new Long2ObjectOpenHashMap<>();

  /** By ID, the transactions that ended with no command. */
  private final Long2ObjectMap<Entry> losses = new Long2ObjectOpenHashMap<>();

  /** The commits by their times. Null until a commit with deferred checks makes that matter. */
  private @Nullable NavigableSet<Entry> unseenCommits;

  private @Nullable Snapshot unbounded;
  private long end = Long.MAX_VALUE;
  private Snapshot current;
  private Snapshot next;
  private long serial;

  /**
   * {@code firing} gets the events and the snapshots, in order. {@code unrecorded} gets each ID
   * that ends with no commit here, and may still add one.
   */
  Timeline(Snapshot first, Unrecorded unrecorded, SerializableConsumer<Event> firing) {
    this.unrecorded = unrecorded;
    this.firing = firing;
    current = first;
    next = first;
  }

  /** Nothing fires after the last snapshot, whose clock must be from before it was taken. */
  void endAt(Snapshot last) {
    end = last.clock();
    unbounded = new Snapshot(last.xmax(), last.running(), Long.MAX_VALUE - 1);
    atSnapshot(new Line(), unbounded, last.clock(), null);
  }

  /** For an event that came no earlier than {@code time}. */
  void at(Line line, long time, @Nullable Event fire) {
    by(line, time, 0, List.of(), fire);
  }

  /**
   * For one that had come by {@code time}, when at most {@code finished} transactions had ended.
   * Where no probe tells that, {@code finished} is 0 and {@code needs} has the locks that it took.
   */
  void by(Line line, long time, long finished, List<Touch> needs, @Nullable Event fire) {
    Entry event = add(line, time, Kind.TIMED, finished, needs, fire);
    if (line.events.size() == 1) {
      timed.add(event);
    }
  }

  void atSnapshot(Line line, Snapshot snapshot, long time, @Nullable Event fire) {
    Entry event = add(line, time, Kind.CHAINED, 0, List.of(), fire);
    snapshots.add(new Sighting(snapshot.finished(), event.time, snapshot, event));
  }

  /** A snapshot that nothing runs under still tells which commits came first. */
  void observe(Snapshot snapshot, @Nullable Event fire) {
    atSnapshot(new Line(), snapshot, 0, fire);
  }

  void atCommit(
      Line line, long xid, long time, boolean mayWait, List<Touch> held, @Nullable Event fire) {
    if (current.sees(xid)) {
      throw disorder();
    }
    Entry commit = add(line, time, mayWait ? Kind.WAITING_COMMIT : Kind.CHAINED, 0, held, fire);
    commits.put(xid, commit);
    if (unseenCommits != null) {
      unseenCommits.add(commit);
    }
  }

  /**
   * For a transaction whose end no gateway saw. It holds its locks as long as a snapshot shows it
   * running, and may yet turn out to be an unrecorded commit.
   */
  void atLoss(Line line, long xid, long time, @Nullable Event fire) {
    if (current.sees(xid)) {
      at(line, time, fire);
    } else {
      losses.put(xid, add(line, time, Kind.CHAINED, 0, List.of(), fire));
    }
  }

  long end() {
    return end;
  }

  /** The latest snapshot that has fired. */
  Snapshot current() {
    return current;
  }

  /** The time of the one whose commits are being found, by which those had all their locks. */
  long nextClock() {
    return Math.min(next.clock(), end);
  }

  /** Those that the next one lists as running, and that have no commit here. */
  LongStream stillUnrecorded() {
    return Arrays.stream(next.running()).filter(xid -> !commits.containsKey(xid));
  }

  /** Fires what is settled, given that every transaction begun before the horizon was added. */
  void advance(long horizon) {
    while (!current.equals(unbounded)
        && !snapshots.isEmpty()
        && snapshots.element().snapshot.clock() < horizon) {
      Sighting next = snapshots.remove();
      if (next.snapshot.finished() < current.finished()) {
        throw disorder();
      }
      if (next.snapshot.finished() > current.finished()) {
        List<Entry> seen = commitsSeenBy(next.snapshot);
        boolean mayHaveWaited = false;
        for (Entry commit : seen) {
          fireChained(commit);
          mayHaveWaited |= commit.kind == Kind.WAITING_COMMIT;
        }
        if (mayHaveWaited) {
          fireAllThatMayPrecede(next.snapshot);
        }
      }
      current = next.snapshot;
      fireTimedBefore(next.event);
      firing.accept(new Event.Observe(current));
      fireChained(next.event);
    }
  }

  /** No statement that has yet to fire began earlier. */
  long oldestWaiting() {
    return Stream.of(
            timed.stream(),
            snapshots.stream().map(Sighting::event),
            commits.values().stream(),
            losses.values().stream())
        .flatMap(it -> it)
        .filter(it -> it.time > 0)
        .mapToLong(
            it -> it.fire instanceof Event.RunAndCommit(Action write) ? write.call.start : it.time)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Fires the rest. A snapshot from before the last one's time cannot have seen more than that. */
  void finish() {
    advance(Long.MAX_VALUE);
    if (snapshots.stream().anyMatch(it -> it.snapshot.clock() < end)) {
      throw disorder();
    }
  }

  private List<Entry> commitsSeenBy(Snapshot snapshot) {
    next = snapshot;
    var seen = new ArrayList<Entry>();
    snapshot.forEachEndedSince(
        current,
        xid -> {
          if (losses.containsKey(xid) && snapshot.sees(xid)) {
            seen.add(losses.remove(xid));
          }
          if (!commits.containsKey(xid) && snapshot.sees(xid)) {
            unrecorded.accept(xid);
          }
          if (commits.containsKey(xid) && snapshot.sees(xid)) {
            seen.add(commits.remove(xid));
          }
        });
    if (unseenCommits != null) {
      seen.forEach(unseenCommits::remove);
    }
    seen.sort(null);
    return seen;
  }

  private Entry add(
      Line line, long time, Kind kind, long finished, List<Touch> locks, @Nullable Event fire) {
    line.latest = line.atLeast(time);
    var event = new Entry(line, line.latest, ++serial, kind, finished, locks, fire);
    line.events.addLast(event);
    return event;
  }

  private void fireTimedBefore(Entry event) {
    while (!timed.isEmpty() && timed.element().compareTo(event) < 0) {
      fire(timed.remove());
    }
  }

  /**
   * A commit that may wait takes its place at the first snapshot that sees it. That snapshot's
   * event has its statement's start for a time, which may lie before the rollback that let the
   * commit go.
   */
  private void fireAllThatMayPrecede(Snapshot snapshot) {
    var later = new ArrayList<Entry>();
    while (!timed.isEmpty() && timed.element().time < Math.min(snapshot.clock(), end)) {
      Entry next = timed.remove();
      if (next.finished < snapshot.finished() && !mayAwaitUnseenCommit(next)) {
        fire(next);
      } else {
        later.add(next);
      }
    }
    timed.addAll(later);
  }

  /** A probe reads the clock after it takes its snapshot, and any commit may come in between. */
  private boolean mayAwaitUnseenCommit(Entry end) {
    if (end.locks.isEmpty()) {
      return false;
    }
    if (unseenCommits == null) {
      unseenCommits = new TreeSet<>(commits.values());
    }
    return unseenCommits.headSet(end, false).stream()
        .anyMatch(it -> TouchSet.conflict(end.locks, it.locks));
  }

  private void fireChained(Entry event) {
    fireTimedBefore(event);
    if (event.line.events.getFirst().serial != event.serial) {
      throw disorder();
    }
    fire(event);
  }

  private void fire(Entry event) {
    event.line.events.removeFirst();
    Entry next = event.line.events.peekFirst();
    if (next != null && next.kind == Kind.TIMED) {
      timed.add(next);
    }
    if (event.fire != null) {
      firing.accept(event.fire);
    }
  }

  private static Failure disorder() {
    return Failure.refused("the server's snapshots and its clock contradict each other");
  }
}
