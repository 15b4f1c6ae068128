package reprise.store.backend.serve;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Done;
import reprise.model.Outcome;
import reprise.model.Request.Check;
import reprise.model.Request.Kind;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.pgtypes.SqlError;
import reprise.runtime.Futures;
import reprise.store.backend.record.NotedInputs;
import reprise.store.backend.record.StoreRecording;
import reprise.store.backend.record.TransactionStamper;
import reprise.store.backend.record.Unplaced;
import reprise.store.backend.request.Context;
import reprise.store.backend.request.Digest;
import reprise.store.backend.request.OpenTransaction;
import reprise.store.backend.request.Outcomes;
import reprise.store.kv.StoreSnapshot;
import reprise.store.sql.CopyLoader;
import reprise.store.sql.Description;
import reprise.store.sql.ResultColumn;
import reprise.store.sql.RowSink;
import reprise.store.sql.SessionSettings;
import reprise.store.sql.StatementResult;

/**
 * A client's transaction: runs its requests one at a time, and records them if its snapshot falls
 * in a capture. Its futures fail only with a {@link SqlError}, and it is aborted after that.
 */
final class LiveTransaction {
  private final Sessions gateway;
  private final long session;
  private final OpenTransaction open;

  private final long nowMicros;
  private @Nullable StoreRecording snapshotsRecording;
  private StoreRecording.@Nullable Unstamped unstamped;
  private boolean placed;
  private boolean ended;

  /**
   * Whether it was placed with no snapshot. That capture may have been aborted, and the next begun.
   */
  private boolean guessed;

  /** Whether any of its requests has been left to {@link Unplaced}. */
  private boolean waited;

  private @Nullable TransactionStamper stamper;
  private @Nullable Running<?> running;

  /** Time spent describing, which belongs to the next request: it includes taking the snapshot. */
  private long preparedMicros;

  LiveTransaction(Sessions gateway, long session) {
    this.gateway = gateway;
    this.session = session;
    open = new OpenTransaction(gateway.storage::release, gateway.engine, this::takeSnapshot);
    nowMicros = gateway.clock.wallMicros();
  }

  boolean aborted() {
    return open.aborted();
  }

  /** Only a failure is a request: it ends the transaction as a failed statement would. */
  CompletableFuture<Description> describe(Kind kind, Statement statement, boolean inBlock) {
    var request = new Running<Description>(kind, statement, List.of(), null, null);
    return request.await(open.describe(statement, inBlock, request.reads));
  }

  /** Only a failure is a request here too. */
  CompletableFuture<?> takeSnapshotFor(Statement statement, List<byte @Nullable []> arguments) {
    return open.snapshot() != null || open.aborted()
        ? Futures.done()
        : new Running<StoreSnapshot>(Kind.READ, statement, arguments, null, null)
            .await(open.begun());
  }

  CompletableFuture<StatementResult> execute(
      Kind kind,
      Statement statement,
      List<byte @Nullable []> arguments,
      SessionSettings settings,
      RowSink sink) {
    NotedInputs inputs = inputs(settings);
    var request = new Running<StatementResult>(kind, statement, arguments, inputs, sink);
    return request.await(open.execute(statement, arguments, inputs, request, request.reads));
  }

  CompletableFuture<Copy> copy(Statement statement, SessionSettings settings) {
    NotedInputs inputs = inputs(settings);
    var request = new Running<CopyLoader>(Kind.WRITE, statement, List.of(), inputs, null);
    request.payload = Context.Payload.COPY;
    return request
        .await(open.copy(statement, inputs, request.reads))
        .thenApply(target -> new Copy(statement, inputs, request.reads, target.columnCount()));
  }

  /** Fails the request under way for a reason outside the data. Returns false if there is none. */
  boolean interrupt(SqlError why) {
    if (running == null) {
      return false;
    }
    running.fail(why, Check.INTERRUPTED);
    return true;
  }

  /** Refuses a statement, or a message that is none, for a reason outside the data. */
  void refuse(Kind kind, Statement statement, List<byte @Nullable []> arguments, SqlError why) {
    if (!interrupt(why) && !open.aborted() && (kind != Kind.AUXILIARY || stamper != null)) {
      new Running<StatementResult>(kind, statement, arguments, null, null)
          .fail(why, Check.INTERRUPTED);
    }

    open.abort();
  }

  void rollback(boolean afterImplicitFailure) {
    ended = true;
    releaseHorizon();
    open.end();
    stampRollback(afterImplicitFailure);
    if (waited) {
      gateway.recordOncePlaced(null, _ -> stampRollback(afterImplicitFailure));
    }
  }

  private void stampRollback(boolean afterImplicitFailure) {
    if (stamper != null && afterImplicitFailure) {
      stamper.failedImplicitly();
    } else if (stamper != null) {
      stamper.rollback();
    }
  }

  /** Ends the transaction, whatever the answer. Nothing can interrupt it. */
  CompletableFuture<Done> commit(boolean implicit) {
    ended = true;
    releaseHorizon();
    if (!open.hasWrites()) {
      open.end();
      if (stamper != null) {
        stamper.committedNothing(implicit);
      }
      return Futures.done();
    }
    return new LiveCommit(gateway, session, open, stamper).send();
  }

  private CompletableFuture<StoreSnapshot> takeSnapshot() {
    return gateway.snapshot(
        (recording, taken) -> {
          snapshotsRecording = recording;
          releaseHorizon();
          if (recording != null && !placed && !ended) {
            unstamped = recording.hold(taken.timestamp());
          }
        });
  }

  private void releaseHorizon() {
    if (unstamped != null) {
      unstamped.release();
      unstamped = null;
    }
  }

  private NotedInputs inputs(SessionSettings settings) {
    return new NotedInputs(gateway.storage, open::snapshot, nowMicros, settings);
  }

  /**
   * The first request to end decides which capture, if any, the transaction belongs to. With no
   * snapshot that is the current one, and it stays undecided while the gateway knows of none.
   */
  private void place() {
    if (placed) {
      return;
    }
    releaseHorizon();
    StoreSnapshot snapshot = open.snapshot();
    if (snapshot != null) {
      placed = true;
      if (snapshotsRecording != null && !snapshotsRecording.isCutOff()) {
        stamper = snapshotsRecording.begin(session, snapshot.timestamp());
      }
      return;
    }
    StoreRecording current = gateway.recordings.current();
    if (current != null) {
      guessed = true;
      join(current);
    }
  }

  private TransactionStamper join(StoreRecording recording) {
    if (stamper == null || stamper.recording != recording) {
      placed = true;
      stamper = recording.begin(session, recording.latest());
    }
    return stamper;
  }

  /** A COPY FROM STDIN. Each piece of its data is a request, so that none has to be large. */
  final class Copy {
    final Statement statement;
    final int columnCount;

    private final NotedInputs inputs;
    private final List<Touch> reads;

    private Copy(Statement statement, NotedInputs inputs, List<Touch> reads, int columnCount) {
      this.statement = statement;
      this.inputs = inputs;
      this.reads = reads;
      this.columnCount = columnCount;
    }

    CompletableFuture<StatementResult> piece(byte[] data, boolean last) {
      var request =
          new Running<StatementResult>(
              last ? Kind.WRITE : Kind.AUXILIARY, statement, List.of(), inputs, null);
      request.payload = Context.Payload.COPY;
      request.data = data;
      return request.await(
          open.copyPiece(statement, data, last, inputs, reads)
              .whenComplete((_, _) -> request.reads.addAll(reads)));
    }
  }

  /** The request under way. Once it has ended, whatever the engine still does is ignored. */
  private final class Running<T> extends Digest {
    final List<Touch> reads = new ArrayList<>(2);
    Context.Payload payload = Context.Payload.NONE;
    byte[] data = Context.NO_BYTES;

    private final CompletableFuture<T> answer = new CompletableFuture<>();
    private final Kind kind;
    private final Statement statement;
    private final List<byte @Nullable []> arguments;
    private final @Nullable NotedInputs inputs;
    private final long arrived = gateway.clock.micros() - preparedMicros;
    private final boolean afterAbort = open.aborted();
    private @Nullable RowSink client;
    private long clientMicros;

    Running(
        Kind kind,
        Statement statement,
        List<byte @Nullable []> arguments,
        @Nullable NotedInputs inputs,
        @Nullable RowSink client) {
      this.kind = kind;
      this.statement = statement;
      this.arguments = arguments;
      this.inputs = inputs;
      this.client = client;
      preparedMicros = 0;
      running = this;
      if (stamper != null) {
        stamper.statementBegins();
      }
    }

    CompletableFuture<T> await(CompletableFuture<T> work) {
      work.whenComplete(
          (value, error) -> {
            try {
              ended(value, error);
            } catch (RuntimeException bug) {
              answer.completeExceptionally(bug);
            }
          });
      return answer;
    }

    private void ended(T value, @Nullable Throwable error) {
      if (running != this) {
        return;
      }
      if (error != null) {
        SqlError result = Outcomes.asResult(error);
        fail(
            result == null ? Outcomes.storeFailure(error) : result,
            result == null ? Check.INTERRUPTED : Check.EXACT);
        return;
      }
      running = null;
      if (value instanceof StatementResult result) {
        record(kind, reads, outcome(result, micros()), Check.EXACT);
      } else {
        preparedMicros = micros();
      }
      answer.complete(value);
    }

    void fail(SqlError error, Check check) {
      running = null;
      client = null;
      open.abort();
      // The piece of a COPY that fails is the statement's last.
      Kind failed = payload == Context.Payload.COPY ? Kind.WRITE : kind;
      record(failed, check == Check.EXACT ? reads : List.of(), Outcomes.of(error, micros()), check);
      answer.completeExceptionally(error);
    }

    private void record(Kind as, List<Touch> read, Outcome outcome, Check check) {
      place();
      if (stamper == null && placed) {
        return;
      }
      byte[] context =
          inputs == null ? Context.NO_BYTES : inputs.takeContext(witness(), payload, data);
      var call = new Call(statement, arguments, context);
      if (stamper != null) {
        stamp(stamper, as, call, read, outcome, check);
      }
      if (stamper == null || guessed) {
        waited = true;
        gateway.recordOncePlaced(
            call, recording -> stamp(join(recording), as, call, read, outcome, check));
      }
    }

    /** If no request shows why the transaction is aborted, a replay must not run this one. */
    private void stamp(
        TransactionStamper target,
        Kind as,
        Call call,
        List<Touch> read,
        Outcome outcome,
        Check check) {
      boolean unexplained = afterAbort && target.isEmpty();
      target.statement(as, arrived, call, read, outcome, unexplained ? Check.INTERRUPTED : check);
    }

    private long micros() {
      return gateway.clock.micros() - arrived - clientMicros;
    }

    @Override
    public void columns(List<ResultColumn> columns) {
      if (client != null) {
        client.columns(columns);
      }
    }

    @Override
    public void row(byte[] body, int offset, int length) {
      if (snapshotsRecording != null) {
        super.row(body, offset, length);
      }
      if (client != null) {
        client.row(body, offset, length);
      }
    }

    @Override
    public boolean isReady() {
      return client != null && client.isReady();
    }

    @Override
    public CompletableFuture<Done> ready() {
      if (client == null) {
        return CompletableFuture.failedFuture(Outcomes.aborted());
      }
      long waitingSince = gateway.clock.micros();
      return client
          .ready()
          .whenComplete((_, _) -> clientMicros += gateway.clock.micros() - waitingSince);
    }
  }
}
