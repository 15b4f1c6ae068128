package reprise.store.backend.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Request.Check;
import reprise.model.Request.Kind;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.store.backend.request.Context;
import reprise.store.backend.request.Outcomes;
import reprise.store.backend.request.StoreFootprint;
import reprise.store.backend.request.Witness;
import reprise.store.kv.CommitResult;
import reprise.store.kv.WriteSet;

/**
 * Records one transaction by the footprint rule. Its first request is held back until the end, when
 * it is known what was read and written under the snapshot. Once ended, it ignores every call.
 */
public final class TransactionStamper {
  private static final Call COMMIT = new Call(Statement.COMMIT, List.of(), Context.NO_BYTES);
  private static final Call ROLLBACK = new Call(Statement.ROLLBACK, List.of(), Context.NO_BYTES);

  public final StoreRecording recording;

  /** Its index among the recording's open transactions. */
  int place;

  private final long session;
  final long snapshotTimestamp;
  private final StoreFootprint footprint = new StoreFootprint();
  private @Nullable Request opener;

  /** The latest timestamp that the gateway knew of when the current statement began. */
  private long begunAfter;

  private boolean several;
  private boolean ended;

  TransactionStamper(StoreRecording recording, long session, long snapshotTimestamp) {
    this.recording = recording;
    this.session = session;
    this.snapshotTimestamp = snapshotTimestamp;
    begunAfter = snapshotTimestamp;
  }

  /** Whether it has had no request yet. */
  public boolean isEmpty() {
    return opener == null;
  }

  /** A statement is placed where it began. By its end, its snapshot may be too old to read. */
  public void statementBegins() {
    begunAfter = recording.latest();
  }

  public void statement(
      Kind kind, long arrived, Call call, List<Touch> reads, Outcome outcome, Check check) {
    if (ended) {
      return;
    }
    footprint.read(reads);
    boolean opens = opener == null;
    OrderKey key = recording.keyAfter(opens ? snapshotTimestamp : begunAfter);
    var request =
        new Request(
            key,
            session,
            kind,
            opens,
            false,
            recording.sinceStart(arrived),
            call,
            List.of(),
            StoreFootprint.bounded(reads),
            outcome,
            check);
    if (opens) {
      opener = request;
    } else {
      several = true;
      recording.sink.append(request);
    }
  }

  /**
   * The store's answer to a commit, in this window. One that lost reads what it would have written.
   */
  public void committed(
      CommitResult result, WriteSet rows, List<Touch> writes, long arrived, Outcome outcome) {
    footprint.read(writes);
    if (releaseOpener(false)) {
      int witness = Witness.of(rows);
      if (result.committed()) {
        recording.sink.changed(result.timestamp(), rows);
      }
      OrderKey key =
          result.committed()
              ? new OrderKey(result.timestamp(), 0)
              : recording.keyAfter(result.timestamp());
      List<Touch> stamp = result.committed() ? writes : StoreFootprint.asReads(writes);
      var call = new Call(Statement.COMMIT, List.of(), Context.witnessing(witness).encode());
      appendEnd(key, call, recording.sinceStart(arrived), stamp, outcome, Check.EXACT);
    }
  }

  /** A commit with nothing to write. An autocommit read is a whole transaction by itself. */
  public void committedNothing(boolean implicit) {
    end(COMMIT, implicit && !several && opener != null && opener.kind() == Kind.READ);
  }

  /** A commit that had no effect, for a reason outside the data. */
  public void commitInterrupted(long arrived, Outcome outcome) {
    if (releaseOpener(false)) {
      appendEnd(
          recording.keyAfter(recording.latest()),
          COMMIT,
          recording.sinceStart(arrived),
          List.of(),
          outcome,
          Check.INTERRUPTED);
    }
  }

  /** An error ended an implicit transaction. A failed autocommit statement needs no rollback. */
  public void failedImplicitly() {
    end(ROLLBACK, !several);
  }

  public void rollback() {
    end(ROLLBACK, false);
  }

  private void end(Call call, boolean openerCloses) {
    if (releaseOpener(openerCloses) && !openerCloses) {
      appendEnd(
          recording.keyAfter(recording.latest()),
          call,
          recording.now(),
          List.of(),
          Outcomes.done(0),
          Check.EXACT);
    }
  }

  /** Returns false if the transaction has ended before, or has no request. */
  private boolean releaseOpener(boolean closes) {
    Request held = opener;
    opener = null;
    if (!ended) {
      ended = true;
      recording.ended(this);
    }
    if (held != null) {
      recording.sink.append(
          new Request(
                  held.key(),
                  session,
                  held.kind(),
                  true,
                  closes,
                  held.startMicros(),
                  held.call(),
                  footprint.toList(),
                  held.reads(),
                  held.outcome(),
                  held.check())
              .splitIfSlow());
    }
    return held != null;
  }

  private void appendEnd(
      OrderKey key, Call call, long startMicros, List<Touch> stamp, Outcome outcome, Check check) {
    Kind kind = call.equals(ROLLBACK) ? Kind.ROLLBACK : Kind.COMMIT;
    recording.sink.append(
        new Request(
            key, session, kind, false, true, startMicros, call, stamp, List.of(), outcome, check));
  }
}
