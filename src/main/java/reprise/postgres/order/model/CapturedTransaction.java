package reprise.postgres.order.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.UniqueKeys;
import reprise.postgres.order.doubt.CauseTaints;
import reprise.postgres.order.session.Cursors;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.TwoPhaseCommits;
import reprise.postgres.sql.text.AccessMode;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.describe.Needs.Causes;

/** A whole captured transaction, and how far the order has got with it. */
public final class CapturedTransaction {
  public final CapturedSession client;
  public final List<Action> actions = new ArrayList<>();

  /** The client's own COMMIT or ROLLBACK, if it sent one. */
  public @Nullable Exchange end;

  /** Set if it ends with PREPARE TRANSACTION, and the capture has its second phase. */
  public TwoPhaseCommits.@Nullable Pair prepares;

  /** Set if it is only that second phase. */
  public TwoPhaseCommits.@Nullable Pair resolves;

  /** Its CALL or DO, if that committed inside. Those count as bypass commits, and it is not run. */
  public @Nullable Action committingCall;

  /** The last of its statements that counts as a request. */
  public @Nullable Action lastRequest;

  public AccessMode accessMode = AccessMode.DEFAULT;

  /** What its commit raised, if the client sent none. */
  public long commitNotices;

  /** The server's own warnings at such a commit. */
  public List<String> commitWarnings = List.of();

  public long xid;
  public long closing;

  /** How long its commit took, if the client sent none. */
  public int commitMillis;

  /** The latest that the server's clock can have read when its end was answered. */
  public long latestEnd;

  /** When its gateway heard that its session was lost in its last statement, or 0. */
  public long lostAt;

  /** Whether its session left it open and idle, with locks that others may have skipped since. */
  public boolean mayOutlastItsLastAnswer;

  /** Whether its SETs outlast it. They do once it is prepared, however it ends. */
  public boolean keepsSettings;

  public boolean committed;
  public final Cursors cursors = new Cursors();
  public boolean commitFailed;
  public boolean oneSnapshot;
  public boolean dependsOnUser;
  public boolean mayDrop;
  public boolean defersCode;
  public boolean rollsBackTo;

  /** Whether its session has taken one by its end. The session's own flag runs ahead of that. */
  public boolean mayHoldAdvisoryLocks;

  /** Whether it bypassed the gateways, and is applied as rows. It has no request. */
  public boolean bypassed;

  /** Whether such a one has commands beside its rows. */
  public boolean redefines;

  /** Whether it has one snapshot, and may give a unique key to a row. */
  public boolean takesKeys;

  /** Whether its reads or writes rest on something that a replay lacks. */
  public boolean doubtful;

  /** The {@link Causes} that it has been so far, or depends on. */
  public long causes;

  /** Whether replay must open a block for it. A lone statement may do without. */
  public boolean block;

  /** Whether it fails outside any savepoint. */
  public boolean doomed;

  /** Whether its end is a request. Otherwise its last statement closes it. */
  public boolean endCounts;

  /** Whether it is an autocommit write that holds a lock on all it read. */
  public boolean runsAtItsCommit;

  /** Everything that is read or written under its one snapshot, if it has one. */
  public List<Touch> footprint = List.of();

  /** What its deferred checks read, and may wait for. */
  public List<Touch> deferred = List.of();

  /** As much of that as a replay reads. */
  public List<Touch> checked = List.of();

  /** What it changes, if it commits. */
  public final List<Footprint.Cells> changes = new ArrayList<>(0);

  /** No step of it has an earlier place. */
  public long firstPlace;

  /** How many of its statements the order has come to. */
  public int started;

  /** Whether it may have written under the IDs of subtransactions. */
  public boolean nests;

  /** Its number in the order in which transactions begin, from 1. */
  public long number;

  /** All transactions with lower numbers than this had ended when it began. */
  public long oldestBeside;

  /** What it has overwritten of tainted cells, with values that are in no doubt. */
  public List<Footprint.Cells> restores = List.of();

  /** Whether the order has come to its end. */
  public boolean ending;

  boolean begun;
  public boolean opened;
  public boolean closed;

  public List<Touch> heldAtEnd = List.of();

  /** The locks of its first {@link #counted} statements. */
  private @Nullable TouchSet held;

  private int counted;

  public CapturedTransaction(CapturedSession client) {
    this.client = client;
  }

  /** Works out all that does not depend on other sessions, once it has all its statements. */
  public void complete() {
    var reads = new ArrayList<List<Touch>>();
    var releases = new ArrayList<List<Touch>>();
    var checks = new ArrayList<List<Touch>>();
    endCounts = end != null;
    // An object's first hash is slow, and would fall to the stamping thread.
    var _ = hashCode();
    for (Action action : actions) {
      var _ = action.hashCode();
      endCounts |= committed && !bypassed && action.isCommittedWrite();
      dependsOnUser |= action.footprint.dependsOnUser();
      mayDrop |= action.mayDrop();
      defersCode |= action.footprint.effects.defersCode();
      rollsBackTo |= action.verb == Verb.ROLLBACK_TO;
      takesKeys = takesKeys || (oneSnapshot && !UniqueKeys.taken(action.footprint).isEmpty());
      reads.add(action.footprint.actual.reads);
      checks.add(action.footprint.actual.deferred);
      releases.add(action.locks());
      if (committed && !action.hadNoEffect) {
        changes.addAll(action.footprint.actual.changes);
      }
    }
    footprint = oneSnapshot ? TouchSet.union(reads) : List.of();
    checked = deferred.isEmpty() ? deferred : TouchSet.union(checks);
    heldAtEnd = TouchSet.union(releases);
    runsAtItsCommit =
        end == null
            && actions.size() == 1
            && committed
            && xid != 0
            && actions.getFirst().locksAllItReads();
  }

  /** Those of its causes that are races. */
  public long races() {
    return causes & CauseTaints.RACES;
  }

  /** Others skip such a transaction's rows until a snapshot shows that its rollback has ended. */
  public boolean givesClaimsBack() {
    return end != null
        && !end.outcome.failed()
        && actions.stream().noneMatch(Action::failed)
        && actions.stream().anyMatch(it -> !it.claims.isEmpty());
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
    return end == null ? closing + 1000L * commitMillis : end.end;
  }

  public void mayAlsoHold(List<Touch> more) {
    heldAtEnd = TouchSet.union(List.of(heldAtEnd, more));
    if (held != null) {
      held.addAll(more);
    }
  }

  /** Whether it has locked any of these so far. */
  public boolean holds(List<Touch> needs) {
    return TouchSet.conflict(needs, heldAtEnd) && TouchSet.conflict(needs, held());
  }

  /** All that it may have locked so far. */
  public List<Touch> held() {
    if (started == actions.size()) {
      return heldAtEnd;
    }
    if (held == null) {
      held = new TouchSet();
    }
    while (counted < started) {
      held.addAll(actions.get(counted++).locks());
    }
    return held.toList();
  }
}
