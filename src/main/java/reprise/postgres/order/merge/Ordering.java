package reprise.postgres.order.merge;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.capture.Uncertainty;
import reprise.model.Request;
import reprise.postgres.analysis.footprint.Mends;
import reprise.postgres.analysis.footprint.StoredTimes;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.Authors;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.order.bypass.BypassReach;
import reprise.postgres.order.bypass.RecordedXids;
import reprise.postgres.order.bypass.VisibilityHorizons;
import reprise.postgres.order.bypass.XidSummary;
import reprise.postgres.order.cuts.CutSurvey;
import reprise.postgres.order.cuts.Indexing;
import reprise.postgres.order.doubt.CauseTaints;
import reprise.postgres.order.doubt.Concessions;
import reprise.postgres.order.doubt.ConnectedSessions;
import reprise.postgres.order.doubt.Doubts;
import reprise.postgres.order.doubt.LockTimeouts;
import reprise.postgres.order.doubt.Mender;
import reprise.postgres.order.doubt.UnseenLockers;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.order.output.GroupPrefetch;
import reprise.postgres.order.output.SerialStage;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.order.session.Intake;
import reprise.postgres.order.stamp.Connections;
import reprise.postgres.order.stamp.Dispatcher;
import reprise.postgres.order.stamp.Event;
import reprise.postgres.order.stamp.Stamper;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.cut.CutIndexWriter;
import reprise.postgres.state.describe.Needs;

/**
 * The ordering pass: takes the gateways' transactions, and gives out the capture's requests, with
 * their keys. It holds only what lies beyond the streams' horizons. The caller's thread puts events
 * in order, and one more stamps them. Between two segments it {@link #pause}s, and only then may
 * the schema, the row changes or anything else that it reads be changed.
 */
public final class Ordering {

  /** What the pass found besides the order. {@code rows} is null without row changes. */
  public record Summary(
      List<CaptureSource.Caveat> caveats,
      List<Uncertainty> taints,
      Needs needs,
      XidSummary recordedXids,
      BypassReach reach,
      @Nullable RowUse rows,
      long placedReads) {}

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

  /** How far it has come at a pause, and its totals. {@code rows} is as in a {@link Summary}. */
  public record Interim(StepOutput.Prefix settled, Needs needs, @Nullable RowUse rows) {}

  /** Most statements that run at this time ahead of a pause have ended by the pause. */
  private static final long MARK_AHEAD_MICROS = 2_000_000;

  private final Schema schema;
  private final Snapshot first;
  private final @Nullable Rows rows;
  private final LockTimeouts deadlockTimeouts;
  private final @Nullable CutSurvey cuts;
  private final RecordedXids recordedXids;
  private final VisibilityHorizons horizons;
  private final Timeline timeline;
  private final StepOutput output;
  private final Doubts doubts;
  private final Stamper stamper;
  private final Dispatcher dispatcher;
  private final Scheduler scheduler;
  private final @Nullable Indexing indexing;
  private final @Nullable BypassWrites bypassWrites;
  private final @Nullable Mender mender;
  private final SerialStage<Event> stamping;
  private final GroupPrefetch prefetch = new GroupPrefetch(false);

  /** Null until a replica's stream shows up. */
  private @Nullable ReplicaMerge replicas;

  private boolean asItself;
  private boolean changesSchema;
  private boolean deallocates;
  private long markAt = Long.MAX_VALUE;
  private long horizon;

  /** {@code batches} gets the requests nearly in their order, as work that any thread may do. */
  public Ordering(
      Schema schema,
      Map<String, String> serverDefaults,
      Snapshot first,
      @Nullable Rows rows,
      StoredTimes storedTimes,
      Concessions concessions,
      Consumer<Supplier<List<Request>>> batches) {
    this.schema = schema;
    this.first = first;
    this.rows = rows;
    recordedXids = new RecordedXids(schema, first);
    horizons = new VisibilityHorizons(first);
    var sessions = new ConnectedSessions();
    var causeTaints = new CauseTaints(schema, sessions);
    cuts =
        rows == null ? null : new CutSurvey(schema, rows.index, rows.cuts, rows.extensionSettings);
    indexing = rows == null || cuts == null ? null : new Indexing(rows.authors, cuts);
    output =
        new StepOutput(
            new ClockJumps(first.clock(), List.of()),
            indexing == null ? List.of(causeTaints) : List.of(causeTaints, indexing),
            batches);
    doubts =
        new Doubts(
            schema,
            causeTaints,
            sessions,
            output,
            new LockTimeouts(LockTimeouts.Setting.LOCK_TIMEOUT, schema.catalog(), serverDefaults),
            storedTimes,
            concessions);
    mender =
        rows != null && rows.mends ? new Mender(new Mends(schema, rows.index.keys), doubts) : null;
    deadlockTimeouts =
        new LockTimeouts(LockTimeouts.Setting.DEADLOCK_TIMEOUT, schema.catalog(), serverDefaults);
    stamper = new Stamper(schema, output, doubts, deadlockTimeouts, recordedXids, horizons, mender);
    dispatcher = new Dispatcher(stamper, new Connections(schema.catalog()), output);
    stamping =
        new SerialStage<>("stamping", new GroupPrefetch(true), Event::firstUse, dispatcher::take);
    bypassWrites =
        rows == null ? null : new BypassWrites(schema, rows.index, rows.upkeep, recordedXids);
    timeline = new Timeline(first, this::scheduleBypass, this::fire);
    scheduler = new Scheduler(timeline, first, concessions);
  }

  /**
   * Comes ahead of each segment's transactions.
   *
   * @param seam none of those saw more than this
   * @param jumps the keys of all that are known
   */
  public void expect(Snapshot seam, List<String> jumps, UnseenLockers lockers) {
    horizons.expect(seam.xmax());
    output.times = new ClockJumps(first.clock(), jumps);
    doubts.lockers.unseen = lockers;
  }

  /** Takes their qualified names, ahead of the statements that find them so. */
  public void followUnlogged(List<String> tables) {
    doubts.causeTaints.followUnlogged(tables);
  }

  /** Follows a change of the schema or of the rows' keys, and takes what upkeep that shows. */
  public void redefine(UpkeepSchedule upkeep) {
    doubts.redefine();
    deadlockTimeouts.takeRoutines(schema.catalog());
    if (rows != null && cuts != null && bypassWrites != null) {
      rows.upkeep.addAll(upkeep, timeline.current());
      cuts.readSchema();
      bypassWrites.readSchema();
      if (mender != null) {
        mender.mends = new Mends(schema, rows.index.keys);
      }
    }
  }

  /** For a table whose objects change at the seam that has this clock after it. */
  public void fence(long seam, Table table) {
    dispatcher.fences.add(seam, table);
  }

  /**
   * For a relation whose rows become other objects at such a seam. Transactions that are open there
   * may miss their conflicts in it, and its taints are left behind.
   */
  public void fenceAll(long seam, String why) {
    doubts.concessions.doubtFrom(output.settled().end(), why);
    dispatcher.fences.addAll(seam);
  }

  /**
   * Takes a snapshot that lets the order go on if no statement does. Its clock is from before it
   * was taken, and {@code after} from afterwards.
   */
  public void addSeam(Snapshot seam, long after) {
    timeline.atSnapshot(
        new Timeline.Line(),
        new Snapshot(seam.xmax(), seam.running(), after),
        seam.clock() - Tracker.PROBE_MICROS,
        new Event.Seam(after));
  }

  /** Says how far the order may come before the next pause. */
  public void aimAt(long clock) {
    markAt = clock - MARK_AHEAD_MICROS > horizon ? clock - MARK_AHEAD_MICROS : Long.MAX_VALUE;
  }

  /** Takes the capture's last snapshot, with a clock from before it was taken. */
  public void endAt(Snapshot last) {
    timeline.endAt(last);
  }

  /** Takes the next from a gateway's {@link Intake}. */
  public void addAll(List<Intake.Arrival> arrivals) {
    prefetch.forEachOfMany(arrivals, it -> it.actions, this::add);
  }

  private void add(Intake.Arrival arrival) {
    CapturedTransaction transaction = arrival.transaction;
    if (transaction != null) {
      asItself |= transaction.dependsOnUser && arrival.client.state.user().isEmpty();
      for (Action action : arrival.actions) {
        deallocates |= action.hasCodeThatDeallocates();
        changesSchema |=
            action.footprint.effects.isExclusive() || action.footprint.effects.isOpaque();
      }
      if (bypassWrites != null) {
        bypassWrites.upkeep.noteRecorded(transaction);
      }
    }
    if ((arrival.client.id & Exchange.REPLICA_SESSION) == 0) {
      scheduler.add(arrival);
      return;
    }
    if (replicas == null) {
      replicas = new ReplicaMerge(rows == null ? null : rows.index, first, timeline.current());
    }
    replicas.add(arrival);
    Snapshot ofPrimary = arrival.tick == null ? null : arrival.tick.before;
    if (ofPrimary != null && ofPrimary.finished() >= timeline.current().finished()) {
      timeline.atSnapshot(
          new Timeline.Line(), ofPrimary, ofPrimary.clock() - Tracker.PROBE_MICROS, null);
    }
  }

  private void fire(Event event) {
    if (replicas == null) {
      stamping.add(event);
    } else {
      replicas.take(event);
    }
  }

  private void mergeReplicas() {
    if (replicas != null) {
      replicas.advance(horizon, stamping::add);
    }
  }

  /** Says that every transaction which began before this time, on any gateway, has been added. */
  public void advance(long time) {
    if (time > markAt) {
      timeline.advance(markAt);
      fire(new Event.Mark(markAt));
      markAt = Long.MAX_VALUE;
    }
    horizon = Math.max(horizon, time);
    timeline.advance(time);
    mergeReplicas();
  }

  /** Waits until its other threads have nothing to do. No assembly may be running. */
  public Interim pause() {
    markAt = Long.MAX_VALUE;
    scheduler.endSegment();
    fire(new Event.Mark(timeline.current().clock()));
    mergeReplicas();
    stamping.drain();
    if (indexing != null) {
      indexing.drain();
    }
    if (rows != null && cuts != null) {
      rows.cuts.saveSegment(
          cuts.pause(output),
          output.emptyPlaces,
          rows.index.log,
          doubts.taints.history(output.ids()));
    }
    recordedXids.forgetBefore(oldestOpen());
    return new Interim(output.settled(), needs(), rowUse());
  }

  /** At a pause, no statement that has yet to be stamped began earlier. */
  public long oldestOpen() {
    long held = replicas == null ? horizon : Math.min(horizon, replicas.oldestWaiting());
    return Math.min(held, Math.min(timeline.oldestWaiting(), dispatcher.oldestOpen()));
  }

  /** At a pause, whether a recorded transaction that has ended in the order had this ID. */
  public boolean hasShown(long xid) {
    return recordedXids.wasShown(xid);
  }

  /** Read them only at a pause. */
  public RecordedXids recordedXids() {
    return recordedXids;
  }

  /** Why the first commit that bypassed the gateways and cannot be applied is so, if any is. */
  public Optional<String> unapplied() {
    return recordedXids.unapplied.values().stream().findFirst();
  }

  /** Ends its threads. */
  public void close() {
    stamping.close();
    if (indexing != null) {
      indexing.close();
    }
  }

  /** Saves what it has learnt of the row changes' authors, and of cuts, once it has finished. */
  public void saveIndexes() {
    if (rows != null) {
      rows.authors.save(output.emptyPlaces);
      rows.cuts.save();
    }
  }

  /** Ends the order at the last snapshot. What was open then is rolled back. */
  public Summary finish() {
    timeline.finish();
    if (replicas != null) {
      replicas.finish(timeline.end(), stamping::add);
    }
    stamping.drain();
    dispatcher.finish(timeline.end());
    output.flush();
    if (indexing != null) {
      indexing.drain();
    }
    close();
    LongUnaryOperator ids = output.ids();
    return new Summary(
        doubts.caveats(),
        Stream.concat(doubts.concessions.doubts(ids).stream(), doubts.taints.history(ids).stream())
            .toList(),
        needs(),
        recordedXids.summary(),
        BypassReach.of(horizons, doubts.causeTaints, ids),
        rowUse(),
        stamper.placedReads);
  }

  private @Nullable RowUse rowUse() {
    return bypassWrites == null
        ? null
        : bypassWrites.use(mender == null ? List.of() : List.copyOf(mender.tables));
  }

  private Needs needs() {
    Needs.Causes causes = doubts.causeTaints.summary();
    return new Needs(
        dispatcher.connections.most(),
        dispatcher.connections.users(),
        asItself,
        causes.tablesOf(Needs.Causes.RACES),
        causes.followingPlans() != 0,
        dispatcher.connections.usage(),
        doubts.causeTaints.hasRaces(),
        doubts.channels.statements(),
        doubts.nondeterminism.summary(),
        changesSchema,
        causes,
        deallocates,
        stamper.phases.slots());
  }

  private void scheduleBypass(long xid) {
    Event.Apply bypass =
        bypassWrites == null ? null : bypassWrites.take(xid, timeline).orElse(null);
    if (bypass != null) {
      changesSchema |= bypass.transaction().redefines;
      scheduler.add(bypass);
    }
  }
}
