package reprise.postgres.order.merge;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.capture.Uncertainty;
import reprise.model.Request;
import reprise.postgres.analysis.footprint.Mends;
import reprise.postgres.analysis.footprint.StoredTimes;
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
import reprise.postgres.order.doubt.ConnectedSessions;
import reprise.postgres.order.doubt.Doubts;
import reprise.postgres.order.doubt.LockTimeouts;
import reprise.postgres.order.doubt.Mender;
import reprise.postgres.order.doubt.UnseenLockers;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.GroupPrefetch;
import reprise.postgres.order.output.SerialStage;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.order.session.Intake;
import reprise.postgres.order.stamp.Connections;
import reprise.postgres.order.stamp.Dispatcher;
import reprise.postgres.order.stamp.Event;
import reprise.postgres.order.stamp.Stamper;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.cut.CutIndexWriter;
import reprise.postgres.state.describe.Needs;

/**
 * The ordering pass: takes the gateways' transactions, and gives out the capture's requests, with
 * their keys. It holds only what lies beyond the streams' horizons. The caller's thread puts events
 * in order, and one more stamps them.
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

  private final Snapshot last;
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

  private boolean asItself;
  private boolean changesSchema;
  private boolean deallocates;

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

    this.last = last;
    recordedXids = new RecordedXids(schema, first);
    horizons = new VisibilityHorizons(first, last);
    var sessions = new ConnectedSessions();
    var causeTaints = new CauseTaints(schema, sessions);
    causeTaints.followUnlogged(unlogged);
    indexing =
        rows == null
            ? null
            : new Indexing(
                rows.authors, new CutSurvey(schema, rows.index, rows.cuts, rows.extensionSettings));
    output =
        new StepOutput(
            new ClockJumps(first.clock(), jumps),
            indexing == null ? List.of(causeTaints) : List.of(causeTaints, indexing),
            batches);
    doubts =
        new Doubts(
            schema,
            causeTaints,
            sessions,
            output,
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
    dispatcher = new Dispatcher(stamper, new Connections(schema.catalog()));
    stamping =
        new SerialStage<>("stamping", new GroupPrefetch(true), Event::firstUse, dispatcher::take);
    bypassWrites =
        rows == null ? null : new BypassWrites(schema, rows.index, rows.upkeep, recordedXids);
    timeline = new Timeline(first, last, this::scheduleBypass, stamping::add);
    scheduler = new Scheduler(timeline, first);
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
    scheduler.add(arrival);
  }

  /** Says that every transaction which began before this time, on any gateway, has been added. */
  public void advance(long horizon) {
    timeline.advance(horizon);
  }

  /** Ends the order at the last snapshot. What was open then is rolled back. */
  public Summary finish() {
    timeline.finish();
    stamping.finish();
    dispatcher.finish(last.clock());
    output.flush();
    if (indexing != null) {
      indexing.finish();
    }
    Needs.Causes causes = doubts.causeTaints.summary();
    var needs =
        new Needs(
            dispatcher.connections.most(),
            dispatcher.connections.users(),
            asItself,
            causes.tablesOf(Needs.Causes.RACES),
            causes.followingPlans() != 0,
            dispatcher.connections.usage(),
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
            : bypassWrites.use(mender == null ? List.of() : List.copyOf(mender.tables)),
        stamper.placedReads);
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
