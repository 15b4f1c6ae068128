package reprise.postgres.order.cuts;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Request;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.analysis.walk.TableRoutines;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowObstacle;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.bypass.RecordedXids;
import reprise.postgres.order.doubt.AdvisoryHolds;
import reprise.postgres.order.doubt.UnfollowedCode;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.order.stamp.TwoPhaseSteps;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.cut.CutIndex;
import reprise.postgres.state.cut.CutIndexWriter;
import reprise.postgres.state.cut.Redefinition;
import reprise.postgres.state.cut.SessionChange;
import reprise.postgres.state.cut.Span;

/**
 * Follows each session's steps, and notes what slices need to know. A cut is kept away from what a
 * session has and cannot take along. What can be repeated neither from row changes nor by running
 * it rules out all later cuts.
 */
public final class CutSurvey {
  private static final String SEQUENCE_EXHAUSTED = "2200H";
  private static final String IN_FAILED_TRANSACTION = "25P02";
  private static final String ROW_LOCK = "a row lock that made another transaction fail";
  private static final String UNREPEATABLE =
      "a setting or a sequence's value that cannot be set again";

  private static final int MOST_STEPS_RUN_AGAIN = 10_000;
  private static final long NEVER = Long.MAX_VALUE;
  private static final int MAX_LOCKERS = 200_000;

  private final Schema schema;
  private final RowIndex rows;
  private final List<String> extensionSettings;
  private RowKeys keys;
  private final CutIndexWriter index;
  private final UnfollowedCode unfollowed;
  private final Redefinitions redefinitions;
  private LibrarySettings libraries;
  private Set<String> undecoded;

  /** The decoded tables whose updates and deletes do not say which row they are of. */
  private Set<String> keyless;

  private Set<String> writingTables;

  /** For each connected session that has cached a plan, where it first did. */
  private final TreeSet<Long> cachedPlans = new TreeSet<>();

  private final Map<CapturedSession, Session> sessions = new HashMap<>();

  /**
   * The first place of each recent transaction that locked rows and wrote, by that of its commit.
   */
  private final TreeMap<Long, Long> lockers = new TreeMap<>();

  /** How many transactions have committed a write. */
  private long commits;

  /** The place of the latest statement that may not have got an advisory lock. */
  private long turnedAway;

  /** The same, of those for which no other connection can stand in for the lock's holder. */
  private long neededHolder;

  /** The place of the latest statement that may have changed the schema. */
  private long redefined;

  public CutSurvey(
      Schema schema, RowIndex rows, CutIndexWriter index, List<String> extensionSettings) {
    this.schema = schema;
    this.rows = rows;
    this.index = index;
    this.extensionSettings = extensionSettings;
    unfollowed = new UnfollowedCode(schema);
    redefinitions = new Redefinitions(unfollowed);
    readSchema();
  }

  /** Call it again once the schema or the keys have changed. */
  public void readSchema() {
    keys = rows.keys.withRedefined();
    libraries = new LibrarySettings(schema.catalog(), extensionSettings);
    undecoded =
        schema.catalog().relations().stream()
            .filter(it -> it.kind().equals("r"))
            .map(Catalog.Relation::qualified)
            .filter(it -> !keys.tables().containsKey(it))
            .collect(Collectors.toSet());
    writingTables = TableRoutines.writingTables(schema);
    keyless =
        schema.catalog().relations().stream()
            .filter(
                it ->
                    keys.tables().containsKey(it.qualified())
                        && keys.of(it.qualified(), Map.of()).isEmpty())
            .map(it -> schema.table(it.name()).name())
            .collect(Collectors.toSet());
  }

  /** At a pause, it ends the transactions of idle sessions, which otherwise their next steps do. */
  public CutIndexWriter.Seam pause(StepOutput output) {
    long oldestOpen = NEVER;
    var held = new ArrayList<CutIndex.Pin>();
    for (Session session :
        sessions.values().stream().sorted(Comparator.comparingLong(it -> it.client.id)).toList()) {
      CapturedTransaction open = session.open;
      if (open != null
          && open.stamping.placed
          && !open.continues
          && output.isSettled(session.client)) {
        session.end(open);
        session.open = null;
      } else if (open != null) {
        oldestOpen = Math.min(oldestOpen, session.first);
      }
      session.oldestHold(output.next()).ifPresent(held::add);
    }
    lockers.headMap(Math.min(oldestOpen, output.settled().end())).clear();
    return new CutIndexWriter.Seam(
        output.settled().end(),
        oldestOpen,
        held.stream().min(Comparator.comparingLong(CutIndex.Pin::first)).stream().toList());
  }

  /** A session's steps must come in their order. */
  void take(PendingStep step, long place) {
    sessions.computeIfAbsent(step.client, Session::new).take(step, place);
  }

  /**
   * An update after FOR UPDATE counts as one of the key, and fails the key checks of older
   * snapshots. Row changes do not show that, so whoever may have failed such a check must run.
   */
  private void keepLockersBetween(long first, long last) {
    lockers.subMap(first, last + 1).forEach((commit, since) -> index.pin(since, commit, ROW_LOCK));
    sessions
        .values()
        .forEach(it -> it.mayHaveFailedOthers |= it.first <= last && it.commit >= first);
  }

  private final class Session {
    private final CapturedSession client;

    /** What it has that cannot be copied, each with the first place of its transaction. */
    private final Map<String, Long> held = new HashMap<>(0);

    /** The same for its latest draw from each sequence. */
    private final Map<String, Long> draws = new HashMap<>(0);

    private final Set<String> temporaryTables = new HashSet<>(0);
    private final SessionLocks locks;

    /** Its temporary tables that a slice makes again, each with the change that does. */
    private final Map<String, SessionChange> carriedTables = new HashMap<>(0);

    private final StalePlans plans = new StalePlans();

    /** The places of its transaction's steps. */
    private final LongArrayList steps = new LongArrayList();

    /** The transaction's first statement that may have changed the schema. */
    private @Nullable Action redefining;

    /** The first place of the transaction with such a try, and the number of the latest read. */
    private long triedSince = NEVER;

    private long triedAhead;

    private long lastStatement;
    private long commitsBefore;

    /** Whether another transaction committed between its first step and its last statement. */
    private boolean overtaken;

    private @Nullable CapturedTransaction open;
    private long first;
    private long opening;
    private long commit;
    private long last;
    private boolean rolledBack;
    private boolean prepared;
    private boolean mayHaveFailedOthers;

    /** Whether its transaction has changed a setting, maybe only for as long as that lasts. */
    private boolean hasSet;

    /** Whether it did so in a part that took it for granted that the transaction commits. */
    private boolean setInEarlierPart;

    /** The first place of its first transaction that may have left a custom setting defined. */
    private long definedSetting = NEVER;

    /** The same for one that may have loaded a library, which is any. */
    private long loadedLibrary = NEVER;

    /** The same for one that may have left a time in its cached code. */
    private long cachedTime = NEVER;

    /** The same for one that may have left it a plan. */
    private long cachedPlan = NEVER;

    /** The oldest such place of any session, if its transaction may have changed the schema. */
    private long outdatedPlan = NEVER;

    Session(CapturedSession client) {
      this.client = client;
      locks = new SessionLocks(client, index);
    }

    void take(PendingStep step, long place) {
      CapturedTransaction transaction = step.transaction;
      if (open != null && open.continues && transaction != null && !transaction.equals(open)) {
        open.actions.forEach(this::follow);
        setInEarlierPart |=
            open.actions.stream().anyMatch(it -> it.footprint.effects.changesSession());
        open = transaction;
      } else if (!Objects.equals(transaction, open)) {
        if (open != null) {
          end(open);
        }
        open = transaction;
        first = place;
        opening = 0;
        commit = place;
        steps.clear();
        commitsBefore = commits;
      }
      last = place;
      followStep(step, place);
      rolledBack = step.directions.action == Directions.Action.ROLL_BACK;
      prepared =
          step.directions.action == Directions.Action.TWO_PHASE
              && step.statement.equals(TwoPhaseSteps.PREPARE);
      opening = opening == 0 && step.kind != Request.Kind.AUXILIARY ? place : opening;
      followPlans(step);
      followEarlyTries(step, place);
      switch (step.directions.action) {
        // A statement outside a block commits by itself.
        case RUN, COMMIT -> commit = place;
        case TWO_PHASE -> {
          commit = place;
          if (transaction != null && first == place && !prepared) {
            index.pin(transaction.stamping.firstPlace, place, "a prepared transaction");
          }
        }
        case CONNECT -> note(step, SessionChange.Kind.CONNECT);
        case DISCONNECT -> {
          locks.end(place, place, neededHolder);
          note(step, SessionChange.Kind.DISCONNECT);
          held.forEach((what, since) -> index.pin(since, place, what));
          sessions.remove(client);
          cachedPlans.remove(cachedPlan);
        }
        default -> {}
      }
    }

    Optional<CutIndex.Pin> oldestHold(long now) {
      var all = new TreeMap<>(held);
      all.put(SessionLocks.WHAT, locks.oldestPinning(now, neededHolder));
      return all.entrySet().stream()
          .filter(it -> it.getValue() != NEVER)
          .min(Map.Entry.comparingByValue())
          .map(it -> new CutIndex.Pin(it.getValue(), now, it.getKey()));
    }

    private void followStep(PendingStep step, long place) {
      if (steps.size() <= MOST_STEPS_RUN_AGAIN) {
        steps.add(place);
      }
      if (step.action != null
          && step.action.kind() != Request.Kind.AUXILIARY
          && step.directions.action != Directions.Action.COMMIT) {
        lastStatement = place;
        overtaken = commits != commitsBefore;
        if (AdvisoryHolds.mayBeTurnedAway(step.action)) {
          turnedAway = place;
          neededHolder =
              SessionLocks.needsHolder(step.action) ? Math.max(place, neededHolder) : neededHolder;
        }
      }
      if (open != null && (step.closes || open.bypassed) && wrote(open)) {
        commits++;
      }
    }

    /** A passive read may be tried in an earlier transaction, which must then run too. */
    private void followEarlyTries(PendingStep step, long place) {
      Action read = step.action;
      if (read != null && read.isPassive && !read.transaction.equals(open)) {
        triedSince = Math.min(triedSince, first);
        triedAhead = Math.max(triedAhead, read.call.number);
      } else if (read != null && triedSince != NEVER && read.call.number >= triedAhead) {
        index.pin(triedSince, place, "a read that has been tried");
        triedSince = NEVER;
      }
    }

    /** A lock that has turned nobody away leaves no trace but the order, which the graph keeps. */
    private void endTransactionsLock() {
      if (turnedAway >= first) {
        index.pin(first, last, SessionLocks.WHAT);
      }
    }

    /** A slice's sessions prepare anew, which after a schema change may give other types. */
    private void followPlans(PendingStep step) {
      Action action = step.action;
      boolean caches =
          action == null
              ? step.directions.action == Directions.Action.PREPARE
                  || !client.state.prepared().isEmpty()
              : action.call.is(Exchange.Flag.PREPARED)
                  || action.footprint.effects.command().is(0, "prepare")
                  || !action.footprint.effects.routines().isEmpty();
      if (caches && cachedPlan == NEVER) {
        cachedPlan = open == null ? last : first;
        cachedPlans.add(cachedPlan);
      }
      if (action == null) {
        return;
      }
      long since = plans.follow(action, open == null ? last : first, cachedPlan);
      if (since < redefined) {
        index.pin(since, last, "a statement that was prepared before a schema change");
      }
      if (action.mayDrop() && redefinitions.mayRedefine(action)) {
        redefined = last;
        if (redefinitions.mayRetype(action) && !cachedPlans.isEmpty()) {
          outdatedPlan = Math.min(outdatedPlan, cachedPlans.first());
        }
      }
    }

    private void note(PendingStep step, SessionChange.Kind kind) {
      var call = new Call(step.statement, step.arguments, step.directions.encode());
      index.add(new SessionChange(last, client.id, kind, "", call));
    }

    private void end(CapturedTransaction transaction) {
      boolean hasRows = wrote(transaction) && rows.has(transaction.stamping.committedXid());
      long xid = hasRows && !prepared ? transaction.stamping.committedXid() : 0;
      index.add(new Span(client.id, first, Math.max(first, opening), commit, last, xid));
      if (!transaction.bypassed) {
        transaction.actions.stream().filter(it -> !it.tooLate).forEach(this::follow);
        if (wrote(transaction)
            && transaction.actions.stream()
                .anyMatch(it -> !it.tooLate && new SessionResidue(it.footprint).locksKeys())) {
          noteLocker();
        }
        if (hasRows && redefining == null && !keyless.isEmpty()) {
          followKeyless(transaction);
        }
        if (hasRows && redefining == null && !writingTables.isEmpty()) {
          obstructAt(
              transaction,
              it ->
                  Optional.of(it.table())
                      .filter(writingTables::contains)
                      .map(RowObstacle.Kind.WRITING_INDEX::on));
        }
        if (redefining != null) {
          noteRedefinition(redefining, xid);
        }
      } else if (transaction.redefines) {
        index.pin(first, last, "an uncommitted schema change");
        if (steps.size() > MOST_STEPS_RUN_AGAIN
            || !index.offer(new Redefinition(client.id, xid, first, commit, List.copyOf(steps)))) {
          index.obstruct(
              first,
              () ->
                  "too much upkeep past the gateways would have to be run again to reach a later"
                      + " cut");
        }
      }
      if (setInEarlierPart && !transaction.keepsSettings) {
        hold(UNREPEATABLE);
      }
      setInEarlierPart = false;
      redefining = null;
      hasSet = false;
      outdatedPlan = NEVER;
      mayHaveFailedOthers = false;
    }

    private void followKeyless(CapturedTransaction transaction) {
      if (transaction.actions.stream().noneMatch(it -> it.footprint.effects.isOpaque())
          && transaction.actions.stream()
              .flatMap(it -> it.footprint.effects.rewrittenTables())
              .noneMatch(keyless::contains)) {
        return;
      }
      obstructAt(transaction, it -> keys.obstacle(it.table(), it.kind()));
    }

    private void obstructAt(
        CapturedTransaction transaction, Function<RowChange, Optional<RowObstacle>> obstacle) {
      rows.find(transaction.stamping.committedXid())
          .ifPresent(
              found ->
                  found.changes().stream()
                      .filter(it -> it.kind() != RowChange.Kind.TRUNCATE)
                      .flatMap(it -> obstacle.apply(it).stream())
                      .findFirst()
                      .ifPresent(
                          why ->
                              index.obstruct(
                                  first, () -> found.describe() + " " + why.describe())));
    }

    private void noteRedefinition(Action action, long xid) {
      if (outdatedPlan != NEVER) {
        refuse(action, "changes the schema under statements that were prepared with other types");
      } else if (prepared) {
        refuse(action, "would have to be run again, and its transaction was prepared and left");
      } else if (!held.isEmpty()) {
        refuse(
            action, "changes the schema in a session that has " + Collections.min(held.keySet()));
      } else if (overtaken && !Redefinitions.ignoresOtherCommits(action.transaction)) {
        refuse(action, "changes the schema in a transaction that copies rows while others commit");
      } else if (steps.size() > MOST_STEPS_RUN_AGAIN
          || !index.offer(
              new Redefinition(client.id, xid, lastStatement, commit, List.copyOf(steps)))) {
        refuse(
            action,
            "changes the schema, and too much would have to be run again to reach a later cut");
      }
      index.pin(first, last, "an uncommitted schema change");
    }

    private void redefine(Action action) {
      if (new SessionResidue(action.footprint).definesSequence()) {
        refuse(action, "depends on where a sequence stands, which no row change tells");
      } else if (Redefinitions.hidesRows(action)) {
        refuse(action, "changes the schema so that a table's rows cannot be applied");
      } else if (redefining == null) {
        redefining = action;
      }
    }

    private void followLocks(Action action) {
      locks.follow(action, first, last, neededHolder);

      if (action.footprint.effects.takesAdvisoryLocks()) {
        endTransactionsLock();
      }
    }

    private void followOpaque(Action action, boolean wrote) {
      UnfollowedCode.Reach reach = unfollowed.of(action.footprint).reach();
      if (!wrote) {
        if (reach == UnfollowedCode.Reach.ANYTHING) {
          hold("run code that cannot be followed");
        }
      } else if (reach == UnfollowedCode.Reach.SCHEMA) {
        redefine(action);
      } else if (reach == UnfollowedCode.Reach.ANYTHING || !undecoded.isEmpty()) {
        refuse(
            action, "runs code that cannot be followed, and may change more than row changes show");
      }
    }

    private void noteLocker() {
      if (mayHaveFailedOthers) {
        index.pin(first, commit, ROW_LOCK);
      }
      lockers.put(commit, first);
      if (lockers.size() > MAX_LOCKERS) {
        lockers.pollFirstEntry();
      }
    }

    /** One that was open at the capture's end has been rolled back. */
    private boolean wrote(CapturedTransaction transaction) {
      return transaction.stamping.committedXid() != 0 && !rolledBack;
    }

    private void follow(Action action) {
      var residue = new SessionResidue(action.footprint);
      Effects effects = action.footprint.effects;
      boolean wrote = wrote(action.transaction);
      followSequences(action, residue);
      followCode(action, residue);
      followCarriedTables(action, residue);
      if (effects.usesAdvisoryLocks()) {
        followLocks(action);
      }
      if (RecordedXids.unseenWork(action) == RecordedXids.Unseen.WRITES_ROWS) {
        refuse(action, "may have written rows in transactions of its own");
      } else if (effects.isOpaque() && action.verb != Verb.SCHEMA) {
        followOpaque(action, wrote && !action.isSkipped());
      }
      if (!action.isSkipped() && action.mayHaveMetConflict() && residue.sharesRows()) {
        keepLockersBetween(first, last);
      }
      if (action.failed() && !action.isSkipped()) {
        followFailure(action);
      }
      if (action.failed() || action.isSkipped()) {
        return;
      }
      if (hasSet && effects.command().is(0, "prepare")) {
        hold("a statement that was prepared under its transaction's settings");
      }
      if ((action.verb == Verb.SESSION && effects.command().has("from", "current"))
          || (hasSet && SessionChanges.computesValue(action))) {
        hold(UNREPEATABLE);
      }
      hasSet |=
          effects.changesSession() || effects.setCommand().filter(SetCommand::local).isPresent();
      if (wrote && residue.writesLargeObjects() && !action.footprint.doubts.isEmpty()) {
        refuse(action, "writes a large object in a way that cannot be repeated");
      } else if (wrote && residue.writesLargeObjects()) {
        // No row change shows that, so it is run again like a schema change.
        redefine(action);
      }
      if (wrote && residue.makesUnnamedTemporary() && !residue.changesTemporaryRoutine()) {
        hold("a temporary object");
      } else if (wrote && action.verb == Verb.SCHEMA) {
        followDefinition(action, residue);
      }
      for (Cells cells :
          wrote && action.verb != Verb.SCHEMA && !undecoded.isEmpty()
              ? action.footprint.changes
              : List.<Cells>of()) {
        if (!Collections.disjoint(schema.table(cells.rows().table()).qualifiedNames(), undecoded)) {
          refuse(
              action,
              "writes to %s, which is unlogged, was altered or has triggers that always fire"
                  .formatted(cells.rows().table()));
        }
      }
      Optional<SessionChange> change = SessionChanges.of(action, first);
      change.ifPresent(index::add);
      if (change
          .map(it -> SessionChanges.mayBeUndone(action, it))
          .orElse(effects.changesSession())) {
        hold(UNREPEATABLE);
      }
      if (effects.command().is(0, "declare") && effects.command().has("with", "hold")) {
        hold("a cursor WITH HOLD");
      }
    }

    /** Follows what calls leave in the session. */
    private void followCode(Action action, SessionResidue residue) {
      if (residue.definesSetting()) {
        definedSetting = Math.min(definedSetting, first);
      }
      if (definedSetting != NEVER && action.footprint.effects.readsSettings()) {
        index.pin(definedSetting, first, "a setting that a routine's SET clause has defined");
      }
      loadedLibrary = Math.min(loadedLibrary, first);
      if (libraries.mayDecide(action)) {
        index.pin(loadedLibrary, first, "a library whose setting it uses later");
      }
      if (action.footprint.cachesZonedTime()) {
        cachedTime = Math.min(cachedTime, first);
        if (action.stamping.mayHaveStaleTime) {
          index.pin(cachedTime, first, "code that it read under another time zone");
        }
      }
    }

    /** A custom setting stays defined, even if the statement that set it fails. */
    private void followFailure(Action action) {
      String state = action.call.outcome.sqlState();
      if (action.verb != Verb.SESSION
          && action.footprint.effects.changesSession()
          && !state.equals(IN_FAILED_TRANSACTION)) {
        hold(UNREPEATABLE);
      }
    }

    private void followSequences(Action action, SessionResidue residue) {
      if (action.call.outcome.sqlState().equals(SEQUENCE_EXHAUSTED)) {
        // Only a replay that has made all the earlier draws uses it up.
        obstruct(1, action, "found a sequence used up, and row changes do not have sequences");
      }
      for (String asked : residue.asksFor()) {
        draws.forEach(
            (sequence, since) -> {
              if (sequence.equals(asked) || sequence.isEmpty() || asked.isEmpty()) {
                index.pin(since, first, "drawn a value that it asks for later");
              }
            });
      }
      // A statement that wrote no row may not have drawn.
      boolean drew = !action.failed() && action.call.outcome.rowCount() > 0;
      residue.drawsFrom().forEach(it -> draws.merge(it, first, drew ? Math::max : Math::min));
    }

    private void followDefinition(Action action, SessionResidue residue) {
      Tokens sql = action.footprint.effects.command();
      Optional<String> made = residue.temporaryTable();
      String dropped = sql.name(sql.is(2, "if", "exists") ? 4 : 2);
      if (residue.changesTemporaryRoutine()) {
        hold("a temporary routine");
      } else if (made.isPresent()) {
        if (carriedTables.containsKey(made.get()) || carry(action, made.get())) {
          return;
        } else if (!sql.has("on", "commit", "drop")) {
          hold(temporary(made.get()));
          if (!action.transaction.rollsBackTo) {
            temporaryTables.add(made.get());
          }
        }
      } else if (sql.is(0, "drop", "table")
          && !sql.hasAny(Set.of(",", "."))
          && !action.transaction.rollsBackTo
          && temporaryTables.remove(dropped)) {
        index.pin(
            Objects.requireNonNull(held.remove(temporary(dropped))), last, temporary(dropped));
      } else if (sql.is(0, "truncate") && undecoded.isEmpty()) {
        index.pin(first, last, "an uncommitted TRUNCATE");
      } else {
        redefine(action);
      }
    }

    /** A table that every commit empties needs only its definition. */
    private boolean carry(Action action, String table) {
      if (held.containsKey(temporary(table))
          || hasSet
          || action.transaction.rollsBackTo
          || !SessionChanges.makesPlainEmptyTable(action)) {
        return false;
      }
      SessionChange change = SessionChanges.acquiring(action, first, temporary(table));
      index.add(change);
      carriedTables.put(table, change);
      return true;
    }

    /** From a statement on that may alter or drop such a table, it pins cuts like any other. */
    private void followCarriedTables(Action action, SessionResidue residue) {
      if (carriedTables.isEmpty()) {
        return;
      }
      Effects effects = action.footprint.effects;
      Tokens sql = effects.command();
      boolean discards = sql.is(0, "discard") && !action.failed() && !action.isSkipped();
      boolean defines =
          action.verb == Verb.SCHEMA
              && !sql.is(0, "truncate")
              && residue.temporaryTable().isEmpty();
      if (discards
          || defines
          || effects.isOpaque()
          || (action.verb != Verb.SCHEMA && effects.isExclusive())) {
        new TreeMap<>(carriedTables)
            .forEach(
                (table, change) -> {
                  index.add(
                      new SessionChange(
                          first,
                          client.id,
                          SessionChange.Kind.RELEASE,
                          change.name(),
                          change.call()));
                  if (discards && sql.is(1, "all")) {
                    index.pin(first, last, temporary(table));
                  } else {
                    hold(temporary(table));
                    temporaryTables.add(table);
                  }
                });
        carriedTables.clear();
      }
    }

    private static String temporary(String table) {
      return "the temporary table " + table;
    }

    private void hold(String what) {
      held.putIfAbsent(what, first);
    }

    private void refuse(Action action, String why) {
      obstruct(
          new SessionResidue(action.footprint).definesSequence()
              ? 1
              : Math.min(first, outdatedPlan),
          action,
          why);
    }

    private void obstruct(long since, Action action, String why) {
      Tokens sql = action.footprint.effects.command();
      index.obstruct(
          since,
          () ->
              "a statement of session %d that begins with \"%s\" %s"
                  .formatted(client.id, sql.name(0), why));
    }
  }
}
