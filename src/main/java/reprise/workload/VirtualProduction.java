package reprise.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.capture.BlockInfo;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.pgtypes.SqlError;
import reprise.runtime.Futures;
import reprise.store.backend.record.Clock;
import reprise.store.backend.record.RequestSink;
import reprise.store.backend.record.StoreRecordings;
import reprise.store.backend.serve.Session;
import reprise.store.backend.serve.Sessions;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.WriteSet;
import reprise.store.sql.RowSink;
import reprise.store.sql.SessionSettings;
import reprise.store.sql.table.Memory;

/**
 * A workload's clients on a gateway and a store in memory, in virtual time. Requests take no time.
 * One thread at a time may use it.
 */
final class VirtualProduction {
  static final String STREAM = "generator";

  private static final Statement BEGIN = Statement.plain("BEGIN");

  final MemoryStore store = new MemoryStore(STREAM);

  private final Application application;
  private final Sessions sessions;
  private final PriorityQueue<Seat> seats = new PriorityQueue<>();
  private final RowDigest rows = new RowDigest();
  private Batch stamped = new Batch(List.of(), List.of());
  private long now;
  private long sessionsOpened;
  private long undrawnRequests;

  /** What the gateway has put on its sink. */
  record Batch(List<Request> requests, List<Consumer<RequestSink>> changes) {}

  VirtualProduction(Application application, long requests) {
    this.application = application;
    undrawnRequests = requests;
    var clock = new Clock(() -> now, () -> now);
    sessions =
        new Sessions(
            store, Memory.ofHeap(), clock, new StoreRecordings(clock, _ -> new Collector()));
    for (int number = 0; number < application.workload.sessions(); number++) {
      seats.add(new Seat(number));
    }
  }

  /** Creates and fills a table. */
  Done load(WorkloadTable table) {
    Session loader = sessions.open(0, SessionSettings.DEFAULTS);
    table
        .loading()
        .forEach(
            query -> {
              execute(loader, query);
              loader.sync().join();
            });
    return Done.DONE;
  }

  /** Runs until about that many more requests are stamped. Empty once all have been. */
  Batch advance(int requests) {
    stamped = new Batch(new ArrayList<>(requests + 2), new ArrayList<>());
    while (stamped.requests.size() < requests && !seats.isEmpty()) {
      Seat seat = seats.remove();
      now = seat.due;
      if (seat.inTransaction || undrawnRequests > 0) {
        seat.due += seat.step();
        seats.add(seat);
      }
    }
    return stamped;
  }

  long micros() {
    return now;
  }

  private long execute(Session session, Query query) {
    var arguments = new ArrayList<byte @Nullable []>(query.arguments().size());
    for (Object argument : query.arguments()) {
      arguments.add(argument.toString().getBytes(UTF_8));
    }
    rows.digest = 0;
    try {
      return session.execute(query.statement(), arguments, rows).join().rowCount();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof SqlError error
          && error.sqlState.equals(SqlError.OUT_OF_MEMORY)) {
        throw new OutOfMemoryError("Java heap space");
      }
      throw failure;
    }
  }

  /** A client, its session, and when it acts next. */
  private final class Seat implements Comparable<Seat> {
    final int number;
    final Client client;
    Session session = connect();
    boolean inTransaction;
    long due;

    Seat(int number) {
      this.number = number;
      client = new Client(application, number);
      due = client.thinkMicros();
    }

    /** Sends one request, and returns the pause before the next. */
    long step() {
      if (!inTransaction) {
        undrawnRequests -= client.begin(undrawnRequests);
        inTransaction = true;
        if (!client.autocommit()) {
          session.execute(BEGIN, List.of(), rows).join();
        }
      }
      if (!client.hasNext()) {
        return end(session.execute(Statement.COMMIT, List.of(), rows));
      }
      long rowCount = execute(session, client.next());
      client.answered(rowCount, rows.digest);
      return client.autocommit() ? end(session.sync()) : client.stepMicros();
    }

    private long end(CompletableFuture<?> commit) {
      boolean lost =
          commit.isCompletedExceptionally()
              && commit.exceptionNow() instanceof SqlError error
              && error.sqlState.equals(SqlError.SERIALIZATION_FAILURE);
      if (!lost) {
        commit.join();
      }
      client.ended(!lost);
      inTransaction = false;
      if (client.reconnects()) {
        session.close();
        session = connect();
      }
      return client.thinkMicros();
    }

    @Override
    public int compareTo(Seat other) {
      return due != other.due ? Long.compare(due, other.due) : number - other.number;
    }
  }

  private Session connect() {
    return sessions.open(++sessionsOpened, SessionSettings.DEFAULTS);
  }

  private final class Collector implements RequestSink {
    @Override
    public void append(Request request) {
      stamped.requests.add(request);
    }

    @Override
    public void changed(long timestamp, WriteSet writes) {
      stamped.changes.add(sink -> sink.changed(timestamp, writes));
    }

    @Override
    public void markGap(Instant since, Cause code, String cause) {
      throw Failure.failed("the generated capture has a gap: " + cause);
    }

    @Override
    public CompletableFuture<List<BlockInfo>> flush(int known) {
      throw new UnsupportedOperationException("a generated capture has no segments");
    }

    @Override
    public CompletableFuture<Done> seal() {
      return Futures.done();
    }
  }

  private static final class RowDigest implements RowSink {
    long digest;

    @Override
    public void row(byte[] body, int offset, int length) {
      digest += Hashes.of(body, offset, length);
    }

    @Override
    public void sortKey(long hash) {}
  }
}
