package reprise.postgres.order.merge;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.LockedRows;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.order.merge.HeldEvents.Node;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.session.Intake;
import reprise.postgres.order.stamp.Event;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * Puts the sessions of replicas among the primary's events. A statement begins behind the commits
 * that it saw, and ends behind those that it may have seen. Only the commits that change what it
 * reads count. See docs/internals/postgres-replicas.md.
 */
final class ReplicaMerge {
  /** A statement that would keep more events waiting is placed at once, and is in doubt. */
  private static final int MOST_HELD = 200_000;

  private static final int MOST_SNAPSHOTS = 128;

  /** A session's next event, which may come once the order has reached its time. */
  private record Turn(long time, Event event) {}

  /** A replica had come to that position and that time when its stream's clock read {@code at}. */
  private record Tick(long at, long position, long time) {}

  private static final class Session implements Comparable<Session> {
    final long serial;
    final ArrayDeque<Turn> turns = new ArrayDeque<>();

    /** Its next turn's time, or once that has come, the position that it saw. */
    long key;

    long floor;

    /** Its latest event. */
    @Nullable Node last;

    /** The latest transaction whose one snapshot has no sure place. */
    @Nullable CapturedTransaction misplaced;

    /** Whether it has gone on beyond the capture's end. */
    boolean cutOff;

    Session(long serial) {
      this.serial = serial;
    }

    @Override
    public int compareTo(Session other) {
      return key != other.key ? Long.compare(key, other.key) : Long.compare(serial, other.serial);
    }
  }

  private final CommitLog log;
  private final HeldEvents held = new HeldEvents();
  private final Map<CapturedSession, Session> sessions = new LinkedHashMap<>();
  private final PriorityQueue<Session> early = new PriorityQueue<>();
  private final PriorityQueue<Session> due = new PriorityQueue<>();

  /** By stream, from the last that the streams' horizon has passed. */
  private final Map<CapturedSession, ArrayDeque<Tick>> ticks = new LinkedHashMap<>();

  /** The primary's events since its last snapshot. */
  private final List<Event> undated = new ArrayList<>();

  /** All statements that are still to be added saw the log up to here, and as it was then. */
  private long safePosition;

  private long safeTime;
  private long serial;
  private long heldClock;
  private Snapshot observed;
  private long clock;
  private long end = Long.MAX_VALUE;

  /** It takes the events that come behind the snapshot {@code from}. */
  ReplicaMerge(@Nullable RowIndex rows, Snapshot first, Snapshot from) {
    log = new CommitLog(rows, first, from);
    observed = from;
    heldClock = from.clock();
    clock = heldClock;
  }

  /** Takes the primary's next event. */
  void take(Event event) {
    if (event instanceof Event.Observe(Snapshot snapshot)) {
      heldClock = Math.max(heldClock, snapshot.clock());
      holdUndated();
      log.observe(snapshot);
      held.addLast(new Node(event, heldClock));
    } else if (undated.isEmpty() && (event instanceof Event.Seam || event instanceof Event.Mark)) {
      held.addLast(new Node(event, heldClock));
    } else {
      undated.add(event);
    }
  }

  private void holdUndated() {
    for (Event event : undated) {
      var node = new Node(event, heldClock);
      long xid = committedBy(event);
      node.commit = xid == 0 ? null : log.take(xid, heldClock);
      if (node.commit != null) {
        node.commit.node = node;
      }
      held.addLast(node);
    }
    undated.clear();
  }

  private static long committedBy(Event event) {
    return switch (event) {
      case Event.Close(var it, _) when it.resolves != null ->
          it.resolves.commits() ? it.resolves.xid() : 0;
      case Event.Close(var it, _) -> it.committed && it.prepares == null ? it.xid : 0;
      case Event.RunAndCommit(Action write) -> write.transaction.xid;
      case Event.Apply(var bypass, _) -> bypass.xid;
      default -> 0;
    };
  }

  void add(Intake.Arrival arrival) {
    CapturedSession client = arrival.client;
    Exchange tick = arrival.tick;
    if (tick != null) {
      ticks
          .computeIfAbsent(client, _ -> new ArrayDeque<>())
          .addLast(new Tick(tick.start, tick.sight.from(), tick.start - tick.sight.ahead()));
      return;
    }
    Session session = sessions.computeIfAbsent(client, _ -> new Session(++serial));
    boolean wasIdle = session.turns.isEmpty();
    if (arrival.type == Exchange.Type.HELLO) {
      session.turns.add(new Turn(arrival.time, new Event.Connect(client, arrival.time)));
    }
    CapturedTransaction transaction = arrival.transaction;
    if (transaction != null) {
      for (Action action : transaction.actions) {
        session.turns.add(new Turn(action.call.start, new Event.Begin(action, false)));
      }
      if (!transaction.continues || transaction.head != null) {
        long time = transaction.end == null ? 0 : transaction.end.start;
        session.turns.add(new Turn(time, new Event.Close(transaction, false)));
      }
    }
    if (arrival.type == Exchange.Type.GOODBYE) {
      session.turns.add(new Turn(arrival.time, new Event.MayHaveLeft(client)));
      session.turns.add(new Turn(arrival.time, new Event.Disconnect(client, arrival.time)));
    } else if (arrival.prepared != null) {
      session.turns.add(new Turn(arrival.time, new Event.Prepare(client, arrival.prepared)));
    }
    if (wasIdle) {
      await(session);
    }
  }

  /**
   * Gives out what is settled.
   *
   * @param horizon each transaction that began before it, by its stream's clock, has been added
   */
  void advance(long horizon, Consumer<Event> out) {
    holdUndated();
    safePosition = Long.MAX_VALUE;
    safeTime = Long.MAX_VALUE;
    // A stream's horizon is the time of one of its ticks, until it ends.
    ticks.values().removeIf(it -> it.getLast().at < horizon);
    for (ArrayDeque<Tick> stream : ticks.values()) {
      Tick tick = stream.removeFirst();
      while (!stream.isEmpty() && stream.getFirst().at <= horizon) {
        tick = stream.removeFirst();
      }
      stream.addFirst(tick);
      safePosition = Math.min(safePosition, tick.at <= horizon ? tick.position : 0);
      safeTime = Math.min(safeTime, tick.time - Math.max(0, tick.at - horizon));
    }
    while (placeAllThatComeFirst()) {
      Node head = held.head();
      if (head == null
          || (head.clock > safeTime
              && (head.commit != null ? head.commit.position : log.firstOpenPosition())
                  > safePosition)) {
        return;
      }
      giveOut(held.removeHead(), out);
    }
  }

  /** Nothing comes that began after that time, or that saw more than the last snapshot. */
  void finish(long time, Consumer<Event> out) {
    end = time;
    ticks.clear();
    advance(Long.MAX_VALUE, out);
  }

  /** No statement that it has yet to give out began earlier. */
  long oldestWaiting() {
    long oldest = held.oldest();
    for (Session session : sessions.values()) {
      for (Turn turn : session.turns) {
        oldest = turn.time > 0 ? Math.min(oldest, turn.time) : oldest;
      }
    }
    return oldest;
  }

  private void giveOut(Node node, Consumer<Event> out) {
    if (node.commit != null) {
      log.pass(node.commit);
    }
    switch (node.event) {
      case Event.Observe(Snapshot snapshot) -> observed = snapshot;
      case Event.Begin(Action action, _) when action.call.isOnAReplica() ->
          action.call.before = action.call.before == null ? null : observed;
      default -> {}
    }
    out.accept(node.event);
  }

  /** Returns false if one has to wait for more of the primary's events. */
  private boolean placeAllThatComeFirst() {
    while (true) {
      Node head = held.head();
      if (head != null && head.clock == 0) {
        return true;
      }
      clock = Math.max(clock, head == null ? heldClock : head.clock);
      while (!early.isEmpty() && early.element().key <= Math.min(clock, end)) {
        Session session = early.remove();
        if (session.turns.element().event instanceof Event.Begin(Action action, _)) {
          session.floor = LogWindow.of(action, session.floor, 0, log).low();
        }
        session.key = session.floor;
        due.add(session);
      }
      Session next = due.peek();
      if (next == null
          || (next.key >= log.firstOpenPosition()
              && (head == null || head.commit == null || next.key >= head.commit.position))) {
        return true;
      }
      if (!takeTurn(next)) {
        return false;
      }
      due.remove();
      next.turns.remove();
      await(next);
    }
  }

  private void await(Session session) {
    if (session.cutOff) {
      session.turns.clear();
    } else if (!session.turns.isEmpty()) {
      session.key = session.turns.element().time;
      early.add(session);
    }
  }

  private boolean takeTurn(Session session) {
    Event event = session.turns.element().event;
    if (event instanceof Event.Begin(Action action, _)) {
      return place(session, action);
    }
    insert(session, behindLast(session), event);
    if (event instanceof Event.Disconnect(var client, _)) {
      sessions.remove(client);
    }
    return true;
  }

  private boolean place(Session session, Action action) {
    LogWindow window = LogWindow.of(action, session.floor, ceilingOf(session, action), log);
    boolean misplaced =
        (action.call.sight.opens() || (action.isRepeatedFailure() && !action.tooLate))
            && (!log.isKnown() || log.passedUpTo > window.low() || action.call.sight.to() == 0);
    var relevant = new ArrayList<Node>(0);
    for (long number = log.firstOpen(); ; number++) {
      CommitLog.Entry entry = log.get(number);
      if (entry == null || entry.position > window.high()) {
        break;
      }
      if (entry.node != null && changes(entry.node, window.reads())) {
        if (mayOnlyFollow(entry.node, window, session, action)) {
          misplaced = true;
          window = window.asProbed();
          break;
        }
        relevant.add(entry.node);
      } else if (entry.node == null && !entry.passed) {
        if (end == Long.MAX_VALUE && held.size() < MOST_HELD) {
          return false;
        }
        session.cutOff = end != Long.MAX_VALUE;
        misplaced = true;
        break;
      }
    }
    if (!session.cutOff) {
      relevant.forEach(held::hoist);
      session.floor = Math.max(session.floor, window.low());
      putAmong(relevant, session, action, window, misplaced);
    }
    return true;
  }

  /** No probe follows a failure, but one goes ahead of its session's next statement. */
  private static long ceilingOf(Session session, Action action) {
    if (action.failed()) {
      for (Turn turn : session.turns) {
        if (turn.event instanceof Event.Begin(Action next, _)
            && next != action
            && next.call.sight.opens()) {
          return next.transaction.oneSnapshot ? next.call.sight.to() : next.call.sight.from();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * Whether a commit that a statement most likely did not see must stay behind it. A session's
   * steps keep their order, and a later one may have to run ahead of that commit.
   */
  private boolean mayOnlyFollow(Node commit, LogWindow window, Session session, Action action) {
    long position = Objects.requireNonNull(commit.commit).position;
    if (position <= window.probed()) {
      return false;
    }
    for (Turn turn : session.turns) {
      if (turn.event instanceof Event.Begin(Action next, _)
          && next != action
          && next.call.sight.opens()) {
        if (next.call.sight.from() >= position) {
          return false;
        } else if (changes(commit, LogWindow.readsOf(next))) {
          return true;
        }
      }
    }
    return position > safePosition && commit.clock > safeTime;
  }

  /** {@code relevant} has the held commits that it may have seen, in the log's order. */
  private void putAmong(
      List<Node> relevant, Session session, Action action, LogWindow window, boolean unsure) {
    int earliest = behindLast(session);
    int begin = earliest;
    int stop = earliest;
    int firstUnsure = Integer.MAX_VALUE;
    boolean misordered = false;
    long highest = 0;
    long xmax = 0;
    for (int i = 0, left = relevant.size(); i < earliest || left > 0; i++) {
      Node node = held.get(i);
      CommitLog.Entry commit = node.commit;
      if (commit == null || !changes(node, window.reads())) {
        continue;
      }
      xmax = Math.max(xmax, commit.xid + 1);
      if (commit.position <= window.high()) {
        left -= relevant.contains(node) ? 1 : 0;
        stop = Math.max(stop, i + 1);
      }
      if (commit.position <= window.low()) {
        begin = Math.max(begin, i + 1);
      } else {
        firstUnsure = Math.min(firstUnsure, i);
      }
      misordered |= highest > Math.max(commit.position, window.low());
      highest = Math.max(highest, commit.position);
    }
    boolean misplaced = unsure || misordered || firstUnsure < begin;
    Exchange call = action.call;
    boolean shares = false;
    if (action.takesSnapshot()) {
      begin = Math.clamp(firstUnsure, earliest, begin);
      shares = begin < stop && maySearch(action.transaction, relevant);
      misplaced |= begin < stop && !shares;
      session.misplaced = misplaced ? action.transaction.firstPart() : null;
    } else if (misplaced && call.after != null) {
      // It is tried around them all.
      begin = Math.clamp(firstUnsure, earliest, begin);
      call.after = new Snapshot(Math.max(xmax, call.after.xmax()), new long[0], call.after.clock());
    }
    call.misplaced |= misplaced || session.misplaced == action.transaction.firstPart();
    putEnd(session, action, stop);
    if (action.takesSnapshot()) {
      // Its probe read the position just after the snapshot was taken, so the last is likeliest.
      insert(stop, new Event.Begin(action, false));
      session.last = action.isInstant() ? held.get(stop) : session.last;
      begin = shares ? begin : stop;
    }
    Event atEach = shares ? new Event.MayOpen(action) : new Event.MaySee(window.reads());
    for (int i = stop - 1; i >= begin; i--) {
      if (held.get(i).commit != null && changes(held.get(i), window.reads())) {
        insert(i + 1, atEach);
      }
    }
    if (!action.takesSnapshot()) {
      insert(begin, new Event.Begin(action, false));
      session.last = action.isInstant() ? held.get(begin) : session.last;
    }
    insert(begin, atEach);
  }

  /** Whether a replay can try each of its statements under several snapshots, and tell a fit. */
  private static boolean maySearch(CapturedTransaction transaction, List<Node> commits) {
    return commits.size() < MOST_SNAPSHOTS
        && transaction.head == null
        && !transaction.continues
        && commits.stream().noneMatch(it -> changes(it, PendingStep.SCHEMA))
        && transaction.actions.stream().allMatch(ReplicaMerge::isPlainQuery);
  }

  private static boolean isPlainQuery(Action action) {
    Footprint footprint = action.footprint;
    return action.isAlikeUnderASavepoint()
        && !action.spread
        && action.call.portals.isEmpty()
        && footprint.releases.isEmpty()
        && footprint.changesNothing()
        && !(footprint.effects.changesSession() || footprint.takesAnyRows())
        && !footprint.effects.command().is(0, "declare")
        && LockedRows.raisedNothing(action.call);
  }

  private void putEnd(Session session, Action action, int index) {
    if (action.isRepeatedFailure()) {
      insert(session, index, new Event.Expire(action));
      insert(index, new Event.Fail(action));
    } else if (!action.isInstant()) {
      insert(session, index, new Event.End(action, false));
    }
  }

  private static boolean changes(Node commit, List<Touch> reads) {
    return TouchSet.conflict(reads, HeldEvents.changedBy(commit));
  }

  private int behindLast(Session session) {
    return session.last != null && session.last.isHeld ? held.indexOf(session.last) + 1 : 0;
  }

  private void insert(Session session, int index, Event event) {
    insert(index, event);
    session.last = held.get(index);
  }

  /** It goes out as soon as the event ahead of it has. */
  private void insert(int index, Event event) {
    held.insert(index, new Node(event, 0));
  }
}
