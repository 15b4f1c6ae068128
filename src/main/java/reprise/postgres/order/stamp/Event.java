package reprise.postgres.order.stamp;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.changes.logical.Edit;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/** What the merge hands to the stamping thread, in the order in which production had it. */
public sealed interface Event {
  /** The next snapshot, after all commits that it sees. */
  record Observe(Snapshot snapshot) implements Event {}

  /** The seam of a manifest, with the clock from after it. */
  record Seam(long clock) implements Event {}

  /** A place at which a segment may end. */
  record Mark(long clock) implements Event {}

  record Connect(CapturedSession client, long time) implements Event {}

  /** A statement that was only prepared. */
  record Prepare(CapturedSession client, Exchange record) implements Event {}

  /** {@code mayWait} is true if it frees no lock in a replay, here and in the next events. */
  record Begin(Action action, boolean mayWait) implements Event {}

  record End(Action action, boolean mayWait) implements Event {}

  record Close(CapturedTransaction transaction, boolean mayWait) implements Event {}

  /** A failure that a replay repeats, at its gateway's time for it. */
  record Fail(Action failure) implements Event {}

  /** The same, at the latest time that it can have had. */
  record Expire(Action failure) implements Event {}

  /** An autocommit write that runs at its commit, where it began. */
  record Postpone(Action write) implements Event {}

  /** The same, where it committed. */
  record RunAndCommit(Action write) implements Event {}

  /** A commit that bypassed the gateways. {@code steps} holds the {@link Edit}s of each step. */
  record Apply(CapturedTransaction transaction, List<byte[]> steps) implements Event {}

  /** A statement on a replica may have seen all commits so far that change what it reads. */
  record MaySee(List<Touch> reads) implements Event {}

  /** A replica's transaction, which has yet to begin, may have had its one snapshot here. */
  record MayOpen(Action first) implements Event {}

  /** The earliest that a session can have ended. */
  record MayHaveLeft(CapturedSession client) implements Event {}

  /** A session's end, when its gateway heard of it or a statement shows it. */
  record Disconnect(CapturedSession client, long time) implements Event {}

  /** The statement that this event is the first to need. */
  default @Nullable Action firstUse() {
    return switch (this) {
      case Begin(Action action, _) -> action;
      case RunAndCommit(Action write) -> write;
      default -> null;
    };
  }
}
