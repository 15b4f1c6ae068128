package reprise.postgres.order.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.ActualFootprint;
import reprise.postgres.analysis.footprint.UniqueKeys;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.TwoPhaseCommits;
import reprise.postgres.sql.text.AccessMode;
import reprise.postgres.sql.text.Verb;

/**
 * A whole captured transaction. Its fields are facts, which need nothing of other sessions and
 * never change. How far the order has got with it is in {@link #stamping}.
 */
public final class CapturedTransaction {
  public final CapturedSession client;
  public final List<Action> actions;

  /**
   * A long reader may be ordered in parts, before its end is known. Each but the first has the
   * first here. Only the last may lock or write.
   */
  public final @Nullable CapturedTransaction head;

  /** Whether it is such a part, and not the last. */
  public final boolean continues;

  /** Whether the server ended it with its session, at a time that is not known. */
  public final boolean endedUnheard;

  /** The client's own COMMIT or ROLLBACK, if it sent one. */
  public final @Nullable Exchange end;

  /** Set if it ends with PREPARE TRANSACTION, and the capture has its second phase. */
  public final TwoPhaseCommits.@Nullable Pair prepares;

  /** Set if it is only that second phase. */
  public final TwoPhaseCommits.@Nullable Pair resolves;

  /** Its CALL or DO, if that committed inside. Those count as bypass commits, and it is not run. */
  public final @Nullable Action committingCall;

  /** The last of its statements that counts as a request. */
  public final @Nullable Action lastRequest;

  public final AccessMode accessMode;

  /** What its commit raised, if the client sent none. */
  public final long commitNotices;

  /** The server's own warnings at such a commit. */
  public final List<String> commitWarnings;

  public final long xid;
  public final long closing;

  /** How long its commit took, if the client sent none. */
  public final int commitMillis;

  /** The latest that the server's clock can have read when its end was answered. */
  public final long latestEnd;

  /** When its gateway heard that its session was lost in its last statement, or 0. */
  public final long lostAt;

  /** Whether its session left it open and idle, with locks that others may have skipped since. */
  public final boolean mayOutlastItsLastAnswer;

  /** Whether its SETs outlast it. They do once it is prepared, however it ends. */
  public final boolean keepsSettings;

  public final boolean committed;

  public final boolean commitFailed;
  public final boolean oneSnapshot;
  public final boolean dependsOnUser;
  public final boolean mayDrop;
  public final boolean defersCode;
  public final boolean rollsBackTo;

  /** Whether its session has taken one by its end. Its {@link SessionTotals} run ahead of that. */
  public final boolean mayHoldAdvisoryLocks;

  /** Whether it bypassed the gateways, and is applied as rows. It has no request. */
  public final boolean bypassed;

  /** Whether such a one has commands beside its rows. */
  public final boolean redefines;

  /** Whether it has one snapshot, and may give a unique key to a row. */
  public final boolean takesKeys;

  /** Whether it fails outside any savepoint. */
  public final boolean doomed;

  /** Whether its end is a request. Otherwise its last statement closes it. */
  public final boolean endCounts;

  /** Whether it is an autocommit write that holds a lock on all it read. */
  public final boolean runsAtItsCommit;

  /** Whether it is a passive read and nothing else, and so ends where that does. */
  public final boolean endsWithItsRead;

  /** Everything that is read or written under its one snapshot, if it has one. */
  public final List<Touch> footprint;

  /** What its deferred checks read, and may wait for. */
  public final List<Touch> deferred;

  /** What it changes, if it commits. */
  public final List<Cells> changes;

  /** Whether it may have written under the IDs of subtransactions. */
  public final boolean nests;

  public final List<Touch> heldAtEnd;

  /** Those of all its statements. */
  public final List<ActualFootprint.Queued> queued = new ArrayList<>(0);

  /** Whether its session changed a setting in an earlier transaction that the capture drops. */
  public final boolean followsDroppedSetting;

  public final TransactionState stamping;

  CapturedTransaction(TransactionDraft draft) {
    client = draft.client;
    head = draft.head;
    endedUnheard = draft.endedUnheard;
    continues = draft.continues;
    end = draft.end;
    prepares = draft.prepares;
    resolves = draft.resolves;
    accessMode = draft.accessMode;
    commitNotices = draft.commitNotices;
    commitWarnings = draft.commitWarnings;
    commitMillis = draft.commitMillis;
    xid = draft.xid;
    closing = draft.closing;
    latestEnd = draft.latestEnd;
    lostAt = draft.lostAt;
    keepsSettings = draft.keepsSettings;
    committed = draft.committed;
    commitFailed = draft.commitFailed;
    oneSnapshot = draft.oneSnapshot;
    mayHoldAdvisoryLocks = draft.mayHoldAdvisoryLocks;
    followsDroppedSetting = draft.followsDroppedSetting;
    bypassed = draft.bypassed;
    redefines = draft.redefines;
    nests = draft.nests;
    deferred = draft.deferred;
    committingCall =
        draft.committingCall == null ? null : new Action(this, draft.committingCall, false);
    actions = new ArrayList<>(draft.calls.size());
    changes = new ArrayList<>(0);
    boolean fails = false;
    Action lastCounted = null;
    for (TransactionDraft.Call call : draft.calls) {
      var action = new Action(this, call, draft.calls.size() == 1 && prepares == null);
      // An object's first hash is slow, and would fall to the stamping thread.
      var _ = action.hashCode();
      actions.add(action);
      queued.addAll(action.footprint.actual.queued);
      fails |= action.failed() && call.savepoint() == null && !action.isForced();
      lastCounted = action.kind() == Request.Kind.AUXILIARY ? lastCounted : action;
      if (committed && !action.hadNoEffect) {
        changes.addAll(action.footprint.actual.changes);
      }
    }
    var _ = hashCode();
    doomed = fails;
    lastRequest = continues ? null : lastCounted;
    endCounts = end != null || (committed && !bypassed && any(Action::isCommittedWrite));
    dependsOnUser = any(it -> it.footprint.dependsOnUser());
    mayDrop = any(Action::mayDrop);
    defersCode = any(it -> it.footprint.effects.defersCode());
    rollsBackTo = any(it -> it.verb == Verb.ROLLBACK_TO);
    takesKeys = oneSnapshot && any(it -> !UniqueKeys.taken(it.footprint).isEmpty());
    footprint =
        !oneSnapshot
            ? List.of()
            : continues
                ? List.of(Touch.wholeTable(Touch.Mode.READ, Touch.EVERY_TABLE))
                : union(it -> it.footprint.actual.reads);
    heldAtEnd = union(Action::locks);
    runsAtItsCommit =
        end == null
            && actions.size() == 1
            && committed
            && xid != 0
            && actions.getFirst().locksAllItReads();
    endsWithItsRead =
        end == null
            && head == null
            && committed
            && xid == 0
            && actions.size() == 1
            && actions.getFirst().isPassive;
    mayOutlastItsLastAnswer =
        draft.leftIdle
            && xid != 0
            && !doomed
            && (draft.sessionEnded || any(it -> !it.claims.isEmpty()));
    stamping =
        new TransactionState(
            this,
            draft.block && !runsAtItsCommit,
            draft.doubtful,
            deferred.isEmpty() ? deferred : union(it -> it.footprint.actual.deferred));
  }

  /** Itself, unless it has a {@link #head}. */
  public CapturedTransaction firstPart() {
    return head == null ? this : head;
  }

  private boolean any(Predicate<Action> test) {
    for (int i = 0; i < actions.size(); i++) {
      if (test.test(actions.get(i))) {
        return true;
      }
    }
    return false;
  }

  private List<Touch> union(Function<Action, List<Touch>> touches) {
    var all = new ArrayList<List<Touch>>(actions.size());
    for (int i = 0; i < actions.size(); i++) {
      all.add(touches.apply(actions.get(i)));
    }
    return TouchSet.union(all);
  }

  /** Others skip such a transaction's rows until a snapshot shows that its rollback has ended. */
  public boolean givesClaimsBack() {
    return end != null
        && !end.outcome.failed()
        && actions.stream().noneMatch(Action::failed)
        && actions.stream().anyMatch(it -> !it.claims.isEmpty());
  }

  /** For a step of another transaction that frees its locks. */
  public List<Touch> allQueues() {
    return queued.stream().map(it -> Touch.wholeTable(Touch.Mode.AMEND, it.line())).toList();
  }

  public boolean failedDeferredCheck() {
    return commitFailed && !deferred.isEmpty();
  }

  /** If so, the order of its rows may decide which deferred check fails first. */
  public boolean wroteManyRows() {
    return actions.stream().anyMatch(it -> it.isCommittedWrite() && it.call.outcome.rowCount() > 1);
  }

  /** About when its end was answered. */
  public long answered() {
    return TransactionDraft.answered(end, closing, commitMillis);
  }
}
