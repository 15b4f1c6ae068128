package reprise.store.backend.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.pgtypes.SqlError;
import reprise.pgwire.Fields;
import reprise.runtime.Futures;
import reprise.store.backend.request.Outcomes;
import reprise.store.sql.Description;
import reprise.store.sql.Parsed;
import reprise.store.sql.ResultColumn;
import reprise.store.sql.RowSink;
import reprise.store.sql.SessionSettings;
import reprise.store.sql.StatementResult;

/**
 * A client's session, with no wire: transaction blocks and settings. Wait for each call before
 * making the next, except for {@link #cancel} and {@link #close}. Futures fail only with a {@link
 * SqlError}.
 *
 * <p>Outside BEGIN and COMMIT, statements join an implicit transaction, which {@link #sync} commits
 * and any error rolls back.
 */
public final class Session {
  /** Stands for text that does not parse. It runs as a read, and fails as one. */
  static final Parsed UNPARSABLE = new Parsed(Parsed.Kind.READ, "", "", List.of());

  private static final int TEXT_OID = 25;

  private final Sessions gateway;
  private final long id;
  private @Nullable LiveTransaction transaction;
  private boolean inBlock;
  private SessionSettings settings;
  private SessionSettings afterCommit;
  private SessionSettings afterRollback;

  Session(Sessions gateway, long id, SessionSettings settings) {
    this.gateway = gateway;
    this.id = id;
    this.settings = settings;
    afterCommit = settings;
    afterRollback = settings;
  }

  /** Runs any statement but COPY FROM STDIN. */
  public CompletableFuture<StatementResult> execute(
      Statement statement, List<byte @Nullable []> arguments, RowSink sink) {
    return execute(parse(statement), statement, arguments, sink);
  }

  /** Commits the implicit transaction, if there is one. */
  public CompletableFuture<Done> sync() {
    return inBlock ? Futures.done() : commit(true);
  }

  /** Fails the statement under way, if there is one. A commit cannot be cancelled. */
  public void cancel() {
    interrupt(cancelled());
  }

  /** Rolls back whatever is open. A commit under way runs to its end. */
  public void close() {
    interrupt(clientLost());
    rollback(false);
  }

  /** As in a ReadyForQuery message. */
  public char status() {
    return !inBlock ? 'I' : aborted() ? 'E' : 'T';
  }

  static SqlError cancelled() {
    return new SqlError("57014", "canceling statement due to user request");
  }

  static SqlError clientLost() {
    return new SqlError("08006", "the connection to the client was lost");
  }

  SessionSettings settings() {
    return settings;
  }

  Parsed parse(Statement statement) {
    try {
      return gateway.engine.parse(statement);
    } catch (RuntimeException _) {
      return UNPARSABLE;
    }
  }

  CompletableFuture<StatementResult> execute(
      Parsed parsed, Statement statement, List<byte @Nullable []> arguments, RowSink sink) {
    if (parsed.kind().needsSnapshot()) {
      return forbids(parsed)
          ? refuse(parsed, statement, arguments)
          : orRollback(transaction().execute(kindOf(parsed), statement, arguments, settings, sink));
    }
    var result = new StatementResult(parsed.tag(), false, 0);
    if (parsed.kind() == Parsed.Kind.ROLLBACK
        || (parsed.kind() == Parsed.Kind.COMMIT && aborted())) {
      rollback(false);
      return completedFuture(new StatementResult("ROLLBACK", false, 0));
    }
    if (parsed.kind() == Parsed.Kind.COMMIT) {
      return commit(false).thenApply(_ -> result);
    }
    try {
      control(parsed, sink);
      return completedFuture(result);
    } catch (SqlError error) {
      fail(error);
      return failedFuture(error);
    }
  }

  CompletableFuture<Description> describe(Parsed parsed, Statement statement) {
    if (parsed.kind().needsSnapshot()) {
      return orRollback(transaction().describe(kindOf(parsed), statement, inBlock));
    }
    List<ResultColumn> columns =
        parsed.kind() == Parsed.Kind.SHOW ? shownColumn(parsed) : List.of();
    return completedFuture(new Description(statement.parameterTypes(), columns));
  }

  /** A portal that reads sees the data as of its Bind, so it takes the transaction's snapshot. */
  CompletableFuture<?> open(Statement statement, List<byte @Nullable []> arguments) {
    return orRollback(transaction().takeSnapshotFor(statement, arguments));
  }

  CompletableFuture<LiveTransaction.Copy> copy(Parsed parsed, Statement statement) {
    return forbids(parsed)
        ? refuse(parsed, statement, List.of())
        : orRollback(transaction().copy(statement, settings));
  }

  CompletableFuture<StatementResult> copyPiece(
      LiveTransaction.Copy copy, byte[] data, boolean last) {
    return orRollback(copy.piece(data, last));
  }

  /** Ends a COPY that the client has given up. */
  void abandon(LiveTransaction.Copy copy, SqlError why) {
    fail(Request.Kind.WRITE, copy.statement, List.of(), why);
  }

  /** Aborts the transaction for an error that is no statement's result, such as a wrong message. */
  void fail(SqlError why) {
    fail(Request.Kind.AUXILIARY, Statement.ROLLBACK, List.of(), why);
  }

  /** Fails the statement under way, if there is one, for a reason outside the data. */
  void interrupt(SqlError why) {
    if (transaction != null) {
      transaction.interrupt(why);
    }
  }

  private void fail(
      Request.Kind kind, Statement statement, List<byte @Nullable []> arguments, SqlError why) {
    if (transaction != null) {
      transaction.refuse(kind, statement, arguments, why);
    }
    if (!inBlock) {
      rollback(true);
    }
  }

  private void control(Parsed parsed, RowSink sink) {
    if (parsed.kind() == Parsed.Kind.EMPTY) {
      return;
    }
    if (transaction().aborted()) {
      throw Outcomes.aborted();
    }
    for (Parsed.Assignment change : parsed.assignments()) {
      settings = settings.with(change.name(), change.value());
      if (!change.local()) {
        afterCommit = afterCommit.with(change.name(), change.value());
      }
    }
    if (parsed.kind() == Parsed.Kind.BEGIN) {
      inBlock = true;
    } else if (parsed.kind() == Parsed.Kind.DISCARD) {
      if (inBlock) {
        throw new SqlError("25001", "DISCARD ALL cannot run inside a transaction block");
      }
      settings = settings.with("all", null);
      afterCommit = settings;
    } else if (parsed.kind() == Parsed.Kind.SHOW) {
      var row = new ByteWriter();
      Fields.values(
          row,
          Collections.<byte @Nullable []>singletonList(
              settings.show(parsed.name()).getBytes(UTF_8)));
      sink.columns(shownColumn(parsed));
      sink.row(row.array(), 0, row.size());
    }
  }

  private static List<ResultColumn> shownColumn(Parsed show) {
    return List.of(new ResultColumn(SessionSettings.label(show.name()), TEXT_OID, -1, -1));
  }

  private static Request.Kind kindOf(Parsed parsed) {
    return parsed.kind().writes() ? Request.Kind.WRITE : Request.Kind.READ;
  }

  private boolean forbids(Parsed parsed) {
    return parsed.kind().writes() && settings.readOnly() && !aborted();
  }

  private <T> CompletableFuture<T> refuse(
      Parsed parsed, Statement statement, List<byte @Nullable []> arguments) {
    SqlError error = Outcomes.readOnly(parsed.tag());
    transaction();
    fail(Request.Kind.WRITE, statement, arguments, error);
    return failedFuture(error);
  }

  private <T> CompletableFuture<T> orRollback(CompletableFuture<T> request) {
    if (inBlock || request.state() == CompletableFuture.State.SUCCESS) {
      return request;
    }
    return request.whenComplete(
        (_, error) -> {
          if (error != null) {
            rollback(true);
          }
        });
  }

  private boolean aborted() {
    return transaction != null && transaction.aborted();
  }

  private LiveTransaction transaction() {
    if (transaction == null) {
      transaction = new LiveTransaction(gateway, id);
    }
    return transaction;
  }

  private CompletableFuture<Done> commit(boolean implicit) {
    LiveTransaction ending = leaveTransaction();
    if (ending == null) {
      return Futures.done();
    }
    SessionSettings committed = afterCommit;
    useSettings(afterRollback);
    return ending.commit(implicit).thenApply(_ -> useSettings(committed));
  }

  private void rollback(boolean afterImplicitFailure) {
    LiveTransaction ending = leaveTransaction();
    if (ending != null) {
      ending.rollback(afterImplicitFailure);
      useSettings(afterRollback);
    }
  }

  private @Nullable LiveTransaction leaveTransaction() {
    LiveTransaction ending = transaction;
    transaction = null;
    inBlock = false;
    return ending;
  }

  private Done useSettings(SessionSettings lasting) {
    settings = lasting;
    afterCommit = lasting;
    afterRollback = lasting;
    return Done.DONE;
  }
}
