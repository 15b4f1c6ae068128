package reprise.replay.gate;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);

  /** Steps that finish at once must not keep the loop from its input. */
  private static final int STEPS_PER_TURN = 12;

  private static final int LANES_PER_TURN = 2;

  /** A run that begins with this many steps on one loop would fall behind on cold code. */
  private static final int BUSY_STEPS = 2 * HeldLane.WINDOW;

  private static final long LATELY_NANOS = 5_000_000_000L;

  private final Env env;
  private final ReplayBackend.Sessions database;
  private final SessionProgress progress;
  private final Waiters waiters;
  private final GatePeers peers;
  private final boolean unordered;
  private final Runnable onReplayed;
  private final Timetable<HeldSession> timetable;
  private final Long2ObjectOpenHashMap<HeldSession> sessions = new Long2ObjectOpenHashMap<>();
  private final Deadlines deadlines;

  private final ArrayDeque<HeldSession> runnable = new ArrayDeque<>();

  /** Lanes with room for more steps. Admitting them fills the time in which no step can run. */
  private final ArrayDeque<HeldLane> toRefill = new ArrayDeque<>();

  private GateTimes times = new GateTimes();
  private volatile @Nullable Broken broken;
  private long admitted;
  private long movedNanos;
  private int running;
  private int stepsLeft;

  /** The clock's last reading. It is read once for each step. */
  private long now;

  private boolean draining;
  private boolean closed;

  /** A session and its admitted steps. They finish in their order. */
  private final class HeldSession implements Waiters.Waiter {
    final long id;
    final SessionProgress.Counter counter;
    final ArrayDeque<HeldStep> steps = new ArrayDeque<>(4);
    ReplayBackend.@Nullable Session connection;

    /** The index of the first pair of predecessors that is not known to be met. */
    int unmet;

    /** How many of the next steps the database has already. */
    int ahead;

    long turnNanos;
    long readyNanos;
    boolean sent;

    HeldSession(long id) {
      this.id = id;
      counter = progress.hold(id);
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
    public void wake(long nanos) {
      readyNanos = later(readyNanos, nanos);
      enqueue(this);
    }
  }

  Scheduler(
      Env env,
      ReplayBackend.Sessions database,
      SessionProgress progress,
      Waiters waiters,
      GatePeers peers,
      Deadlines deadlines,
      boolean unordered,
      Runnable onReplayed) {
    this.deadlines = deadlines;
    this.env = env;
    this.database = database;
    this.progress = progress;
    this.waiters = waiters;
    this.peers = peers;
    this.unordered = unordered;
    this.onReplayed = onReplayed;
    movedNanos = env.nanoTime() - LATELY_NANOS;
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
    if (++admitted == BUSY_STEPS && isBeforePacedStart()) {
      database.warmUp();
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
      now = env.nanoTime();
      beginTurn(session);
      enqueue(session);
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

  /** Whether a paced run's clock should wait, since sessions are still logging in. */
  boolean isLoggingIn() {
    return running > 0 && isBeforePacedStart();
  }

  /** Whether a login has lately begun, or a step has returned. */
  boolean isMovingOn() {
    return env.nanoTime() - movedNanos < LATELY_NANOS;
  }

  private boolean isBeforePacedStart() {
    return timetable.isPaced() && !timetable.hasStarted();
  }

  /** A session that was lost while idle would not tell before its next step. */
  void checkSessions() {
    if (isLive()) {
      database.loss().ifPresent(loss -> broken = Broken.by(loss, 0));
    }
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
    if (session == null || session.sent) {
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

  private void beginTurn(HeldSession session) {
    session.unmet = 0;
    session.sent = false;
    session.turnNanos = now;
    session.readyNanos = now;
  }

  private void enqueue(HeldSession session) {
    runnable.add(session);
    drainSoon();
  }

  private void drainSoon() {
    if (!draining) {
      draining = true;
      env.execute(this::drain);
    }
  }

  private void drain() {
    waiters.readNews();
    if (runnable.isEmpty()) {
      for (int left = LANES_PER_TURN; left > 0 && !toRefill.isEmpty() && isLive(); left--) {
        toRefill.remove().refill();
      }
    }
    stepsLeft = STEPS_PER_TURN;
    now = env.nanoTime();
    while (stepsLeft > 0 && !runnable.isEmpty() && isLive()) {
      run(runnable.remove());
      waiters.readNews();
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

  /** Stays with a session while its steps finish at once, since its memory is at hand then. */
  private void run(HeldSession session) {
    while (start(session)) {
      if (--stepsLeft <= 0 || !isLive()) {
        enqueue(session);
        return;
      }
    }
    stepsLeft--;
  }

  /** Starts the session's next step if it may. Returns whether it is the turn of the one after. */
  private boolean start(HeldSession session) {
    HeldStep held = session.steps.element();
    Step.Work work = held.step.work();
    if (work != null
        && held.judged
        && session.connection == null
        && !work.opens()
        && !database.startsAtCut()) {
      // The tail of a transaction that an earlier attempt settled.
      return finish(session, null);
    }
    session.unmet = firstUnmet(held.step, session.unmet);
    if (session.unmet < session.predecessors().length) {
      waiters.await(session.predecessors()[session.unmet], session);
      return false;
    } else if (work == null) {
      return finish(session, null);
    } else if (!timetable.hasStarted() && database.isLogin(work)) {
      movedNanos = now;
      return send(session, held.step.position(), work);
    } else if (!timetable.isDue(work.startMicros(), now)) {
      timetable.hold(work.startMicros(), session);
      return false;
    }
    countWaits(session, held.step.position(), work);
    return send(session, held.step.position(), work);
  }

  private void countWaits(HeldSession session, long position, Step.Work work) {
    long dueNanos = timetable.dueNanos(work.startMicros());
    long ready = later(session.readyNanos, dueNanos);
    // Flat out, the wait of a step with slack does not slow the run.
    long blamedFrom = timetable.isPaced() || deadlines.isUrgent(position) ? ready : now;
    times.graphMicros += micros(blamedFrom - later(session.turnNanos, dueNanos));
    times.replayerMicros += micros(now - blamedFrom);
    times.readyToSent.recordValue(micros(now - ready));
    if (timetable.isPaced() && work.kind() != Request.Kind.AUXILIARY) {
      times.behindSchedule.recordValue(micros(now - dueNanos));
    }
  }

  private boolean send(HeldSession session, long position, Step.Work work) {
    if (session.connection == null) {
      session.connection = database.open(session.id);
    }
    session.sent = true;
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
    if (result.state() == Future.State.SUCCESS) {
      return returned(session, result.resultNow(), null);
    }
    Futures.detach(
        env,
        result.handle(
            (outcome, error) -> {
              if (returned(session, outcome, error) && followBatch(session)) {
                enqueue(session);
              }
              return Done.DONE;
            }));
    return false;
  }

  /**
   * Steps that were sent ahead need no turn, so each finishes as its answer comes. Returns whether
   * the caller has the session's next step to run.
   */
  private boolean followBatch(HeldSession session) {
    while (session.ahead > 0) {
      if (!start(session)) {
        return false;
      }
    }
    return true;
  }

  /** The notice goes out at once, since the read may now keep this loop busy. */
  private void finishSnapshot(HeldSession session, long position) {
    if (!closed && broken == null) {
      long rank = Step.rank(Step.snapshotOf(position));
      session.counter.advance(rank, env.nanoTime());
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

  /** As {@link #finish}, unless the attempt is over. */
  private boolean returned(HeldSession session, Outcome outcome, @Nullable Throwable error) {
    running--;
    now = env.nanoTime();
    movedNanos = now;
    if (error != null && !closed) {
      breakAt(session.steps.element(), error);
    }
    if (!isLive()) {
      return false;
    } else if (!outcome.isElsewhere() && !outcome.isExcluded()) {
      times.latency.recordValue(outcome.micros());
      times.databaseMicros += outcome.micros();
      onReplayed.run();
    }
    return finish(session, outcome);
  }

  private void breakAt(HeldStep held, Throwable error) {
    Broken earlier = broken;
    Broken by = Broken.by(error, held.step.position());
    if (earlier == null) {
      noteError(Failure.unwrap(error));
    }
    broken = earlier == null ? by : earlier.and(by);
  }

  private void noteError(Throwable error) {
    env.metrics().events("replay_errors", "Errors that ended an attempt at a replay.").increment();
    if (!(error instanceof Failure)) {
      // Its message may quote a value.
      LOG.error(
          "a request failed with {} at {}",
          error.getClass().getName(),
          Arrays.toString(error.getStackTrace()));
    }
  }

  /** Returns whether the caller has the session's next step to run. */
  private boolean finish(HeldSession session, @Nullable Outcome outcome) {
    HeldStep held = session.steps.remove();
    Step.Work work = held.step.work();
    long rank = Step.rank(held.step.position());
    session.counter.advance(rank, now);
    peers.announce(session.id, rank);
    CompletableFuture<Outcome> confirmed =
        outcome == null
                || session.connection == null
                || work == null
                || work.kind() == Request.Kind.AUXILIARY
            ? null
            : session.connection.confirm(held.step.position(), outcome);
    // Otherwise a step that the lane admits below is its first, and is queued as that.
    boolean hasNext = !session.steps.isEmpty();
    if (hasNext) {
      beginTurn(session);
    } else if (work == null || work.lastOfSession() || database.isLogout(work)) {
      sessions.remove(session.id);
      session.counter.release();
      if (session.connection != null) {
        session.connection.close();
      }
    }
    if (confirmed == null) {
      report(held, outcome);
    } else {
      reportOnce(confirmed, held);
    }
    return hasNext;
  }

  private void reportOnce(CompletableFuture<Outcome> confirmed, HeldStep held) {
    running++;
    Futures.detach(
        env,
        confirmed.handle(
            (outcome, error) -> {
              running--;
              now = env.nanoTime();
              if (error != null && !closed) {
                breakAt(held, error);
              } else if (isLive()) {
                report(held, outcome);
              }
              return Done.DONE;
            }));
  }

  private void report(HeldStep held, @Nullable Outcome outcome) {
    if (held.lane.finished(held, outcome, now)) {
      toRefill.add(held.lane);
      drainSoon();
    }
  }

  private static long later(long nanos, long otherNanos) {
    return nanos - otherNanos > 0 ? nanos : otherNanos;
  }

  private static long micros(long nanos) {
    return Math.max(0, nanos / 1000);
  }
}
