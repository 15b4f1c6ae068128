package reprise.postgres.order.doubt;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reprise.capture.CaptureSource;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.AdvisoryKeys;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.analysis.footprint.StoredTimes;
import reprise.postgres.analysis.nondeterminism.Consequences;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.order.session.EarlyTransactions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.SteadyColumns;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.describe.Needs;

/**
 * Decides, in order, which requests may not be repeatable. A write that may come out differently
 * taints what it changes, and whatever later depends on that is in doubt too.
 */
public final class Doubts implements Tracker {
  /** After these a write may lock other rows or fail, which upsets its whole transaction. */
  private static final Set<Doubt> UPSETTING =
      EnumSet.complementOf(EnumSet.of(Doubt.VOLATILE, Doubt.GENERATED, Doubt.SERVER_STATE));

  private static final Set<Doubt> MADE_UP = EnumSet.of(Doubt.VOLATILE, Doubt.SERVER_STATE);

  /** These say that it is not known what code does, and not that a replay does anything else. */
  private static final Set<Doubt> OF_UNFOLLOWED_CODE =
      EnumSet.of(Doubt.UNREADABLE, Doubt.SCHEMA_CHANGE, Doubt.HIDDEN_STATE);

  /** The doubts that may be about some of a result's columns only. */
  private static final Set<Doubt> OF_COLUMNS =
      EnumSet.of(
          Doubt.VOLATILE, Doubt.SERVER_STATE, Doubt.ARBITRARY, Doubt.MATERIALIZED, Doubt.INHERITED);

  private static final class Tally {
    final String example;
    final Set<String> tables = new TreeSet<>();
    long requests;

    Tally(String example) {
      this.example = example;
    }
  }

  public final ConnectedSessions sessions;
  public final CauseTaints causeTaints;
  public final Concessions concessions;
  public final Lockers lockers = new Lockers();
  public final NondeterministicChannels channels = new NondeterministicChannels();
  public final NondeterminismTracker nondeterminism;
  public final TaintHistory taints;
  public final AdvisoryDoubts advisoryLocks = new AdvisoryDoubts();
  private final AdvisoryKeys advisoryKeys = new AdvisoryKeys();
  private final LockTimeouts lockTimeouts;
  private EarlierSettings earlierSettings;
  private final StoredTimes storedTimes;

  private final UnreplayedCommands unreplayed;
  private final Map<Doubt, Tally> tallies = new EnumMap<>(Doubt.class);

  private final LostObjects lostObjects = new LostObjects();
  private final FrozenRows frozenRows = new FrozenRows();
  private final Schema schema;
  private final Cache<Effects, Consequences> consequences =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  public Doubts(
      Schema schema,
      CauseTaints causeTaints,
      ConnectedSessions sessions,
      StepOutput output,
      LockTimeouts lockTimeouts,
      StoredTimes storedTimes,
      Concessions concessions) {
    this.concessions = concessions;
    this.schema = schema;
    this.sessions = sessions;
    this.storedTimes = storedTimes;
    this.lockTimeouts = lockTimeouts;
    earlierSettings = new EarlierSettings(schema.catalog());
    taints = new TaintHistory(schema, output);
    nondeterminism = new NondeterminismTracker(schema, storedTimes);
    unreplayed = new UnreplayedCommands(schema);
    this.causeTaints = causeTaints;
  }

  /** Follows a change of the schema. A table that has a taint may have further relations now. */
  public void redefine() {
    earlierSettings = new EarlierSettings(schema.catalog());
    lockTimeouts.takeRoutines(schema.catalog());
    causeTaints.redefine();
    nondeterminism.redefine();
    taints.redefine((cause, tables) -> tally(cause, Statement.plain("")).tables.addAll(tables));
  }

  @Override
  public void opened(CapturedTransaction transaction) {
    SessionDoubts session = sessions.of(transaction);
    session.settingsInDoubt |= transaction.followsDroppedSetting;
    if (transaction.head == null) {
      session.cursors.beginTransaction();
    }
  }

  /** Why a session's next statement may not give production's result, leaving races aside. */
  public Set<Doubt> of(Action action) {
    Footprint footprint = action.footprint;
    SessionDoubts session = sessions.of(action);
    Set<Doubt> doubts = EnumSet.noneOf(Doubt.class);
    doubts.addAll(footprint.doubts);
    if (doubts.contains(Doubt.SKIPS_LOCKED) && lockers.isAlone(action)) {
      doubts.remove(Doubt.SKIPS_LOCKED);
    }
    if (lockTimeouts.follow(action, session)
        || (action.call.is(Exchange.Flag.NEAR_GAP) && AdvisoryHolds.mayBeTurnedAway(action))) {
      doubts.add(Doubt.SKIPS_LOCKED);
    }
    if (advisoryKeys.follow(footprint.effects, action.failed())) {
      doubts.add(Doubt.SERVER_STATE);
    }
    if (action.verb == Verb.UNREPLAYED) {
      doubts.add(Doubt.UNREPLAYED);
    }
    if (unreplayed.mayMeetTheirObjects(action)) {
      doubts.add(Doubt.AFTER_UNREPLAYED);
    }
    if (footprint.values.isUnknownInCode() || showsUnknownValue(footprint)) {
      doubts.add(Doubt.GENERATED);
    }
    if (footprint.isCutShort()
        || (action.spread
            && !action.isUnpinnedRead
            && (action.floats() || !footprint.needs.isEmpty()))) {
      doubts.add(Doubt.CURSOR);
    }
    if (action.transaction.client.state.hidden()
        || session.earlierCursors.follow(action)
        || (session.lacksTemporaryTables && causeTaints.bounds.mayUseTemporaryTable(action))) {
      doubts.add(Doubt.HIDDEN_STATE);
    }
    if (earlierSettings.follow(action, session)) {
      doubts.add(Doubt.EARLIER_SETTING);
    }
    action.stamping.mayHaveStaleTime = CachedTimes.follow(action, session.zones);
    if (action.stamping.mayHaveStaleTime) {
      doubts.add(Doubt.EARLIER_ZONE);
    }
    if (storedTimes.follow(footprint)) {
      doubts.add(Doubt.STORED_TIME);
    }
    if (frozenRows.mayShowTo(action)) {
      doubts.add(Doubt.RACED);
    }
    if (EarlyTransactions.putsInDoubt(action)) {
      doubts.add(Doubt.BEFORE_BASE);
    }
    if (action.call.isOnAReplica() && footprint.effects.usesAdvisoryLocks()) {
      // Each server had its own, and a replay has one.
      doubts.add(Doubt.SKIPS_LOCKED);
    }
    if (action.call.misplaced && action.verb.isProbed()) {
      doubts.add(Doubt.OFF_THE_LOG);
    }
    if (action.verb == Verb.QUERY && action.call.is(Exchange.Flag.BOUND_EARLY)) {
      // Even under one snapshot, it misses its transaction's writes since its Bind.
      doubts.add(Doubt.CURSOR);
    }
    if (inheritsFromSession(action) || taints.reach(footprint.uses)) {
      doubts.add(Doubt.INHERITED);
    }
    if (session.unsureSettings.reach(action)) {
      doubts.add(Doubt.UNSURE_SETTING);
    }
    followSession(action, session, doubts);
    return doubts;
  }

  /** Notes what a statement with these doubts may leave otherwise in its session. */
  private void followSession(Action action, SessionDoubts session, Set<Doubt> doubts) {
    Footprint footprint = action.footprint;
    Effects effects = footprint.effects;

    boolean repeated = Collections.disjoint(doubts, UPSETTING);
    if (repeated && !Collections.disjoint(doubts, MADE_UP)) {
      action.stamping.consequences = consequencesOf(footprint);
    }
    boolean setsOtherwise =
        action.stamping.consequences.changesSession()
            || !(repeated || OF_UNFOLLOWED_CODE.containsAll(doubts));
    session.unsureSettings.follow(action, setsOtherwise);
    if (!session.currentValues.follow(
        footprint, repeated && !action.stamping.consequences.mayFail())) {
      doubts.add(Doubt.CURRENT_VALUE);
    }
    action.stamping.consequences.sequences().forEach(session.currentValues::forget);
    if (setsOtherwise && effects.changesSession() && effects.generation.peeksAtSequences) {
      session.currentValues.forget("");
    }
  }

  private Consequences consequencesOf(Footprint footprint) {
    Effects effects = footprint.effects;
    if (!EnumSet.of(Verb.QUERY, Verb.DATA, Verb.COPY).contains(effects.verb())
        || (footprint.releases.isEmpty() && footprint.changesNothing())) {
      return Consequences.NONE;
    }
    Consequences found = consequences.get(effects, _ -> Consequences.of(schema, effects));
    return footprint.argumentsInDoubt
        ? new Consequences(
            found.mayFail() || Consequences.mayRaise(effects),
            true,
            found.sequences(),
            effects.changesSession())
        : found;
  }

  /** No row shows the values that a refused one had got, but its error does. */
  private static boolean showsUnknownValue(Footprint footprint) {
    Effects effects = footprint.effects;
    return effects.handlers.showsRefusedRow
        && (footprint.values.drewKnown.containsValue(false)
            || effects.generation.values.stream().anyMatch(it -> it.sequence().isEmpty()));
  }

  private boolean inheritsFromSession(Action action) {
    Effects effects = action.footprint.effects;
    SessionDoubts session = sessions.of(action);
    return action.transaction.stamping.doubtful
        || (session.settingsInDoubt && effects.readsSettings())
        || (session.locksInDoubt && new SessionResidue(action.footprint).asksForLocks())
        || advisoryLocks.reach(action);
  }

  /** Has the other columns of a read compared, if its doubts can reach only some, or none. */
  public void confine(PendingStep step, Action action, Set<Doubt> doubts) {
    if (doubts.isEmpty()
        || !lostObjects.reaching(doubts).isEmpty()
        || inheritsFromSession(action)) {
      return;
    }
    nondeterminism.describe(step.directions, action, doubts);
    List<Integer> doubted = List.of();
    if (OF_COLUMNS.containsAll(doubts)) {
      doubted = action.footprint.doubtedColumns(taints::reach, Set.of());
      if (doubts.contains(Doubt.MATERIALIZED)) {
        nondeterminism.describeColumns(
            step.directions,
            action,
            action.footprint.doubtedColumns(taints::reach, Set.of(Doubt.MATERIALIZED)));
      }
    } else if (doubts.equals(Set.of(Doubt.CURSOR))
        && sessions.of(action).cursors.isSureFetch(action)) {
      doubted = SteadyColumns.ALL_STEADY;
    }
    if (!doubted.isEmpty()) {
      step.directions.confined.doubtedColumns = doubted;
      step.directions.confined.steadyRows =
          SteadyColumns.hashes(doubted, action.call.outcome.sample());
      step.directions.confined.columnSums = action.call.columnSums;
      step.directions.confined.summedColumns = action.footprint.summedColumns(taints::reach);
    }
    if (!step.directions.confined.summedColumns.isEmpty()) {
      step.directions.confined.firstRows = action.call.outcome.sample();
      step.directions.flags.add(Directions.Flag.REPEATABLE);
    }
  }

  /** Says what a step's doubts excuse, and counts it under the first. */
  public void judge(PendingStep step, Set<Doubt> doubts, Statement statement) {
    if (!doubts.isEmpty()) {
      tally(doubts.iterator().next(), statement).requests++;
      step.check = Request.Check.UNDECIDABLE;
      step.directions.nondeterminism = Directions.NondeterminismReach.ANYWHERE;
      Stream.concat(doubts.stream(), lostObjects.reaching(doubts).stream())
          .forEach(doubt -> step.directions.excuses.addAll(doubt.causes()));
    }
  }

  /**
   * Says what a step has to do with races, unless it is in doubt anyway.
   *
   * @param own what it has to do with one by itself
   */
  public void relateToRaces(PendingStep step, Action action, Directions.Race own) {
    boolean raced = own != Directions.Race.NONE;
    if (raced) {
      step.directions.ownRace =
          action.stamping.raceEndsWithItsTransaction()
              ? Needs.Causes.CONTAINED
              : causeTaints.raceOf(action.call.statement);
    }
    long races = causeTaints.follow(action, raced ? step.directions.ownRace : 0);
    if (races == 0) {
      return;
    }
    step.directions.races = races;
    if (!step.directions.confined.doubtedColumns.isEmpty()) {
      step.directions.race = Directions.Race.AFTER;
    } else if (step.check != Request.Check.UNDECIDABLE && step.kind != Request.Kind.AUXILIARY) {
      step.directions.race = raced ? own : Directions.Race.AFTER;
      Doubt cause = action.stamping.metDoubledKey ? Doubt.DOUBLED_KEY : Doubt.RACED_WRITE;
      tally(raced ? cause : Doubt.AFTER_RACE, action.call.statement).requests++;
      nondeterminism.describe(step.directions, action, Set.of());
    }
    NondeterminismTracker.followRace(step.directions, causeTaints.followsPlans(races));
  }

  /** For a commit whose deferred code or keys may have met other rows than they do in a replay. */
  public void noteRaceAtCommit(
      CapturedTransaction transaction, PendingStep commit, Directions.Race race) {
    commit.directions.race = race;
    commit.directions.ownRace = causeTaints.raceOf(commit.statement);
    causeTaints.include(transaction, commit.directions.ownRace);
    commit.directions.races = transaction.stamping.races();
  }

  /** Follows what neither undoing nor mending puts right: advisory locks and notifications. */
  public void followBeyondRows(Action action, Set<Doubt> doubts) {
    if (!doubts.isEmpty()) {
      advisoryLocks.follow(action);
    }
    channels.note(action, !doubts.isEmpty());
  }

  /** Follows the consequences of a statement that replay runs for real. */
  public void spread(Action action, Set<Doubt> doubts) {
    Footprint footprint = action.footprint;
    Statement statement = action.call.statement;
    boolean nondeterministic =
        !doubts.isEmpty()
            && (inheritsFromSession(action) || nondeterminism.reaches(action, doubts));
    if (doubts.isEmpty() && footprint.takesAnyRows()) {
      tally(Doubt.ARBITRARY, statement).requests++;
    } else if (doubts.isEmpty() && action.stamping.hidesTies()) {
      tally(Doubt.ROW_ORDER, statement).requests++;
    } else if (doubts.isEmpty() && footprint.mayMeetBadRow()) {
      tally(Doubt.BAD_ROW, statement).requests++;
    } else if (doubts.isEmpty() && action.verb == Verb.MAINTENANCE) {
      tally(Doubt.MAINTAINS, statement).requests++;
    }
    if (!doubts.isEmpty() && footprint.effects.changesSession()) {
      sessions.of(action).settingsInDoubt = true;
    }
    if (!doubts.isEmpty() && !action.failed()) {
      lostObjects.follow(action, doubts);
      if (unreplayed.upsetsAll(action)) {
        action.transaction.stamping.doubtful = true;
        taintAll(doubts.iterator().next(), action);
      }
    }
    if (!action.transaction.committed && !action.verb.commitsUnseen()) {
      boolean writes = !doubts.isEmpty() && !footprint.releases.isEmpty();
      action.transaction.stamping.doubtful |= writes || !footprint.values.unknown.isEmpty();
      return;
    }
    for (Cells cells : footprint.values.unknown) {
      taint(cells.rows(), cells.columns(), Doubt.GENERATED, action, true);
      tally(Doubt.GENERATED, statement).requests++;
    }
    if (doubts.isEmpty()) {
      taints.follow(action);
    }
    if (doubts.isEmpty() || action.failed()) {
      return;
    }
    Doubt cause = doubts.iterator().next();
    if (doubts.contains(Doubt.SCHEMA_CHANGE)) {
      taintAll(cause, action);
    }
    boolean upsets = upsets(action, doubts);
    for (Cells cells : upsets ? footprint.changes : footprint.reachedByValues()) {
      taint(cells.rows(), cells.columns(), cause, action, nondeterministic);
    }
    if (upsets && !footprint.releases.isEmpty()) {
      action.transaction.stamping.doubtful = true;
      for (Touch locked :
          TouchSet.union(List.of(action.transaction.stamping.held(), action.mayLock()))) {
        taint(locked, Table.ALL, cause, action, nondeterministic);
      }
    }
  }

  /** Ends what a transaction's end settles. {@code later} waits for those that are open now. */
  public void settle(CapturedTransaction transaction, Consumer<Expiry> later) {
    SessionDoubts session = sessions.of(transaction);
    Action call = transaction.committingCall;
    if (call != null) {
      session.settingsInDoubt |= call.footprint.effects.changesSession();
      session.locksInDoubt |= new SessionResidue(call.footprint).keepsLock();
      session.currentValues.follow(call.footprint, false);
      session.unsureSettings.follow(call, true);
      channels.note(call, true);
      if (causeTaints.bounds.mayMakeTemporaryTable(call)) {
        session.lacksTemporaryTables = true;
      }
    }
    session.unsureSettings.endTransaction();
    taints.closed(transaction, later);
    advisoryLocks.closed(transaction, later);
  }

  public void expire(Expiry expiry) {
    switch (expiry) {
      case Expiry.OfTaints(var cells, long before) -> cells.forEach(it -> taints.end(it, before));
      case Expiry.OfTransactionLocks(var transaction) -> advisoryLocks.end(transaction);
      case Expiry.OfSessionLocks(var client) -> advisoryLocks.end(client);
    }
  }

  /** A bypass commit's rows cannot be applied if those that it needs, or their keys, may differ. */
  public void followBypass(Action write) {
    storedTimes.follow(write.footprint);
    frozenRows.follow(write);
    if (taints.reach(write.footprint.uses)) {
      write.footprint.changes.forEach(
          it -> taint(it.rows(), Table.ALL, Doubt.INHERITED, write, true));
    }
    // No probe tells which commits its refresh saw.
    write.footprint.changes.stream()
        .filter(it -> write.transaction.redefines && causeTaints.bounds.isView(it.rows()))
        .forEach(it -> taints.add(it.rows(), Table.ALL, Doubt.MATERIALIZED, write.transaction));
    causeTaints.follow(write, 0);
  }

  /** Whether a statement with these doubts may lock other rows, or fail. */
  public static boolean upsets(Action action, Set<Doubt> doubts) {
    return action.footprint.mayBeRejected()
        || action.stamping.consequences.mayFail()
        || !Collections.disjoint(doubts, UPSETTING);
  }

  boolean isTainted(List<Cells> cells) {
    return taints.reach(cells);
  }

  public void count(Doubt doubt, Statement statement) {
    tally(doubt, statement).requests++;
  }

  /** For a command that is not replayed, and that has committed a part of its work. */
  public void noteHalfDone(Action action) {
    lostObjects.noteHalfDone();
    taintAll(Doubt.UNREPLAYED, action);
  }

  public List<CaptureSource.Caveat> caveats() {
    return tallies.entrySet().stream()
        .map(
            entry ->
                new CaptureSource.Caveat(
                    entry.getKey().reason,
                    entry.getValue().example,
                    entry.getValue().requests,
                    List.copyOf(entry.getValue().tables),
                    !entry.getKey().causes().contains(Difference.VALUES)))
        .toList();
  }

  private void taintAll(Doubt cause, Action action) {
    taintJust(
        Touch.wholeTable(Touch.Mode.WRITE, Touch.EVERY_TABLE), Table.ALL, cause, action, true);
  }

  private void taint(
      Touch rows, long columns, Doubt cause, Action action, boolean nondeterministic) {
    causeTaints
        .bounds
        .narrow(List.of(rows), action.transaction)
        .forEach(it -> taintJust(it, columns, cause, action, nondeterministic));
  }

  private void taintJust(
      Touch rows, long columns, Doubt cause, Action action, boolean nondeterministic) {
    if (nondeterministic) {
      nondeterminism.taint(rows, columns);
    }
    List<String> tables = taints.add(rows, columns, cause, action.transaction);
    if (!tables.isEmpty()) {
      tally(cause, action.call.statement).tables.addAll(tables);
    }
  }

  private Tally tally(Doubt doubt, Statement statement) {
    return tallies.computeIfAbsent(doubt, _ -> new Tally(statement.text()));
  }
}
