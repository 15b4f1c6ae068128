package reprise.postgres.order.merge;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.capture.Uncertainty;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Schema;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.Mends;
import reprise.postgres.analysis.nondeterminism.StoredTimes;
import reprise.postgres.changes.logical.Authors;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.doubt.BypassReach;
import reprise.postgres.order.doubt.CauseTaints;
import reprise.postgres.order.doubt.Doubts;
import reprise.postgres.order.doubt.LockTimeouts;
import reprise.postgres.order.doubt.Mender;
import reprise.postgres.order.doubt.UnseenLockers;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.PendingStep;
import reprise.postgres.order.model.RecordedXids;
import reprise.postgres.order.model.Timeline;
import reprise.postgres.order.model.XidSummary;
import reprise.postgres.order.output.CutSurvey;
import reprise.postgres.order.output.GroupPrefetch;
import reprise.postgres.order.output.Indexing;
import reprise.postgres.order.output.SerialStage;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.order.session.Intake;
import reprise.postgres.order.stamp.Stamper;
import reprise.postgres.order.stamp.VisibilityHorizons;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.raw.TwoPhaseCommits;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.cut.CutIndexWriter;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.describe.Usage;

/**
 * The ordering pass: takes the gateways' transactions, and gives out the capture's requests, with
 * their keys. It holds only what lies beyond the streams' horizons. The caller's thread puts events
 * in order, and one more stamps them.
 */
public final class Ordering {
  private static final long CONNECT_AHEAD_MICROS = 100_000;
  private static final List<Touch> ANY_LOCKS =
      List.of(Touch.wholeTable(Touch.Mode.WRITE, Touch.EVERY_TABLE));

  /** What the pass found besides the order. {@code rows} is null without row changes. */
  public record Summary(
      List<CaptureSource.Caveat> caveats,
      List<Uncertainty> taints,
      Needs needs,
      XidSummary recordedXids,
      BypassReach reach,
      @Nullable RowUse rows) {}

  /**
   * A capture's row changes.
   *
   * @param authors learns which request made which
   * @param cuts learns what slices need to know
   * @param mends whether statements in doubt are to be mended with them
   * @param extensionSettings the names of those that the database's extensions define
   */
  public record Rows(
      RowIndex index,
      Authors authors,
      CutIndexWriter cuts,
      boolean mends,
      UpkeepSchedule upkeep,
      List<String> extensionSettings) {}

  /** The event that first needs a statement. */
  private record FirstEvent(Action action, Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  private final Schema schema;
  private final Snapshot first;
  private final Snapshot last;
  private final RecordedXids recordedXids;
  private final VisibilityHorizons horizons;
  private final Timeline timeline;
  private final StepOutput output;
  private final Doubts doubts;
  private final Stamper stamper;
  private final PendingFailures failures;
  private final Departures departures;
  private final @Nullable BypassWrites bypassWrites;
  private final @Nullable Mender mender;
  private final Set<CapturedSession> connected = new LinkedHashSet<>();
  private final ArrayDeque<Integer> freeConnections = new ArrayDeque<>();
  private final Set<String> users = new TreeSet<>();
  private final SerialStage<Runnable> stamping =
      new SerialStage<>(
          "stamping",
          new GroupPrefetch(true),
          it -> it instanceof FirstEvent event ? event.action : null,
          Runnable::run);
  private final GroupPrefetch prefetch = new GroupPrefetch(false);
  private int connections;
  private boolean asItself;
  private boolean changesSchema;
  private boolean deallocates;
  private Usage usage = Usage.NONE;

  /**
   * The snapshots are the capture's two ends, each with a clock from before it was taken. {@code
   * batches} gets the requests nearly in their order, as work that any thread may do.
   *
   * @param unlogged the qualified names of such tables
   */
  public Ordering(
      Schema schema,
      Map<String, String> serverDefaults,
      Snapshot first,
      Snapshot last,
      List<String> jumps,
      @Nullable Rows rows,
      UnseenLockers lockers,
      StoredTimes storedTimes,
      List<String> unlogged,
      Consumer<Supplier<List<Request>>> batches) {
    this.schema = schema;
    this.first = first;
    this.last = last;
    recordedXids = new RecordedXids(schema, first);
    horizons = new VisibilityHorizons(first, last);
    var causeTaints = new CauseTaints(schema);
    causeTaints.followUnlogged(unlogged);
    output =
        new StepOutput(
            new ClockJumps(first.clock(), jumps),
            rows == null
                ? null
                : new Indexing(
                    rows.authors,
                    new CutSurvey(schema, rows.index, rows.cuts, rows.extensionSettings)),
            causeTaints::placed,
            batches);
    doubts =
        new Doubts(
            schema,
            causeTaints,
            output::next,
            lockers,
            new LockTimeouts(LockTimeouts.Setting.LOCK_TIMEOUT, schema.catalog(), serverDefaults),
            storedTimes);
    mender =
        rows != null && rows.mends ? new Mender(new Mends(schema, rows.index.keys), doubts) : null;
    var deadlockTimeouts =
        new LockTimeouts(LockTimeouts.Setting.DEADLOCK_TIMEOUT, schema.catalog(), serverDefaults);
    stamper =
        new Stamper(
            schema.catalog(), output, doubts, deadlockTimeouts, recordedXids, horizons, mender);
    failures = new PendingFailures(stamper);
    departures =
        new Departures(
            (client, time) -> failures.thenDisconnect(client, () -> disconnect(client, time)));
    bypassWrites =
        rows == null ? null : new BypassWrites(schema, rows.index, rows.upkeep, recordedXids);
    timeline = new Timeline(first, last, stamper::observe, this::scheduleBypass, stamping::add);
  }

  /** Takes the next from a gateway's {@link Intake}. */
  public void addAll(List<Intake.Arrival> arrivals) {
    prefetch.forEachOfMany(arrivals, it -> it.actions, this::add);
  }

  private void add(Intake.Arrival arrival) {
    CapturedSession client = arrival.client;
    if (arrival.joins || arrival.type == Exchange.Type.HELLO) {
      long time = arrival.joins ? first.clock() : arrival.time;
      client.lag.beginAt(first.clock());
      timeline.at(client.line, time, () -> connect(client, time));
    }
    schedule(arrival.transaction);
    if (arrival.type == Exchange.Type.GOODBYE) {
      long earliest = client.advisoryLocks ? arrival.earliest : arrival.time;
      timeline.at(client.line, earliest, () -> departures.mayHaveLeft(client));
      timeline.at(client.line, arrival.time, () -> departures.hasLeft(client, arrival.time));
    } else if (arrival.prepared != null) {
      Exchange record = arrival.prepared;
      Runnable prepare = () -> prepare(client, record);
      timeline.at(client.line, arrival.time, () -> failures.then(client, true, prepare));
    }
  }

  /** Says that every transaction which began before this time, on any gateway, has been added. */
  public void advance(long horizon) {
    timeline.advance(horizon);
  }

  /** Ends the order at the last snapshot. What was open then is rolled back. */
  public Summary finish() {
    timeline.finish();
    stamping.finish();
    failures.endAll();
    stamper.finish(last.clock());
    for (CapturedSession client : List.copyOf(connected)) {
      disconnect(client, last.clock());
    }
    output.flush();
    Needs.Causes causes = doubts.causeTaints.summary();
    var needs =
        new Needs(
            connections,
            List.copyOf(users),
            asItself,
            causes.tablesOf(Needs.Causes.RACES),
            causes.followingPlans() != 0,
            usage,
            doubts.causeTaints.hasRaces(),
            doubts.channels.statements,
            doubts.nondeterminism.summary(),
            changesSchema,
            causes,
            deallocates,
            stamper.phases.slots());
    LongUnaryOperator ids = output.ids();
    return new Summary(
        doubts.caveats(),
        doubts.taints.history(ids),
        needs,
        recordedXids.summary(),
        BypassReach.of(horizons, doubts.causeTaints, ids),
        bypassWrites == null
            ? null
            : bypassWrites.use(mender == null ? List.of() : List.copyOf(mender.tables)));
  }

  private void schedule(@Nullable CapturedTransaction transaction) {
    if (transaction == null) {
      return;
    }
    CapturedSession client = transaction.client;
    asItself |= transaction.dependsOnUser && client.state.user().isEmpty();
    for (Action action : transaction.actions) {
      deallocates |= action.hasCodeThatDeallocates();
      changesSchema |=
          action.footprint.effects.isExclusive() || action.footprint.effects.isOpaque();
    }
    if (bypassWrites != null) {
      bypassWrites.upkeep.noteRecorded(transaction);
    }
    if (transaction.runsAtItsCommit) {
      Action write = transaction.actions.getFirst();
      transaction.block = false;
      timeline.observe(Objects.requireNonNull(write.call.before), () -> stamper.postpone(write));
      client.lag.observe(write.call);
      Runnable run =
          () -> {
            departures.before(write);
            failures.then(client, false, () -> stamper.runAndCommit(write));
          };
      timeline.atCommit(
          client.line,
          transaction.xid,
          transaction.closing,
          false,
          transaction.heldAtEnd,
          new FirstEvent(write, run));
      return;
    }
    Action previous = null;
    for (Action action : transaction.actions) {
      schedule(action, onlyRecovers(action, previous));
      previous = action;
    }
    transaction.latestEnd = client.lag.latest(transaction.answered());
    boolean holdsNothing = transaction.doomed && !transaction.committed;
    Runnable close = () -> failures.then(client, holdsNothing, () -> stamper.close(transaction));
    TwoPhaseCommits.Pair resolved = transaction.resolves;
    if (resolved != null) {
      transaction.closing = Math.max(transaction.closing, resolved.preparedAt() + 1);
    }
    if (transaction.prepares != null && transaction.prepares.isOrphan()) {
      scheduleOrphan(transaction, close);
    } else if (transaction.prepares != null) {
      // Its deferred checks may have waited for locks.
      timeline.at(client.line, transaction.answered(), close);
    } else if (resolved != null && resolved.commits() && !first.sees(resolved.xid())) {
      timeline.atCommit(client.line, resolved.xid(), transaction.closing, false, ANY_LOCKS, close);
    } else if (transaction.xid != 0 && (transaction.committed || transaction.givesClaimsBack())) {
      timeline.atCommit(
          client.line,
          transaction.xid,
          transaction.closing,
          !transaction.deferred.isEmpty(),
          transaction.heldAtEnd,
          close);
    } else if (transaction.mayOutlastItsLastAnswer) {
      timeline.atLoss(client.line, transaction.xid, transaction.closing, close);
    } else {
      timeline.at(client.line, transaction.closing, close);
    }
  }

  /** It may have committed past the gateways, which must find its locks free. */
  private void scheduleOrphan(CapturedTransaction first, Runnable prepare) {
    var second = new CapturedTransaction(first.client);
    second.resolves = first.prepares;
    second.end = first.end;
    second.closing = first.deferred.isEmpty() ? first.closing : first.answered();
    second.complete();
    timeline.at(first.client.line, second.closing, prepare);
    timeline.at(
        first.client.line,
        second.closing,
        () -> failures.then(first.client, false, () -> stamper.close(second)));
  }

  private void scheduleBypass(long xid) {
    BypassWrites.Applied bypass =
        bypassWrites == null ? null : bypassWrites.take(xid, timeline).orElse(null);
    if (bypass != null) {
      CapturedSession client = bypass.transaction().client;
      long time = bypass.transaction().closing;
      changesSchema |= bypass.transaction().redefines;
      Runnable apply =
          () -> {
            if (!connected.contains(client)) {
              connect(client, time);
            }
            stamper.apply(bypass);
          };
      timeline.atCommit(
          new Timeline.Line(), xid, time, false, bypass.transaction().heldAtEnd, apply);
    }
  }

  /** Whether it takes no lock, and frees none that a failure before it has not freed. */
  private static boolean onlyRecovers(Action action, @Nullable Action previous) {
    boolean undoesFailure =
        action.verb == Verb.ROLLBACK_TO
            && previous != null
            && previous.failed()
            && previous.savepoint.equals(action.savepoint);
    return action.tooLate || (!action.failed() && (undoesFailure || action.verb == Verb.RELEASE));
  }

  private void schedule(Action action, boolean mayWait) {
    Exchange call = action.call;
    CapturedSession client = action.transaction.client;
    client.lag.observe(call);
    action.latestEnd = client.lag.latest(call.end);
    boolean instant =
        action.footprint.needs.isEmpty() && !action.failed() && !action.verb.isProbed();
    Runnable begin =
        () -> {
          stamper.begin(action);
          if (instant) {
            stamper.end(action);
          }
        };
    if (call.before != null) {
      timeline.atSnapshot(
          client.line,
          call.before,
          call.start,
          new FirstEvent(action, () -> failures.atSnapshot(client, begin)));
    } else {
      timeline.at(client.line, call.start, () -> failures.then(client, mayWait, begin));
    }
    if (action.seeksPlace) {
      observeIfLater(call.bound, call);
      observeIfLater(call.after, call);
    }
    if (action.isRepeatedFailure()) {
      Runnable fail =
          () -> {
            departures.before(action);
            failures.add(action);
          };
      timeline.by(client.line, call.end, 0, awaited(action), fail);
      timeline.by(
          new Timeline.Line(),
          action.latestEnd,
          Long.MAX_VALUE,
          List.of(),
          () -> failures.expire(action));
    } else if (!instant) {
      Runnable end =
          () -> {
            departures.before(action);
            failures.then(client, mayWait, () -> stamper.end(action));
          };
      if (call.after == null) {
        timeline.by(client.line, call.end, 0, awaited(action), end);
      } else {
        timeline.by(client.line, call.end, call.after.finished(), List.of(), end);
      }
    }
  }

  private static List<Touch> awaited(Action action) {
    return action.needs.isEmpty() ? PendingStep.SCHEMA : action.needs;
  }

  private void observeIfLater(@Nullable Snapshot probe, Exchange call) {
    if (probe != null && probe.finished() > Objects.requireNonNull(call.before).finished()) {
      timeline.observe(probe, () -> {});
    }
  }

  /** Connections are objects too, so a replay never has more of them open than production had. */
  private void connect(CapturedSession client, long time) {
    SessionState state = client.state;
    if (!state.user().isEmpty()) {
      users.add(state.user());
    }
    if (freeConnections.isEmpty()) {
      failures.freeConnection();
    }
    client.connection = freeConnections.isEmpty() ? connections++ : freeConnections.removeFirst();
    connected.add(client);
    var settings = new LinkedHashMap<>(state.settings());
    settings.remove("session_authorization", schema.catalog().user());
    SessionState whole = state.forReplay(settings);
    PendingStep step =
        connectionStep(client, time - CONNECT_AHEAD_MICROS, Directions.Action.CONNECT, List.of());
    step.arguments = List.of(SessionState.CODEC.encode(whole));
    output.add(step);
  }

  private void prepare(CapturedSession client, Exchange record) {
    stamper.deferrals.releaseOf(client);
    var step =
        new PendingStep(client, null, record.start, new Directions(Directions.Action.PREPARE));
    step.statement = record.statement;
    step.directions.describeAs(record);
    output.add(step);
  }

  private void disconnect(CapturedSession client, long time) {
    stamper.deferrals.releaseOf(client);
    List<Touch> locks = client.advisoryLocks ? List.of(Footprint.advisoryLocks()) : List.of();
    output.add(connectionStep(client, time, Directions.Action.DISCONNECT, locks));
    stamper.freedAtExit(client, locks);
    connected.remove(client);
    usage = usage.and(client.meter.usage(client.state));
    freeConnections.addLast(client.connection);
  }

  private static PendingStep connectionStep(
      CapturedSession client, long time, Directions.Action how, List<Touch> more) {
    var step = new PendingStep(client, null, time, new Directions(how));
    step.statement = Statement.plain(how.name().toLowerCase(Locale.ROOT));
    Touch connection = Touch.row(Touch.Mode.WRITE, "#connections", client.connection);
    return step.touch(List.of(connection)).touch(more);
  }
}
