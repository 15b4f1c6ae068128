package reprise.postgres.ordering;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.base.Needs.Causes;
import reprise.postgres.objects.Footprint;
import reprise.postgres.objects.UniqueKeys;
import reprise.postgres.raw.Exchange;
import reprise.postgres.text.AccessMode;
import reprise.postgres.text.Verb;

/** A whole captured transaction, and how far the order has got with it. */
final class Transaction {
  final Client client;
  final List<Action> actions = new ArrayList<>();

  /** The client's own COMMIT or ROLLBACK, if it sent one. */
  @Nullable Exchange end;

  /** The last of its statements that counts as a request. */
  @Nullable Action lastRequest;

  AccessMode accessMode = AccessMode.DEFAULT;

  /** What its commit raised, if the client sent none. */
  long commitNotices;

  /** The server's own warnings at such a commit. */
  List<String> commitWarnings = List.of();

  long xid;
  long closing;

  /** The latest that the server's clock can have read when its end was answered. */
  long latestEnd;

  /** When its gateway heard that its session was lost in its last statement, or 0. */
  long lostAt;

  boolean committed;
  final Cursors cursors = new Cursors();
  boolean commitFailed;
  boolean oneSnapshot;
  boolean dependsOnUser;
  boolean mayDrop;
  boolean defersCode;
  boolean rollsBackTo;

  /** Whether its session has taken one by its end. The session's own flag runs ahead of that. */
  boolean mayHoldAdvisoryLocks;

  /** Whether it passed no gateway, and is applied as rows. It has no request. */
  boolean stray;

  /** Whether it has one snapshot, and may give a unique key to a row. */
  boolean takesKeys;

  /** Whether its reads or writes rest on something that a replay lacks. */
  boolean doubtful;

  /** The {@link Causes} that it has been so far, or depends on. */
  long causes;

  /** Whether replay must open a block for it. A lone statement may do without. */
  boolean block;

  /** Whether it fails outside any savepoint. */
  boolean doomed;

  /** Whether its end is a request. Otherwise its last statement closes it. */
  boolean endCounts;

  /** Whether it is an autocommit write that holds a lock on all it read. */
  boolean runsAtItsCommit;

  /** Everything that is read or written under its one snapshot, if it has one. */
  List<Touch> footprint = List.of();

  /** What its deferred checks read, and may wait for. */
  List<Touch> deferred = List.of();

  /** As much of that as a replay reads. */
  List<Touch> checked = List.of();

  /** What it changes, if it commits. */
  final List<Footprint.Cells> changes = new ArrayList<>(0);

  /** How many of its statements the order has come to. */
  int started;

  /** Whether it may have written under the IDs of subtransactions. */
  boolean nests;

  /** Its number in the order in which transactions begin, from 1. */
  long number;

  /** All transactions with lower numbers than this had ended when it began. */
  long oldestBeside;

  /** What it has overwritten of tainted cells, with values that are in no doubt. */
  List<Footprint.Cells> restores = List.of();

  /** Whether the order has come to its end. */
  boolean ending;

  boolean begun;
  boolean opened;
  boolean closed;

  private List<Touch> heldAtEnd = List.of();

  /** The locks of its first {@link #counted} statements. */
  private @Nullable Touches held;

  private int counted;

  Transaction(Client client) {
    this.client = client;
  }

  /** Works out all that does not depend on other sessions, once it has all its statements. */
  void complete() {
    var reads = new ArrayList<List<Touch>>();
    var releases = new ArrayList<List<Touch>>();
    var checks = new ArrayList<List<Touch>>();
    endCounts = end != null;
    // An object's first hash is slow, and would fall to the stamping thread.
    var _ = hashCode();
    for (Action action : actions) {
      var _ = action.hashCode();
      endCounts |= committed && !stray && action.isCommittedWrite();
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
    footprint = oneSnapshot ? Touches.union(reads) : List.of();
    checked = deferred.isEmpty() ? deferred : Touches.union(checks);
    heldAtEnd = Touches.union(releases);
    runsAtItsCommit =
        end == null
            && actions.size() == 1
            && committed
            && xid != 0
            && actions.getFirst().locksAllItReads();
  }

  /** Those of its causes that are races. */
  long races() {
    return causes & Aftermath.RACES;
  }

  /** Others skip such a transaction's rows until a snapshot shows that its rollback has ended. */
  boolean givesClaimsBack() {
    return end != null
        && !end.outcome.failed()
        && actions.stream().noneMatch(Action::failed)
        && actions.stream().anyMatch(it -> !it.claims.isEmpty());
  }

  boolean failedDeferredCheck() {
    return commitFailed && !deferred.isEmpty();
  }

  /** If so, the order of its rows may decide which deferred check fails first. */
  boolean wroteManyRows() {
    return actions.stream().anyMatch(it -> it.isCommittedWrite() && it.call.outcome.rowCount() > 1);
  }

  /** About when its end was answered. */
  long answered() {
    return end == null ? closing : end.end;
  }

  void mayAlsoHold(List<Touch> more) {
    heldAtEnd = Touches.union(List.of(heldAtEnd, more));
    if (held != null) {
      held.addAll(more);
    }
  }

  /** Whether it has locked any of these so far. */
  boolean holds(List<Touch> needs) {
    return Touches.conflict(needs, heldAtEnd) && Touches.conflict(needs, held());
  }

  /** All that it may have locked so far. */
  List<Touch> held() {
    if (started == actions.size()) {
      return heldAtEnd;
    }
    if (held == null) {
      held = new Touches();
    }
    while (counted < started) {
      held.addAll(actions.get(counted++).locks());
    }
    return held.toList();
  }
}
