package reprise.replay.gate;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.replay.ReplayBackend;
import reprise.replay.protocol.GateControl.Broken;
import reprise.replay.protocol.GateControl.Pace;
import reprise.replay.protocol.GateTimes;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Runs each step once its session's previous step and its predecessors have finished, and it is
 * due. This is the only place that starts a replayed request.
 */
final class Scheduler {
  /** Steps that finish at once must not keep the loop from its input. */
  private static final int STEPS_PER_TURN = 12;

  private static final int LANES_PER_TURN = 2;

  private final Env env;
  private final ReplayBackend.Sessions database;
  private final SessionProgress progress;
  private final Peers peers;
  private final boolean unordered;
  private final Runnable onReplayed;
  private final Timetable<HeldSession> timetable;
  private final Long2ObjectOpenHashMap<HeldSession> sessions = new Long2ObjectOpenHashMap<>();
  private final Deadlines deadlines;

  private final RunQueue<HeldSession> runnable;

  /** Lanes with room for more steps. Admitting them fills the time in which no step can run. */
  private final ArrayDeque<HeldLane> toRefill = new ArrayDeque<>();

  private GateTimes times = new GateTimes();
  private volatile @Nullable Broken broken;
  private int running;
  private boolean draining;
  private boolean closed;

  /** A session and its admitted steps. They finish in their order. */
  private final class HeldSession implements SessionProgress.Waiter {
    final long id;
    final ArrayDeque<HeldStep> steps = new ArrayDeque<>(4);
    ReplayBackend.@Nullable Session connection;

    /** The index of the first pair of predecessors that is not known to be met. */
    int unmet;

    /** How many of the next steps the database has already. */
    int ahead;

    long turnNanos;
    long readyNanos;
    boolean sent;

    /** Whether its open transaction has written. */
    boolean wrote;

    boolean hasSlack;

    HeldSession(long id) {
      this.id = id;
    }

    long[] predecessors() {
      return steps.element().step.predecessors();
    }

    long awaited() {
      return predecessors()[unmet + 1];
    }

    @Override
    public long awaitedRank() {
      return Step.rank(awaited());
    }

    @Override
    public void wake(long lagNanos) {
      readyNanos = later(readyNanos, env.nanoTime() - lagNanos);
      enqueue(this);
    }
  }

  Scheduler(
      Env env,
      ReplayBackend.Sessions database,
      SessionProgress progress,
      Peers peers,
      Deadlines deadlines,
      boolean unordered,
      Runnable onReplayed) {
    this.deadlines = deadlines;
    runnable = new RunQueue<>(deadlines);
    this.env = env;
    this.database = database;
    this.progress = progress;
    this.peers = peers;
    this.unordered = unordered;
    this.onReplayed = onReplayed;
    timetable = new Timetable<>(env, this::enqueue);
  }

  void admit(HeldStep held) {
    HeldSession session = sessions.get(held.step.session());
    if (session == null) {
      session = new HeldSession(held.step.session());
      sessions.put(session.id, session);
    }
    Step.Work work = held.step.work();
    if (work != null) {
      database.prefetch(work);
    }
    long position = held.step.position();
    long[] predecessors = held.step.predecessors();
    for (int pair = 0; pair < predecessors.length; pair += 2) {
      if (predecessors[pair] >= 0) {
        deadlines.noteEdge(Math.abs(predecessors[pair + 1]), position);
      }
    }
    if (work != null && work.opens() && !session.steps.isEmpty()) {
      deadlines.noteEdge(session.steps.getLast().step.position(), position);
    }
    session.steps.add(held);
    if (session.steps.size() == 1) {
      beginTurn(session, env.nanoTime());
    }
  }

  void follow(Pace pace) {
    timetable.follow(pace);
  }

  /** Counts the time for which a lane had nothing to run. At a pace, lateness says it better. */
  void countStarvation(long sinceNanos) {
    if (!timetable.isHeld() && !timetable.isPaced()) {
      times.replayerMicros += micros(env.nanoTime() - later(sinceNanos, timetable.sinceNanos()));
    }
  }

  long nextDueMicros() {
    return timetable.nextDueMicros();
  }

  int running() {
    return running;
  }

  @Nullable Broken broken() {
    return broken;
  }

  GateTimes takeTimes() {
    GateTimes taken = times;
    times = new GateTimes();
    return taken;
  }

  String describeWait(long id) {
    HeldSession session = sessions.get(id);
    if (session.sent) {
      return "the test database";
    }
    return !unordered && session.unmet < session.predecessors().length
        ? (Step.isSnapshot(session.awaited()) ? "the snapshot of request " : "request ")
            + Step.stepOf(session.awaited())
        : "its time";
  }

  void close() {
    closed = true;
    timetable.clear();
    database.close();
  }

  private void beginTurn(HeldSession session, long now) {
    session.unmet = 0;
    session.sent = false;
    session.turnNanos = now;
    session.readyNanos = now;
    enqueue(session);
  }

  private void enqueue(HeldSession session) {
    session.hasSlack = runnable.add(session, session.steps, session.wrote) != RunQueue.Urgency.NOW;
    drainSoon();
  }

  private void drainSoon() {
    if (!draining) {
      draining = true;
      env.execute(this::drain);
    }
  }

  private void drain() {
    Queue<HeldSession> queue = runnable.nextTurn();
    if (queue.isEmpty()) {
      for (int left = LANES_PER_TURN; left > 0 && !toRefill.isEmpty() && isLive(); left--) {
        toRefill.remove().refill();
      }
    }
    for (int left = STEPS_PER_TURN; left > 0 && !queue.isEmpty() && isLive(); left--) {
      advance(queue.remove());
    }
    peers.flush();
    draining = false;
    if (isLive() && !(runnable.isEmpty() && toRefill.isEmpty())) {
      drainSoon();
    }
  }

  private boolean isLive() {
    return !closed && broken == null;
  }

  private void advance(HeldSession session) {
    HeldStep held = session.steps.element();
    Step.Work work = held.step.work();
    if (work != null && held.judged && session.connection == null && !work.opens()) {
      // The tail of a transaction that an earlier attempt settled.
      finish(session, null);
      return;
    }
    session.unmet = firstUnmet(held.step, session.unmet);
    if (session.unmet < session.predecessors().length) {
      progress.await(session.predecessors()[session.unmet], session);
      return;
    }
    long now = env.nanoTime();
    if (work == null) {
      finish(session, null);
    } else if (timetable.isDue(work.startMicros(), now)) {
      countWaits(session, timetable.dueNanos(work.startMicros()), now);
      send(session, held.step.position(), work);
    } else {
      timetable.hold(work.startMicros(), session);
    }
  }

  private void countWaits(HeldSession session, long dueNanos, long now) {
    long ready = later(session.readyNanos, dueNanos);
    // Flat out, a step with slack waits for more urgent ones, which does not slow the run.
    long blamedFrom = session.hasSlack && !timetable.isPaced() ? now : ready;
    times.graphMicros += micros(blamedFrom - later(session.turnNanos, dueNanos));
    times.replayerMicros += micros(now - blamedFrom);
    times.readyToSent.recordValue(micros(now - ready));
    if (timetable.isPaced()) {
      times.behindSchedule.recordValue(micros(now - dueNanos));
    }
  }

  private void send(HeldSession session, long position, Step.Work work) {
    if (session.connection == null) {
      session.connection = database.open(session.id);
    }
    session.sent = true;
    session.wrote = !work.closes() && (session.wrote || work.kind() == Request.Kind.WRITE);
    running++;
    CompletableFuture<Outcome> result =
        work.snapshotNode()
            ? session.connection.execute(position, work, () -> finishSnapshot(session, position))
            : session.connection.execute(position, work);
    if (work.kind() == Request.Kind.COMMIT
        && !result.isDone()
        && (timetable.isPaced() || deadlines.isUrgent(position))) {
      database.hurryCommits();
    }
    if (session.ahead > 0) {
      session.ahead--;
    } else if (!timetable.isPaced() && !result.isDone()) {
      sendAhead(session, session.connection);
    }
    Futures.detach(env, result.handle((outcome, error) -> returned(session, outcome, error)));
  }

  /** The notice goes out at once, since the read may now keep this loop busy. */
  private void finishSnapshot(HeldSession session, long position) {
    if (!closed && broken == null) {
      long rank = Step.rank(Step.snapshotOf(position));
      progress.advance(session.id, rank, 0);
      peers.announce(session.id, rank);
      peers.flush();
    }
  }

  private void sendAhead(HeldSession session, ReplayBackend.Session connection) {
    Iterator<HeldStep> next = session.steps.iterator();
    for (next.next(); next.hasNext(); session.ahead++) {
      Step step = next.next().step;
      Step.Work work = step.work();
      if (work == null
          || work.snapshotNode()
          || firstUnmet(step, 0) < step.predecessors().length
          || !connection.sendAhead(step.position(), work)) {
        return;
      }
    }
  }

  private int firstUnmet(Step step, int from) {
    long[] predecessors = step.predecessors();
    int pair = unordered ? predecessors.length : from;
    while (pair < predecessors.length
        && progress.of(predecessors[pair]) >= Step.rank(predecessors[pair + 1])) {
      pair += 2;
    }
    return pair;
  }

  private Done returned(HeldSession session, Outcome outcome, @Nullable Throwable error) {
    running--;
    if (closed || broken != null) {
      return Done.DONE;
    }
    if (error != null) {
      broken = new Broken(Failure.describe(error), Failure.is(Failure.Kind.UNREACHABLE, error));
    } else if (outcome.isElsewhere()) {
      finish(session, outcome);
    } else {
      times.latency.recordValue(outcome.micros());
      times.databaseMicros += outcome.micros();
      onReplayed.run();
      finish(session, outcome);
    }
    return Done.DONE;
  }

  private void finish(HeldSession session, @Nullable Outcome outcome) {
    HeldStep held = session.steps.remove();
    Step.Work work = held.step.work();
    long now = env.nanoTime();
    progress.advance(session.id, Step.rank(held.step.position()), 0);
    if (!session.steps.isEmpty()) {
      beginTurn(session, now);
    } else if (work == null || work.lastOfSession()) {
      sessions.remove(session.id);
      if (session.connection != null) {
        session.connection.close();
      }
    }
    if (held.lane.finished(held, outcome, now)) {
      toRefill.add(held.lane);
      drainSoon();
    }
    peers.announce(session.id, Step.rank(held.step.position()));
  }

  private static long later(long nanos, long otherNanos) {
    return nanos - otherNanos > 0 ? nanos : otherNanos;
  }

  private static long micros(long nanos) {
    return Math.max(0, nanos / 1000);
  }
}
