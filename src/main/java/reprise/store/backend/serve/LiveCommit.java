package reprise.store.backend.serve;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.pgtypes.SqlError;
import reprise.store.backend.record.StoreRecording;
import reprise.store.backend.record.StoreRecordings;
import reprise.store.backend.record.TransactionStamper;
import reprise.store.backend.request.OpenTransaction;
import reprise.store.backend.request.Outcomes;
import reprise.store.kv.CommitResult;
import reprise.store.kv.SentCommit;
import reprise.store.kv.SnapshotTooOld;
import reprise.store.kv.WriteSet;

/** A client's commit that writes, from its sending until its outcome is recorded. */
final class LiveCommit {
  private static final Logger LOG = LoggerFactory.getLogger(LiveCommit.class);
  private static final String UNKNOWN_OUTCOME = "40003";

  private final Sessions gateway;
  private final long session;
  private final OpenTransaction open;
  private final @Nullable TransactionStamper stamper;
  private final long sent;
  private final WriteSet writes;
  private final StoreRecordings.Calls unsettled;

  /** {@code stamper} is null if no capture has the transaction's statements. */
  LiveCommit(
      Sessions gateway, long session, OpenTransaction open, @Nullable TransactionStamper stamper) {
    this.gateway = gateway;
    this.session = session;
    this.open = open;
    this.stamper = stamper;
    sent = gateway.clock.micros();
    writes = open.writeSet();
    unsettled = gateway.recordings.callSent();
  }

  /** Call it once. It ends the transaction, and fails only with a {@link SqlError}. */
  CompletableFuture<Done> send() {
    SentCommit commit = gateway.storage.send(Objects.requireNonNull(open.snapshot()), writes);
    return commit
        .answer()
        .handle(
            (result, error) -> {
              SqlError failure = error == null ? answered(result) : unanswered(error);
              if (failure != null && failure.sqlState.equals(UNKNOWN_OUTCOME)) {
                settle(commit);
              } else {
                finish();
              }
              if (failure != null) {
                throw failure;
              }
              return Done.DONE;
            });
  }

  private @Nullable SqlError answered(CommitResult result) {
    Outcome outcome = Outcomes.of(result, micros());
    StoreRecording recording = gateway.recordings.of(result.window(), result.timestamp());
    if (stamper != null && stamper.recording == recording) {
      stamper.committed(result, writes, open.writes(), sent, outcome);
    } else {
      if (stamper != null) {
        stamper.rollback();
      }
      if (recording != null && result.committed()) {
        recording.rowChanges(session, result.timestamp(), writes, open.writes(), sent, outcome);
      }
    }
    return result.committed() ? null : Outcomes.lostConflict();
  }

  private SqlError unanswered(Throwable error) {
    SqlError failure = Outcomes.storeFailure(error);
    if (!Failure.is(Failure.Kind.BAD_INPUT, error) && !SnapshotTooOld.is(error)) {
      failure =
          new SqlError(
              UNKNOWN_OUTCOME,
              "the commit may or may not have taken effect: " + Failure.describe(error));
    }
    if (stamper != null) {
      stamper.commitInterrupted(sent, Outcomes.of(failure, micros()));
    }
    return failure;
  }

  /**
   * The capture has the transaction as interrupted. If it did commit, its rows follow on their own.
   * If that is never learnt, the capture's count of commits shows it.
   */
  private void settle(SentCommit commit) {
    commit
        .settle()
        .get()
        .thenAccept(this::settled)
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                LOG.warn("a commit's outcome stays unknown: {}", Failure.describe(error));
              }
              finish();
            });
  }

  private void settled(CommitResult result) {
    StoreRecordings recordings = gateway.recordings;
    StoreRecording recording =
        result.committed() ? recordings.of(result.window(), result.timestamp()) : null;
    if (recording != null) {
      Outcome outcome = Outcomes.done(micros());
      recording.rowChanges(
          recordings.spareSession(), result.timestamp(), writes, open.writes(), sent, outcome);
    }
  }

  private void finish() {
    open.end();
    unsettled.settle();
  }

  private long micros() {
    return gateway.clock.micros() - sent;
  }
}
