package reprise.store.backend.serve;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgtypes.SqlError;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.sql.SessionSettings;
import reprise.store.sql.StatementResult;
import reprise.store.sql.table.Memory;

/** A logged-in client: takes its messages one at a time, no faster than it reads the answers. */
final class ClientConnection implements Wire.Handler {
  /** The types of Query, FunctionCall and Sync. */
  private static final String ANSWERED_WITH_READY = "QFS";

  static final char COPY_DATA = 'd';

  final Wire wire;
  final Session session;

  /** For its large messages, its unnamed statement and its portals. */
  final Memory.Share memory;

  /** For its named statements, which must not use up what a small transaction is always given. */
  private final Memory.Statements named;

  final UnsentRows unsent;

  /** The rows that its portals hold. */
  long heldRowBytes;

  private final Env env;
  private final Runnable ended;
  private final QueryProtocol queries;
  private final SlowReaders backlog;
  private @Nullable SessionSettings reportedSettings;
  private Map<String, String> reported = Map.of();
  private CompletableFuture<Done> drained = Futures.done();
  private @Nullable CopyReceiver copy;
  private @Nullable LargeMessage arriving;
  private boolean answering;
  private boolean copyBusy;
  private boolean skippingToSync;
  private boolean behind;
  private boolean closed;

  ClientConnection(
      Env env, Wire wire, Session session, SlowReaders backlog, Memory pool, Runnable ended) {
    memory = pool.new Share();
    named = pool.new Statements();
    unsent = new UnsentRows(wire, backlog, memory);
    this.backlog = backlog;
    this.env = env;
    this.wire = wire;
    this.session = session;
    this.ended = ended;
    queries = new QueryProtocol(this);
  }

  void start(Backend.KeyData key) {
    wire.handTo(this);
    wire.limitUnsent(SlowReaders.BEHIND_BYTES);
    wire.limit(LargeMessage.IN_PARTS_FROM_BYTES);
    wire.limitInParts(Wire.MAX_MESSAGE_BYTES);
    wire.send(key);
    ready();
  }

  /** As in PostgreSQL, a cancel that finds the session idle does nothing. */
  void cancel() {
    if (copy != null) {
      copy.abandon(Session.cancelled());
    } else if (answering) {
      session.cancel();
    }
  }

  /** Completes once the client has caught up with what was sent. */
  CompletableFuture<Done> writable() {
    noteBacklog();
    if (drained.isDone() && !wire.writable()) {
      drained = new CompletableFuture<>();
    }
    return drained;
  }

  boolean isClosed() {
    return closed;
  }

  /** Takes the client's data until its COPY ends. */
  CompletableFuture<StatementResult> receive(LiveTransaction.Copy begun) {
    var receiver = new CopyReceiver(session, begun);
    copy = receiver;
    wire.send(new Backend.CopyStart(true, false, Collections.nCopies(begun.columnCount, 0)));
    env.execute(this::flow);
    return receiver.result.whenComplete((_, _) -> copy = null);
  }

  @Override
  public void message(Frame frame) {
    if (arriving == null && frame.missingBytes() == 0 && !LargeMessage.isLarge(frame)) {
      take(frame, () -> {});
      return;
    }
    LargeMessage large = arriving == null ? new LargeMessage(frame, memory) : arriving;
    arriving = large.add(frame) ? null : large;
    if (arriving == null) {
      Frame whole;
      try {
        whole = large.whole();
      } catch (SqlError noRoom) {
        large.release();
        refuse(large.type, noRoom);
        return;
      }
      take(whole, large::release);
    }
  }

  private void take(Frame frame, Runnable done) {
    Frontend message = Frontend.parse(frame);
    char type = frame.type();
    if (message == Frontend.Signal.TERMINATE) {
      wire.close();
    } else if (copy != null) {
      copyBusy = true;
      then(copy.take(message), done, _ -> copyBusy = false);
    } else if (!skippingToSync || message == Frontend.Signal.SYNC) {
      answering = true;
      then(answer(message, frame), done, error -> answered(type, error));
    } else {
      done.run();
    }
  }

  private void refuse(char type, SqlError why) {
    if (copy != null) {
      copy.abandon(why);
    } else if (!skippingToSync && type != COPY_DATA) {
      answered(type, why);
    }
  }

  @Override
  public void violated(String why) {
    wire.send(Backend.Report.fatal(SqlError.PROTOCOL_VIOLATION, why));
  }

  @Override
  public void drained() {
    unsent.release();
    noteBacklog();
    drained.complete(Done.DONE);
    flow();
  }

  /** Counts a statement's memory, or throws. */
  void keep(String name, Prepared statement) {
    if (name.isEmpty()) {
      memory.reserve(statement.bytes());
    } else {
      named.reserve(statement.bytes());
    }
  }

  void release(String name, Prepared statement) {
    if (name.isEmpty()) {
      memory.giveBack(statement.bytes());
    } else {
      named.giveBack(statement.bytes());
    }
  }

  @Override
  public void closed() {
    closed = true;
    unsent.release();
    noteBacklog();
    if (copy != null) {
      copy.abandon(Session.clientLost());
    }
    session.close();
    memory.close();
    named.close();
    drained.complete(Done.DONE);
    ended.run();
  }

  private CompletableFuture<?> answer(Frontend message, Frame frame) {
    try {
      checkEncoding(message, frame);
      return queries.answer(message);
    } catch (SqlError error) {
      return failedFuture(error);
    }
  }

  private void answered(char type, @Nullable Throwable error) {
    boolean last = ANSWERED_WITH_READY.indexOf(type) >= 0;
    if (error != null) {
      if (!(Failure.unwrap(error) instanceof SqlError failure)) {
        throw new IllegalStateException("a session failed", error);
      }
      session.fail(failure);
      var report = Backend.Report.error(failure.sqlState, failure.message());
      // By the name of PostgreSQL's routine, drivers know to prepare the statement again.
      wire.send(
          failure.message().equals(Portal.STALE_COLUMNS)
              ? report.from("RevalidateCachedQuery")
              : report);
    }
    skippingToSync = error != null && !last;
    if (last) {
      ready();
    }
    answering = false;
  }

  private void then(CompletableFuture<?> work, Runnable done, Consumer<@Nullable Throwable> next) {
    if (work.state() == CompletableFuture.State.SUCCESS) {
      done.run();
      next.accept(null);
    } else {
      Futures.detach(
          env,
          work.handle(
              (_, error) -> {
                done.run();
                next.accept(error);
                flow();
                return Done.DONE;
              }));
    }
    flow();
  }

  private void noteBacklog() {
    if (behind != (!closed && !wire.writable())) {
      behind = !behind;
      backlog.addClients(behind ? 1 : -1);
    }
  }

  private void flow() {
    noteBacklog();
    if (copyBusy || (answering && copy == null) || !wire.writable()) {
      wire.pause();
    } else {
      wire.resume();
    }
  }

  private void ready() {
    SessionSettings settings = session.settings();
    if (settings != reportedSettings) {
      Map<String, String> now = settings.reported();
      now.forEach(
          (name, value) -> {
            if (!value.equals(reported.get(name))) {
              wire.send(new Backend.ParameterStatus(name, value));
            }
          });
      reportedSettings = settings;
      reported = now;
    }
    if (session.status() == 'I') {
      queries.dropPortals();
    }
    wire.send(new Backend.Ready(session.status()));
  }

  /** Decoding replaces invalid bytes in silence, and then the text encodes differently. */
  private static void checkEncoding(Frontend message, Frame frame) {
    String text =
        message instanceof Frontend.Query query
            ? query.text()
            : message instanceof Frontend.Parse parse ? parse.text() : "";
    if (text.indexOf('\uFFFD') >= 0) {
      var again = new ByteWriter();
      message.writeTo(again);
      if (!Arrays.equals(again.toArray(), frame.copy().bytes())) {
        throw new SqlError(
            SqlError.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"");
      }
    }
  }
}
