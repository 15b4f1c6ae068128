package reprise.postgres.order.merge;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.order.doubt.Concessions;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TransactionDraft;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.session.Intake;
import reprise.postgres.order.stamp.Event;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.raw.TwoPhaseCommits;
import reprise.postgres.sql.text.Verb;

/** Puts each transaction's events on the {@link Timeline}, at the times that its probes allow. */
final class Scheduler {
  private static final List<Touch> ANY_LOCKS =
      List.of(Touch.wholeTable(Touch.Mode.WRITE, Touch.EVERY_TABLE));

  private final Timeline timeline;
  private final Snapshot first;
  private final Concessions concessions;
  private final IdentityHashMap<CapturedSession, Timeline.Line> lines = new IdentityHashMap<>();

  /** When the latest statement ended that may have waited for an advisory lock. */
  private long awaited;

  /** The same among those of earlier segments. */
  private long awaitedEarlier;

  Scheduler(Timeline timeline, Snapshot first, Concessions concessions) {
    this.concessions = concessions;
    this.timeline = timeline;
    this.first = first;
  }

  void endSegment() {
    awaitedEarlier = awaited;
  }

  void add(Intake.Arrival arrival) {
    CapturedSession client = arrival.client;
    Timeline.Line line = lines.computeIfAbsent(client, _ -> new Timeline.Line());
    if (arrival.joins || arrival.type == Exchange.Type.HELLO) {
      long time = arrival.joins ? first.clock() : arrival.time;
      timeline.at(line, time, new Event.Connect(client, time));
    }
    if (arrival.transaction != null) {
      schedule(line, arrival.transaction);
    }
    if (arrival.type == Exchange.Type.GOODBYE) {
      long earliest = client.totals.advisoryLocks ? arrival.earliest : arrival.time;
      if (client.totals.keptAdvisoryLocks && line.atLeast(earliest) < awaitedEarlier) {
        concessions.doubtFrom(
            1,
            "the server ended a session whose advisory locks others may have taken before its"
                + " gateway heard of that");
      }
      timeline.at(line, earliest, new Event.MayHaveLeft(client));
      timeline.at(line, arrival.time, new Event.Disconnect(client, arrival.time));
      lines.remove(client);
    } else if (arrival.prepared != null) {
      timeline.at(line, arrival.time, new Event.Prepare(client, arrival.prepared));
    }
  }

  void add(Event.Apply bypass) {
    CapturedTransaction commit = bypass.transaction();
    timeline.atCommit(
        new Timeline.Line(), commit.xid, commit.closing, false, commit.heldAtEnd, bypass);
  }

  private void schedule(Timeline.Line line, CapturedTransaction transaction) {
    if (transaction.runsAtItsCommit) {
      Action write = transaction.actions.getFirst();
      timeline.observe(Objects.requireNonNull(write.call.before), new Event.Postpone(write));
      timeline.atCommit(
          line,
          transaction.xid,
          transaction.closing,
          false,
          transaction.heldAtEnd,
          new Event.RunAndCommit(write));
      return;
    }
    Action previous = null;
    for (Action action : transaction.actions) {
      schedule(line, action, onlyRecovers(action, previous));
      previous = action;
    }
    if (transaction.endsWithItsRead) {
      return;
    }
    if (transaction.continues && transaction.head == null) {
      // It stands for the snapshot and the locks of the whole, and ends with the last part.
      return;
    }
    var close = new Event.Close(transaction, transaction.doomed && !transaction.committed);
    TwoPhaseCommits.Pair resolved = transaction.resolves;
    if (transaction.prepares != null && transaction.prepares.isOrphan()) {
      scheduleOrphan(line, close);
    } else if (transaction.prepares != null) {
      // Its deferred checks may have waited for locks.
      timeline.at(line, transaction.answered(), close);
    } else if (resolved != null && resolved.commits() && !first.sees(resolved.xid())) {
      timeline.atCommit(line, resolved.xid(), transaction.closing, false, ANY_LOCKS, close);
    } else if (transaction.xid != 0 && (transaction.committed || transaction.givesClaimsBack())) {
      timeline.atCommit(
          line,
          transaction.xid,
          transaction.closing,
          !transaction.deferred.isEmpty(),
          transaction.heldAtEnd,
          close);
    } else if (transaction.mayOutlastItsLastAnswer) {
      timeline.atLoss(line, transaction.xid, transaction.closing, close);
    } else {
      timeline.at(line, transaction.closing, close);
    }
  }

  /** It may have committed past the gateways, which must find its locks free. */
  private void scheduleOrphan(Timeline.Line line, Event.Close prepare) {
    CapturedTransaction prepared = prepare.transaction();
    var second = new TransactionDraft(prepared.client);
    second.resolves = prepared.prepares;
    second.end = prepared.end;
    second.closing = prepared.deferred.isEmpty() ? prepared.closing : prepared.answered();
    timeline.at(line, second.closing, prepare);
    timeline.at(line, second.closing, new Event.Close(second.freeze(), false));
  }

  private void schedule(Timeline.Line line, Action action, boolean mayWait) {
    Exchange call = action.call;
    if (action.footprint.effects.awaitsAdvisoryLocks() && !action.isForced()) {
      awaited = Math.max(awaited, call.end);
    }
    var begin = new Event.Begin(action, mayWait);
    if (call.before != null) {
      timeline.atSnapshot(line, call.before, call.start, begin);
    } else {
      timeline.at(line, call.start, begin);
    }
    if (action.isPassive) {
      var end = new Event.End(action, false);
      timeline.by(new Timeline.Line(), action.latestEnd, Long.MAX_VALUE, List.of(), end);
      return;
    }
    if (action.seeksPlace) {
      observeIfLater(call.bound, call);
      observeIfLater(call.after, call);
    }
    if (action.isRepeatedFailure()) {
      timeline.by(line, call.end, 0, awaited(action), new Event.Fail(action));
      timeline.by(
          new Timeline.Line(),
          action.latestEnd,
          Long.MAX_VALUE,
          List.of(),
          new Event.Expire(action));
    } else if (!action.isInstant()) {
      var end = new Event.End(action, mayWait);
      if (call.after == null) {
        timeline.by(line, call.end, 0, awaited(action), end);
      } else {
        timeline.by(line, call.end, call.after.finished(), List.of(), end);
      }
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

  private static List<Touch> awaited(Action action) {
    return action.needs.isEmpty() ? PendingStep.SCHEMA : action.needs;
  }

  private void observeIfLater(@Nullable Snapshot probe, Exchange call) {
    if (probe != null && probe.finished() > Objects.requireNonNull(call.before).finished()) {
      timeline.observe(probe, null);
    }
  }
}
