package reprise.store.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import reprise.model.ByteReader;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.pgtypes.SqlError;
import reprise.sqltext.Template;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreSnapshot;
import reprise.store.sql.table.Memory;

/** Drives the engine as a gateway would, on a storage that answers at once. */
class StoreSession implements Inputs {
  final Storage storage;
  final SqlEngine engine;
  ZoneId zone = ZoneOffset.UTC;

  /** Whether literals are taken out of statements that have no parameters. */
  boolean inline = true;

  int copyPieceBytes = 7;

  /** Each counter's latest value. */
  final Map<String, Long> counters = new TreeMap<>();

  /** Of the latest statement. */
  List<Touch> reads = List.of();

  String message = "";
  StoreSnapshot snapshot;
  Transaction transaction;

  StoreSession() {
    this(new MemoryStore());
  }

  StoreSession(Storage storage) {
    this.storage = storage;
    this.engine = new SqlEngine(storage, new Memory(Long.MAX_VALUE));
  }

  @Override
  public long nowMicros() {
    return 1_800_000_000_123_456L;
  }

  @Override
  public ZoneId zone() {
    return zone;
  }

  @Override
  public CompletableFuture<Long> nextValues(String sequence, int count) {
    CompletableFuture<Long> first = storage.nextValues(sequence, count, Long.MAX_VALUE);
    counters.put(sequence, first.join() + count - 1);
    return first;
  }

  @Override
  public CompletableFuture<Done> skipValues(String sequence, int count) {
    return nextValues(sequence, count).thenApply(_ -> Done.DONE);
  }

  void begin() {
    snapshot = storage.snapshot().join();
    transaction = engine.begin(snapshot);
  }

  /** Returns the stamp of the commit. */
  List<Touch> commit() {
    List<Touch> writes = transaction.writes();
    if (transaction.hasWrites()) {
      assertThat(storage.commit(snapshot, transaction.writeSet()).join().committed()).isTrue();
    }
    rollback();
    return writes;
  }

  void rollback() {
    storage.release(snapshot);
    transaction = null;
  }

  /** The rows of a statement that must succeed. */
  List<String> rows(String sql) {
    Answer answer = run(Query.of(sql));
    assertThat(answer.sqlState()).as("%s: %s", sql, message).isEmpty();
    return answer.rows();
  }

  /** Outside a transaction it commits by itself. */
  Answer run(Query query) {
    if (transaction == null) {
      begin();
      Answer answer = run(query);
      if (answer.failed()) {
        rollback();
      } else {
        commit();
      }
      return answer;
    }
    reads = new ArrayList<>();
    try {
      return execute(query);
    } catch (SqlError | CompletionException thrown) {
      if (!(Failure.unwrap(thrown) instanceof SqlError error)) {
        throw new AssertionError(query.sql(), thrown);
      }
      message = error.message();
      return Answer.failure(error.sqlState);
    }
  }

  private Answer execute(Query query) {
    boolean templated = inline && query.parameters().isEmpty();
    Template sent =
        templated
            ? Template.of(query.sql())
            : new Template(
                Statement.plain(query.sql()),
                query.parameters().stream().map(Query.Parameter::value).toList());
    var statement =
        new Statement(
            sent.statement().text(),
            sent.statement().inline(),
            query.parameters().stream().map(Query.Parameter::oid).toList(),
            query.parameters().stream().map(parameter -> parameter.binary() ? 1 : 0).toList(),
            List.of(query.binaryResult() ? 1 : 0),
            List.of());
    Parsed parsed = engine.parse(statement);
    var sink = new Rows();
    if (!parsed.kind().needsSnapshot()) {
      return new Answer("", parsed.tag(), List.of(), List.of(), List.of());
    }
    List<Integer> parameterTypes =
        templated
            ? List.of()
            : transaction
                .describe(statement, new ArrayList<>())
                .exceptionally(_ -> new Description(List.of(), List.of()))
                .join()
                .parameterTypes();
    StatementResult result =
        parsed.kind() == Parsed.Kind.COPY_IN
            ? copy(statement, query.copyData().getBytes(UTF_8))
            : transaction.execute(statement, sent.arguments(), this, sink, reads).join();
    boolean described = parsed.kind() != Parsed.Kind.COPY_OUT;
    return new Answer(
        "", result.tag(), parameterTypes, described ? sink.columns : List.of(), sink.rows);
  }

  private StatementResult copy(Statement statement, byte[] data) {
    CopyLoader copy = transaction.copyIn(statement, this, reads).join();
    for (int at = 0; at < data.length; at += copyPieceBytes) {
      copy.write(data, at, Math.min(copyPieceBytes, data.length - at)).join();
    }
    return copy.finish().join();
  }

  /** Keeps all that it is given. */
  static class Rows implements RowSink {
    List<ResultColumn> columns = List.of();
    final List<String> rows = new ArrayList<>();
    final List<Long> sortKeys = new ArrayList<>();

    @Override
    public void columns(List<ResultColumn> given) {
      columns = given;
    }

    @Override
    public void row(byte[] body, int offset, int length) {
      rows.add(Answer.row(new ByteReader(body, offset, length)));
    }

    @Override
    public void sortKey(long hash) {
      sortKeys.add(hash);
    }
  }
}
