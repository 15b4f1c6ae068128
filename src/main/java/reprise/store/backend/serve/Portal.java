package reprise.store.backend.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Statement;
import reprise.pgtypes.SqlError;
import reprise.pgwire.Backend;
import reprise.pgwire.Wire;
import reprise.runtime.Futures;
import reprise.store.backend.request.Outcomes;
import reprise.store.sql.Parsed;
import reprise.store.sql.ResultColumn;
import reprise.store.sql.RowSink;
import reprise.store.sql.StatementResult;

/**
 * A statement with its arguments, whose rows go to the client at the client's pace.
 *
 * <p>A statement always runs to its end before the session's next one starts, so that its outcome
 * does not depend on how the client fetched. Rows that the client has yet to ask for are then held.
 */
final class Portal implements RowSink {
  static final int MAX_HELD_BYTES = 64 << 20;

  /** What an array costs besides its bytes. */
  private static final int ARRAY_BYTES = 24;

  /** What a named portal costs besides its name, text, arguments and formats. */
  private static final int PORTAL_BYTES = 768;

  static final String STALE_COLUMNS = "cached plan must not change result type";

  final Parsed parsed;
  final Statement statement;

  private final ClientConnection connection;
  private final Wire wire;
  private final Session session;
  private final List<byte @Nullable []> arguments;
  private final @Nullable List<ResultColumn> described;
  private final ArrayDeque<byte[]> held = new ArrayDeque<>(0);
  private long heldBytes;
  private long keptBytes;
  private long wanted;
  private long sent;
  private boolean begun;
  private Rest rest = Rest.WAITS;
  private @Nullable CompletableFuture<StatementResult> running;
  private CompletableFuture<Optional<StatementResult>> fetched = completedFuture(Optional.empty());
  private CompletableFuture<Done> resumed = Futures.done();

  /** What happens to the rows past those that the client has asked for. */
  private enum Rest {
    WAITS,
    IS_HELD,
    IS_DROPPED
  }

  /** {@code described} is null in a simple query, which describes its rows as they come. */
  Portal(
      ClientConnection connection,
      Parsed parsed,
      Statement statement,
      List<byte @Nullable []> arguments,
      @Nullable List<ResultColumn> described) {
    this.connection = connection;
    this.wire = connection.wire;
    this.session = connection.session;
    this.parsed = parsed;
    this.statement = statement;
    this.arguments = arguments;
    this.described = described;
  }

  static Backend description(List<ResultColumn> columns, List<Integer> formats) {
    var fields = new ArrayList<Backend.Column>(columns.size());
    for (ResultColumn column : columns) {
      int format = Statement.isBinary(formats, fields.size()) ? 1 : 0;
      fields.add(
          new Backend.Column(
              column.name(),
              0,
              0,
              column.typeOid(),
              column.typeSize(),
              column.typeModifier(),
              format));
    }
    return fields.isEmpty() ? Backend.Signal.NO_DATA : new Backend.RowDescription(fields);
  }

  Backend description() {
    return description(described == null ? List.of() : described, statement.resultFormats());
  }

  /**
   * Counts its memory until {@link #release}, or throws. A session has room for its unnamed one.
   */
  void keep(String name) {
    long bytes =
        statement.text().length() + (long) Integer.BYTES * statement.resultFormats().size();
    bytes += name.isEmpty() ? 0 : PORTAL_BYTES + (long) Character.BYTES * name.length();
    for (byte[] argument : arguments) {
      bytes += ARRAY_BYTES + (argument == null ? 0 : argument.length);
    }
    connection.memory.reserve(bytes);
    keptBytes = bytes;
  }

  /** Gives its memory back. If its statement is still running, that keeps no more rows. */
  void release() {
    rest = Rest.IS_DROPPED;
    dropHeld();
    connection.memory.giveBack(keptBytes);
    keptBytes = 0;
  }

  /** Call it at the Bind. */
  CompletableFuture<?> open() {
    return isUnstartedRead() ? session.open(statement, arguments) : Futures.done();
  }

  boolean isUnstartedRead() {
    return running == null && parsed.kind() == Parsed.Kind.READ;
  }

  /** Runs it to its end before the client has asked for any row. */
  CompletableFuture<?> runAhead() {
    rest = Rest.IS_HELD;
    running = session.execute(parsed, statement, arguments, this);
    return running;
  }

  /** Call it before each run. Only a portal that returns rows, or is empty, may run again. */
  void begin(String name) {
    if (begun && parsed.kind() != Parsed.Kind.EMPTY) {
      if (session.status() == 'E') {
        throw Outcomes.aborted();
      } else if (!returnsRows()) {
        throw new SqlError("55000", "portal \"" + name + "\" cannot be run");
      }
    }
    begun = true;
  }

  /** Sends up to {@code maxRows} rows, or all for 0. The result is empty if it sent that many. */
  CompletableFuture<Optional<StatementResult>> fetch(int maxRows) {
    sent = 0;
    wanted = maxRows > 0 && parsed.kind() != Parsed.Kind.COPY_OUT ? maxRows : Long.MAX_VALUE;
    while (wanted > 0 && !held.isEmpty()) {
      byte[] row = held.remove();
      count(-1, -row.length);
      send(row, 0, row.length, true);
    }
    if (!held.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    if (running != null && running.isDone()) {
      return running.thenApply(this::endOfFetch);
    }
    var answer = new CompletableFuture<Optional<StatementResult>>();
    fetched = answer;
    if (running == null) {
      running = session.execute(parsed, statement, arguments, this);
      running.whenComplete(this::ended);
    } else {
      resumed.complete(Done.DONE);
    }
    return answer;
  }

  /** Runs a suspended statement to its end. Its other rows are kept only if they may be fetched. */
  CompletableFuture<?> finish(boolean keepRows) {
    if (running == null || running.isDone()) {
      return Futures.done();
    }
    rest = keepRows && rest != Rest.IS_DROPPED ? Rest.IS_HELD : Rest.IS_DROPPED;
    resumed.complete(Done.DONE);
    return running;
  }

  private void ended(StatementResult result, @Nullable Throwable error) {
    if (error != null) {
      fetched.completeExceptionally(error);
      return;
    }
    if (parsed.kind() == Parsed.Kind.COPY_OUT) {
      wire.send(Backend.Signal.COPY_DONE);
    }
    fetched.complete(endOfFetch(result));
  }

  /**
   * As in PostgreSQL, a tag counts the rows of the last fetch alone, and only a short one has it.
   */
  private Optional<StatementResult> endOfFetch(StatementResult whole) {
    if (wanted == 0) {
      return Optional.empty();
    }
    return Optional.of(
        returnsRows() ? new StatementResult(whole.command(), whole.counted(), sent) : whole);
  }

  private boolean returnsRows() {
    return described != null && !described.isEmpty();
  }

  @Override
  public void columns(List<ResultColumn> columns) {
    if (parsed.kind() == Parsed.Kind.COPY_OUT) {
      wire.send(new Backend.CopyStart(false, false, Collections.nCopies(columns.size(), 0)));
    } else if (described == null) {
      wire.send(description(columns, List.of()));
    } else if (!described.equals(columns)) {
      session.interrupt(new SqlError(SqlError.NOT_SUPPORTED, STALE_COLUMNS));
    }
  }

  @Override
  public void row(byte[] body, int offset, int length) {
    if (wanted == 0) {
      hold(body, offset, length);
      return;
    }
    try {
      send(body, offset, length, false);
    } catch (SqlError noRoom) {
      if (parsed.kind() == Parsed.Kind.SHOW) {
        // The session answers it on the spot, so there is no request to interrupt.
        throw noRoom;
      }
      session.interrupt(noRoom);
    }
  }

  private void send(byte[] body, int offset, int length, boolean wasHeld) {
    if (parsed.kind() == Parsed.Kind.COPY_OUT) {
      connection.unsent.send('d', body, offset + COPY_LINE, length - COPY_LINE, wasHeld);
    } else {
      connection.unsent.send('D', body, offset, length, wasHeld);
      wanted--;
      sent++;
    }
  }

  private void hold(byte[] body, int offset, int length) {
    if (rest == Rest.IS_DROPPED) {
      return;
    }
    try {
      if (connection.heldRowBytes + length > MAX_HELD_BYTES) {
        throw new SqlError(
            SqlError.LIMIT_EXCEEDED,
            "suspended portals have over "
                + (MAX_HELD_BYTES >> 20)
                + " MiB of rows left: fetch them or close the portals before the next statement");
      }
      count(1, length);
      held.add(Arrays.copyOfRange(body, offset, offset + length));
    } catch (SqlError noRoom) {
      dropHeld();
      session.interrupt(noRoom);
    }
  }

  private void dropHeld() {
    count(-held.size(), -heldBytes);
    held.clear();
  }

  /** Notes more held rows, which throws if there is no room, or fewer. */
  private void count(int rows, long bytes) {
    long weight = (long) rows * ARRAY_BYTES + bytes;
    if (rows > 0) {
      connection.memory.reserve(weight);
    } else {
      connection.memory.giveBack(-weight);
    }
    heldBytes += bytes;
    connection.heldRowBytes += bytes;
  }

  @Override
  public void sortKey(long hash) {}

  /** As in PostgreSQL, a write has run to its end by the time that its portal is suspended. */
  @Override
  public boolean isReady() {
    return rest != Rest.WAITS
        || (held.isEmpty() ? connection.writable().isDone() : parsed.kind().writes());
  }

  @Override
  public CompletableFuture<Done> ready() {
    if (isReady()) {
      return Futures.done();
    }
    if (held.isEmpty()) {
      return connection.writable();
    }
    var suspension = new CompletableFuture<Done>();
    resumed = suspension;
    fetched.complete(Optional.empty());
    return suspension;
  }
}
