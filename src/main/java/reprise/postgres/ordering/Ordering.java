package reprise.postgres.ordering;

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
import reprise.postgres.base.Needs;
import reprise.postgres.base.Usage;
import reprise.postgres.cuts.CutIndexWriter;
import reprise.postgres.objects.Footprint;
import reprise.postgres.objects.Mends;
import reprise.postgres.objects.Schema;
import reprise.postgres.objects.StoredTimes;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.replay.Directions;
import reprise.postgres.rows.Authors;
import reprise.postgres.rows.RowIndex;
import reprise.postgres.rows.RowUse;
import reprise.postgres.text.Verb;

/**
 * The ordering pass: takes the gateways' transactions, and gives out the capture's requests, with
 * their keys. It holds only what lies beyond the streams' horizons. The caller's thread puts events
 * in order, and one more stamps them.
 */
public final class Ordering {
  private static final long CONNECT_AHEAD_MICROS = 100_000;

  /** What the pass found besides the order. {@code rows} is null without row changes. */
  public record Summary(
      List<CaptureSource.Caveat> caveats,
      List<Uncertainty> taints,
      Needs needs,
      Ledger ledger,
      BypassReach reach,
      @Nullable RowUse rows) {}

  /**
   * A capture's row changes.
   *
   * @param authors learns which request made which
   * @param cuts learns what slices need to know
   * @param mends whether statements in doubt are to be mended with them
   */
  public record Rows(RowIndex index, Authors authors, CutIndexWriter cuts, boolean mends) {}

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
  private final Ledger ledger;
  private final Horizons horizons;
  private final Timeline timeline;
  private final Output output;
  private final Doubts doubts;
  private final Stamper stamper;
  private final PendingFailures failures;
  private final Departures departures;
  private final @Nullable Strays strays;
  private final @Nullable Mender mender;
  private final Set<Client> connected = new LinkedHashSet<>();
  private final ArrayDeque<Integer> freeConnections = new ArrayDeque<>();
  private final Set<String> users = new TreeSet<>();
  private final Stage<Runnable> stamping =
      new Stage<>(
          "stamping", it -> it instanceof FirstEvent event ? event.action : null, Runnable::run);
  private final Prefetch prefetch = new Prefetch(false);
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
    ledger = new Ledger(schema, first);
    horizons = new Horizons(first, last);
    var aftermath = new Aftermath(schema);
    aftermath.followUnlogged(unlogged);
    output =
        new Output(
            new ClockJumps(first.clock(), jumps),
            rows == null
                ? null
                : new Indexing(rows.authors, new CutSurvey(schema, rows.index, rows.cuts)),
            aftermath::placed,
            batches);
    doubts =
        new Doubts(
            schema,
            aftermath,
            output::next,
            lockers,
            new LockTimeouts(LockTimeouts.Setting.LOCK_TIMEOUT, schema.catalog(), serverDefaults),
            storedTimes);
    mender =
        rows != null && rows.mends ? new Mender(new Mends(schema, rows.index.keys), doubts) : null;
    var deadlockTimeouts =
        new LockTimeouts(LockTimeouts.Setting.DEADLOCK_TIMEOUT, schema.catalog(), serverDefaults);
    stamper = new Stamper(output, doubts, deadlockTimeouts, ledger, horizons, mender);
    failures = new PendingFailures(stamper);
    departures =
        new Departures(
            (client, time) -> failures.thenDisconnect(client, () -> disconnect(client, time)));
    strays = rows == null ? null : new Strays(schema, rows.index, ledger);
    timeline = new Timeline(first, last, stamper::observe, this::scheduleStray, stamping::add);
  }

  /** Takes the next from a gateway's {@link Intake}. */
  public void addAll(List<Intake.Arrival> arrivals) {
    prefetch.forEach(arrivals, it -> it.first, this::add);
  }

  private void add(Intake.Arrival arrival) {
    Client client = arrival.client;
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
    for (Client client : List.copyOf(connected)) {
      disconnect(client, last.clock());
    }
    output.flush();
    Needs.Causes causes = doubts.aftermath.summary();
    var needs =
        new Needs(
            connections,
            List.copyOf(users),
            asItself,
            causes.tablesOf(Needs.Causes.RACES),
            causes.followingPlans() != 0,
            usage,
            doubts.aftermath.hasRaces(),
            doubts.channels.statements,
            doubts.chance.summary(),
            changesSchema,
            causes,
            deallocates);
    LongUnaryOperator ids = output.ids();
    return new Summary(
        doubts.caveats(),
        doubts.taints.history(ids),
        needs,
        ledger,
        new BypassReach(horizons, doubts.aftermath, ids),
        strays == null
            ? null
            : strays.use(mender == null ? List.of() : List.copyOf(mender.tables)));
  }

  private void schedule(@Nullable Transaction transaction) {
    if (transaction == null) {
      return;
    }
    Client client = transaction.client;
    asItself |= transaction.dependsOnUser && client.state.user().isEmpty();
    for (Action action : transaction.actions) {
      deallocates |= action.hasCodeThatDeallocates();
      changesSchema |=
          action.footprint.effects.isExclusive() || action.footprint.effects.isOpaque();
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
          client.line, transaction.xid, transaction.closing, false, new FirstEvent(write, run));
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
    if (transaction.xid != 0 && (transaction.committed || transaction.givesClaimsBack())) {
      timeline.atCommit(
          client.line,
          transaction.xid,
          transaction.closing,
          !transaction.deferred.isEmpty(),
          close);
    } else {
      timeline.at(client.line, transaction.closing, close);
    }
  }

  private void scheduleStray(long xid) {
    Strays.Stray stray = strays == null ? null : strays.take(xid).orElse(null);
    if (stray != null) {
      Client client = stray.transaction().client;
      long time = stray.transaction().closing;
      Runnable apply =
          () -> {
            if (!connected.contains(client)) {
              connect(client, time);
            }
            stamper.apply(stray);
          };
      timeline.atCommit(new Timeline.Line(), xid, time, false, apply);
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
    Client client = action.transaction.client;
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
      timeline.at(client.line, call.end, fail);
      timeline.by(
          new Timeline.Line(), action.latestEnd, Long.MAX_VALUE, () -> failures.expire(action));
    } else if (!instant) {
      Runnable end =
          () -> {
            departures.before(action);
            failures.then(client, mayWait, () -> stamper.end(action));
          };
      timeline.by(client.line, call.end, call.after == null ? 0 : call.after.finished(), end);
    }
  }

  private void observeIfLater(@Nullable Snapshot probe, Exchange call) {
    if (probe != null && probe.finished() > Objects.requireNonNull(call.before).finished()) {
      timeline.observe(probe, () -> {});
    }
  }

  /** Connections are objects too, so a replay never has more of them open than production had. */
  private void connect(Client client, long time) {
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
    var whole =
        new SessionState(state.user(), state.startup(), settings, state.prepared(), state.hidden());
    Step step =
        connectionStep(client, time - CONNECT_AHEAD_MICROS, Directions.Action.CONNECT, List.of());
    step.arguments = List.of(SessionState.CODEC.encode(whole));
    output.add(step);
  }

  private void prepare(Client client, Exchange record) {
    stamper.deferrals.releaseOf(client);
    var step = new Step(client, null, record.start, new Directions(Directions.Action.PREPARE));
    step.statement = record.statement;
    step.directions.describeAs(record);
    output.add(step);
  }

  private void disconnect(Client client, long time) {
    stamper.deferrals.releaseOf(client);
    List<Touch> locks = client.advisoryLocks ? List.of(Footprint.advisoryLocks()) : List.of();
    output.add(connectionStep(client, time, Directions.Action.DISCONNECT, locks));
    stamper.freedAtExit(client, locks);
    connected.remove(client);
    usage = usage.and(client.meter.usage(client.state));
    freeConnections.addLast(client.connection);
  }

  private static Step connectionStep(
      Client client, long time, Directions.Action how, List<Touch> more) {
    var step = new Step(client, null, time, new Directions(how));
    step.statement = Statement.plain(how.name().toLowerCase(Locale.ROOT));
    Touch connection = Touch.row(Touch.Mode.WRITE, "#connections", client.connection);
    return step.touch(List.of(connection)).touch(more);
  }
}
