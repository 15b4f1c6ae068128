package reprise.postgres.order.model;

import java.util.List;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.Mends;
import reprise.postgres.analysis.nondeterminism.Consequences;
import reprise.postgres.directions.Directions;
import reprise.postgres.result.RowOrder;
import reprise.postgres.sql.text.Verb;

/**
 * What other sessions did while a statement ran, and what the stamper has made of that. Only the
 * stamping thread writes it. Others may read it once the statement's last step has been given out.
 */
public final class ActionState {
  public static final int MAX_TRIES = 16;
  public static final int MAX_SNAPSHOTS = 128;

  /** What orders it against the statements that may skip the rows that it locks. */
  public List<Touch> queueLocks = List.of();

  /** Whether the order has come to its end. */
  public boolean ended;

  /** Whether it may lock other rows in a replay. */
  public boolean inDoubt;

  /** Whether it may have kept locks on rows that it did not return. */
  public boolean mayHoldMore;

  /** Whether it raced, and a replay leaves production's rows whatever comes of that. */
  public boolean contained;

  /** Whether it has no other doubts than its own, and ran beside no commit that it may see. */
  public boolean deviatesByItself;

  /**
   * Whether it is a command that found nothing to do, perhaps before a commit that it ran beside.
   */
  public boolean skippedItsWork;

  /** Whether it had no effect, and has a place in which nothing that raced it matters. */
  public boolean isSettled;

  /** Whether it takes no lock in a replay, whatever production's took as it waited. */
  public boolean locksNothing;

  /** Whether a lock that it needs was freed while it ran. */
  public boolean waited;

  /** Whether a failure was tried while it ran, which may have held a lock that it needs. */
  public boolean behindFailure;

  /** Whether production granted it a row beside a lock that keeps it out in a replay. */
  public boolean sharedItsLock;

  /** Whether a commit changed what it read with no lock, before it ended. */
  public boolean overtaken;

  /** Whether that may have done more than add to the rows that it writes. */
  public boolean overtakenUnseen;

  /** Whether such a commit was visible before it ended. */
  public boolean raced;

  /** Whether a commit changed one of its {@link Footprint#recomputed} rows, before it ended. */
  public boolean recomputed;

  /** Whether it may use a time that its session read under other settings. */
  public boolean mayHaveStaleTime;

  /** Those of the values that it makes up, once its doubts are known. */
  public Consequences consequences = Consequences.NONE;

  /** For a passive read, no step of it has an earlier place. */
  public long firstPlace;

  /** How many transactions had ended when it began. */
  public long begunAt;

  /** Whether it may have seen two rows with one unique key. */
  public boolean metDoubledKey;

  /** Whether that was in a query, whose rows may decide what it writes. */
  public boolean queriedDoubledKey;

  /** Whether the order has come to that time, or to its session's next snapshot. */
  public boolean surelyEnded;

  /** Whether another transaction held a lock that it needs, at its gateway's time for its end. */
  public boolean endedUnderLock;

  /** How many commits that may have changed the schema came before it began. */
  public long schemaChangesBefore;

  private final Action action;
  private int tries;
  private int triesForItsRows;

  ActionState(Action action) {
    this.action = action;
  }

  /** Whether its rows might come in another order with no way to tell if that is allowed. */
  public boolean hidesTies() {
    return action.call.rowOrder.length > 0
        ? !action.footprint.changesNothing()
            || action.verb == Verb.COPY
            || !action.footprint.effects.sortsItself()
            || action.call.outcome.rowCount() > RowOrder.MAX_LISTED
        : action.call.orderHash != 0 && !leavesOrderOpen();
  }

  /** Nothing promises an order for two rows that have one key. */
  public boolean leavesOrderOpen() {
    return action.footprint.effects.leavesOrderOpen()
        || (queriedDoubledKey && action.footprint.effects.givesOneRow());
  }

  /** Why what it read may be otherwise in a replay, given that it raced or met a doubled key. */
  public Doubt raceDoubt() {
    return metDoubledKey
        ? Doubt.DOUBLED_KEY
        : action.footprint.releases.isEmpty() ? Doubt.RACED : Doubt.RACED_WRITE;
  }

  /** What its result shows, as such a write. */
  public Directions.Race race() {
    if (overtakenUnseen || action.loose || queriedDoubledKey) {
      return Directions.Race.UNSEEN;
    }
    // Only one that waited runs where it ended.
    return waited
            && !metDoubledKey
            && action.claims.isEmpty()
            && action.footprint.countShowsItsRows()
        ? Directions.Race.COUNTED
        : Directions.Race.SHOWN;
  }

  /** Whether its locks may be in a failure's way, and it does the same where it ended. */
  public boolean makesWayForFailure() {
    return behindFailure && !(action.hadNoEffect || overtaken || action.loose);
  }

  /** Whether later statements find the same rows, whatever comes of it in a replay. */
  public boolean leavesRowsAlone() {
    return skippedItsWork
        || (action.mayBeTried() && !action.insertedNothing)
        || (action.footprint.onlyUsesAdvisoryLocks() && !action.failed() && !action.isSkipped());
  }

  /**
   * Whether it is a write that a made-up value may fail, and whose taint covers all its rows. Its
   * transaction can then go on without it.
   */
  public boolean mayBeLeftOut() {
    return consequences.mayBeUnfit()
        && (action.verb == Verb.QUERY || action.verb == Verb.DATA)
        && !(action.failed() || action.tooLate || action.exportsSnapshot())
        && Mends.canUndo(action.footprint.effects)
        && (action.footprint.argumentsInDoubt
            || !action.footprint.effects.early().doubts.isEmpty());
  }

  /**
   * Whether it may be tried once more. Commits that change its own rows have a separate allowance,
   * which other waiters and a busy table's other writers cannot use up.
   */
  public boolean hasTry(boolean forItsRows) {
    return (forItsRows ? triesForItsRows : tries)
        < (action.keepsSnapshots ? MAX_SNAPSHOTS : MAX_TRIES);
  }

  public void useTry(boolean forItsRows) {
    if (forItsRows) {
      triesForItsRows++;
    } else {
      tries++;
    }
  }

  /** Whether other sessions have changed anything while it ran that may decide its result. */
  public boolean wasDisturbed() {
    boolean snapshotDecides =
        action.transaction.oneSnapshot && action.footprint.needs.isEmpty() && !action.failed();
    return !snapshotDecides && (waited || raced || action.footprint.effects.isExclusive());
  }

  /** Whether a write's race can reach no further, since it is rolled back. */
  public boolean raceEndsWithItsTransaction() {
    return action.seeksPlace && !action.transaction.committed && !metDoubledKey;
  }
}
