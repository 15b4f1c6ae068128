package reprise.postgres.replay.execute;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Login;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.directions.UnnamedPortals;
import reprise.postgres.raw.CopyData;
import reprise.postgres.replay.change.Errors;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.replay.compare.StatementDescription;
import reprise.postgres.sql.text.Sql;
import reprise.runtime.Env;

/** A replayed session's connection: sends batches, and keeps the statements that they prepared. */
public final class ReplayConnection implements Wire.Handler {
  private static final String NAME_PREFIX = "reprise_";
  private static final String NO_SUCH_STATEMENT = "26000";
  private static final int MAX_PREPARED = 512;
  private static final int COPY_PIECE_BYTES = 256 << 10;
  private static final String BRIEFLY =
      "SET LOCAL lock_timeout = " + SessionSetup.BRIEF_LOCK_TIMEOUT.toMillis();
  private static final Frontend EXECUTE = new Frontend.Execute("", 0);

  public record Parsed(Sql sql, List<Integer> types) {
    /** As its client sent it. */
    public Parsed(Statement captured) {
      this(new Sql(captured.text(), false), captured.parameterTypes());
    }
  }

  /** {@code twin} is as in {@link reprise.postgres.raw.Exchange#twin}. */
  private record Key(Sql sql, List<Integer> types, int twin) {}

  /** The server fails a statement whose columns change, so it is asked for them only once. */
  private record Named(String name, StatementDescription description) {
    Named(String name) {
      this(name, new StatementDescription());
    }
  }

  /** The server's. */
  final int process;

  final ClientTimeouts timeouts;

  /** Hears of an end that the replay has not asked for. */
  Consumer<Failure> onLoss = _ -> {};

  /** Whether those of the replay's own statements that take arguments stay prepared. */
  boolean keepsOwnStatements;

  /** The time that a statement was last given, or 0. */
  long givenClock;

  final UnnamedPortals portals = new UnnamedPortals();
  final UnreadyPrepares unready = new UnreadyPrepares();

  /**
   * The parameters' types of undescribed statements, as inferred where their client parsed them.
   */
  public final Map<Parsed, List<Integer>> firstTypes = new HashMap<>();

  /** The step that batches are being sent for. Other loops read it. */
  public volatile RoundTrip.Owner owner;

  private final Env env;
  private final Wire wire;
  private final Pipe pipe;
  private final LinkedHashMap<Key, Named> prepared = new LinkedHashMap<>(16, 0.75f, true);
  private final CompletableFuture<Done> closed = new CompletableFuture<>();
  private final ArrayDeque<RoundTrip> unanswered = new ArrayDeque<>();
  private String lastWords = "it closed the connection";

  /** The session's {@code application_name}, as the server last reported it. */
  String application = "";

  /** If so, no request that was running is to blame. */
  private boolean endedByAdministrator;

  private long names;
  private int preparing;
  private int fetching;

  /** Why the replay gave it up, if it did. */
  private @Nullable String abandoned;

  /** Whether the batch that is being sent waits for locks only briefly. */
  private boolean brief;

  /** When the server could begin the oldest unanswered batch. */
  private long turnNanos;

  ReplayConnection(Env env, Login.Opened opened, ClientTimeouts timeouts, RoundTrip.Owner owner) {
    this.env = env;
    this.timeouts = timeouts;
    this.owner = owner;
    wire = opened.wire();
    process = opened.process();
    pipe = new Pipe(wire, this::noteFatal);
    wire.handTo(this);
  }

  /** Sends one of the replay's own statements. */
  public void send(String text, List<String> arguments, Pipe.Listener listener) {
    send(new Sql(text, false), arguments, listener);
  }

  void send(Sql sql, List<String> arguments, Pipe.Listener listener) {
    var values = new ArrayList<byte @Nullable []>();
    arguments.forEach(argument -> values.add(argument.getBytes(UTF_8)));
    boolean keep = keepsOwnStatements && !arguments.isEmpty();
    String name = parse(new Key(sql, List.of(), 0), keep, listener).name;
    pipe.send(new Frontend.Bind("", name, List.of(), values, List.of()), listener);
    pipe.send(EXECUTE, listener);
  }

  /** Shortens the lock timeout for the rest of the transaction or savepoint. */
  void waitBriefly(Pipe.Listener listener) {
    brief = true;
    send(BRIEFLY, List.of(), listener);
  }

  /**
   * Sends a captured statement, under a name if its client had given it one.
   *
   * @param declared the client's own types, if the server is also to say what it infers from those
   */
  void send(
      Sql sql,
      List<Integer> types,
      @Nullable List<Integer> declared,
      Call call,
      Directions directions,
      Answer answer) {
    if (answer.onlyBinds || answer.portal.isEmpty()) {
      unready.before(call.statement().text()).forEach(it -> send(it, List.of(), answer::noteError));
      bind(sql, types, declared, call, directions, answer);
    }
    if (!answer.onlyBinds) {
      pipe.send(
          new Frontend.Execute(answer.portal, directions.rowLimit),
          directions.portals.isEmpty() ? answer : portals.renaming(directions.portals, answer));
    }
  }

  /** The server answers with the next batch. */
  public void closePortal(String name) {
    pipe.send(new Frontend.Close(true, name), Pipe.UNHEARD);
  }

  private void bind(
      Sql sql,
      List<Integer> types,
      @Nullable List<Integer> declared,
      Call call,
      Directions directions,
      Answer answer) {
    Statement statement = call.statement();
    boolean keep = directions.is(Directions.Flag.PREPARED);
    var key = new Key(sql, types, directions.described.twin);
    Named stale = directions.is(Directions.Flag.NEWLY_PREPARED) ? prepared.remove(key) : null;
    if (stale != null) {
      pipe.send(new Frontend.Close(false, stale.name), answer);
    }
    Named named = parse(key, keep, answer);
    answer.description = named.description;
    if (keep && declared != null && !named.description.inferred) {
      pipe.send(sql.parse("", declared), answer::noteError);
      pipe.send(new Frontend.Describe(false, ""), frame -> answer.noteInferred(frame, types));
    }
    if (!directions.described.parameters.isEmpty()) {
      pipe.send(new Frontend.Describe(false, named.name), answer::noteParameters);
    }
    List<byte @Nullable []> arguments =
        statement.inline() ? List.of() : portals.translate(call.arguments());
    pipe.send(
        new Frontend.Bind(
            answer.portal,
            named.name,
            statement.parameterFormats(),
            arguments,
            statement.resultFormats()),
        answer);
    if (answer.onBound != null) {
      pipe.flush();
    }
    if ((directions.hasColumns() || directions.order.rows.length > 0)
        && named.description.columns.isEmpty()) {
      pipe.send(new Frontend.Describe(true, answer.portal), answer);
    }
  }

  /** Parses and describes a captured statement, and does not run it. */
  void describe(Sql sql, List<Integer> types, Answer answer) {
    pipe.send(sql.parse("", types), answer::noteError);
    pipe.send(
        new Frontend.Describe(false, ""),
        frame -> {
          answer.noteParameters(frame);
          if (frame.type() == 'T') {
            answer.description.take(frame);
          }
        });
  }

  /** Whether no transaction was open after the last batch. */
  public boolean isIdle() {
    return pipe.status() == 'I';
  }

  /** Follows a COPY. A server that has not asked for data ignores it. */
  void sendCopy(CopyData copy, Function<String, CompletableFuture<byte[]>> pieces) {
    for (int piece = 0; piece < copy.pieces(); piece++) {
      String key = CopyData.key(copy.name(), piece);
      wire.sendFetched(
          () -> {
            fetching++;
            return pieces
                .apply(key)
                .exceptionallyCompose(this::stallWithoutData)
                .whenComplete((_, _) -> fetching--)
                .thenApply(Frontend.CopyData::new);
          });
    }
    byte[] data = copy.rest();
    for (int from = 0; from < data.length; from += COPY_PIECE_BYTES) {
      wire.send('d', data, from, Math.min(COPY_PIECE_BYTES, data.length - from));
    }
    pipe.send(Frontend.Signal.COPY_DONE, _ -> {});
  }

  /**
   * Fails the steps, and keeps the connection until the attempt ends. Its loss would pass for the
   * server's doing, and would free locks that production's session held.
   */
  private CompletableFuture<byte[]> stallWithoutData(Throwable error) {
    Failure failure = Failure.failed("a COPY's data cannot be read: " + Failure.describe(error));
    // The batch that the COPY is in may not have been ended yet.
    env.execute(
        () -> List.copyOf(unanswered).forEach(it -> it.answered.completeExceptionally(failure)));
    return new CompletableFuture<>();
  }

  /** Whether the server waits for data that the recorders have yet to hand over. */
  boolean awaitsCopyData() {
    return fetching > 0;
  }

  /** Ends what an error would skip. The listener gets the error of an implicit commit. */
  void sync(Pipe.Listener listener) {
    pipe.send(Frontend.Signal.SYNC, listener);
  }

  /** Ends a batch. */
  public RoundTrip finish(Pipe.Listener listener) {
    RoundTrip batch = expect();
    sync(untilReady(listener));
    return batch;
  }

  /** Ends a batch of the replay's own work. A brief lock timeout stays in force for the next. */
  public RoundTrip finishOwn(Pipe.Listener listener, boolean staysBrief) {
    RoundTrip batch = finish(listener);
    batch.own = true;
    brief = staysBrief;
    return batch;
  }

  /** A whole batch in the simple protocol, which costs the server less. */
  RoundTrip query(Sql sql, Pipe.Listener listener) {
    RoundTrip batch = expect();
    pipe.send(sql.query(), untilReady(listener));
    return batch;
  }

  /** Whether a statement has been given a name that the server may yet refuse. */
  boolean isPreparing() {
    return preparing > 0;
  }

  private RoundTrip expect() {
    var batch = new RoundTrip(owner, brief);
    brief = false;
    if (closed.isDone()) {
      batch.answered.completeExceptionally(lost(Failure.Code.SESSION_LOST));
      return batch;
    }
    if (unanswered.isEmpty()) {
      turnNanos = env.nanoTime();
    }
    unanswered.add(batch);
    return batch;
  }

  private Pipe.Listener untilReady(Pipe.Listener listener) {
    return frame -> {
      listener.reply(frame);
      if (frame.type() == 'Z') {
        if (isIdle()) {
          portals.forgetOldest();
        }
        long began = turnNanos;
        turnNanos = env.nanoTime();
        unanswered.remove().answered.complete((turnNanos - began) / 1000);
      }
    };
  }

  /** After a statement that has deallocated all others. */
  void forgetPrepared() {
    prepared.clear();
    unready.clear();
  }

  /** Completes once the server has let go of the connection. */
  CompletableFuture<Done> terminate() {
    onLoss = _ -> {};
    wire.send(Frontend.Signal.TERMINATE);
    return closed;
  }

  void close() {
    onLoss = _ -> {};
    wire.close();
  }

  /** Fails all that is unanswered. */
  void abandon(String why) {
    abandoned = why;
    close();
  }

  /** Whether another batch follows the one that the server is on. */
  boolean hasSentAhead() {
    return unanswered.size() > 1;
  }

  /** The batch that the server is on. */
  @Nullable RoundTrip current() {
    return closed.isDone() ? null : unanswered.peek();
  }

  @Override
  public void message(Frame frame) {
    noteFatal(frame);
    if (frame.type() == 'S'
        && Backend.parse(frame) instanceof Backend.ParameterStatus status
        && status.name().equals(ExcludedReads.APPLICATION)) {
      application = status.value();
    }
    if (frame.type() == 'E' && showsUnforeseenDeallocation(frame)) {
      abandon(
          "the database's code had dropped the replay's prepared statements by "
              + unanswered.element().owner);
      return;
    }
    if (frame.type() == 'N' && !unanswered.isEmpty()) {
      unanswered.element().notices.add(frame);
    }
    pipe.received(frame);
  }

  @Override
  public void violated(String why) {
    lastWords = why;
  }

  @Override
  public void closed() {
    onLoss.accept(lost(Failure.Code.SESSION_LOST));
    closed.complete(Done.DONE);
    Failure.Code code =
        endedByAdministrator ? Failure.Code.SESSION_LOST : Failure.Code.REQUEST_LOST;
    unanswered.forEach(batch -> batch.answered.completeExceptionally(lost(code)));
  }

  /** An immediate shutdown is announced by a warning. */
  private void noteFatal(Frame frame) {
    if ((frame.type() == 'E' || frame.type() == 'N')
        && Backend.parse(frame) instanceof Backend.Report report
        && !"ERROR".equals(report.fields().get('V'))) {
      endedByAdministrator = Errors.ADMIN_SHUTDOWN.equals(report.fields().get('C'));
      lastWords = frame.type() == 'E' ? report.message() : lastWords;
    }
  }

  /** The replay prepares other statements than its client did, and at other times. */
  private boolean showsUnforeseenDeallocation(Frame error) {
    return keepsOwnStatements
        && !unanswered.isEmpty()
        && Backend.parse(error) instanceof Backend.Report report
        && NO_SUCH_STATEMENT.equals(report.fields().get('C'))
        && report.message().contains(NAME_PREFIX)
        && !unanswered.element().owner.work().expected().sqlState().equals(NO_SUCH_STATEMENT);
  }

  private Failure lost(Failure.Code code) {
    return Failure.failed(
        abandoned != null ? Failure.Code.NONE : code,
        abandoned != null
            ? abandoned
            : "a session on the test server was lost ("
                + lastWords
                + "), and its snapshot and locks with it");
  }

  private Named parse(Key key, boolean keep, Pipe.Listener listener) {
    if (!keep) {
      pipe.send(key.sql.parse("", key.types), listener);
      return new Named("");
    }
    Named known = prepared.get(key);
    if (known != null) {
      return known;
    }
    if (prepared.size() == MAX_PREPARED) {
      pipe.send(new Frontend.Close(false, prepared.pollFirstEntry().getValue().name), listener);
    }
    var named = new Named(NAME_PREFIX + ++names);
    prepared.put(key, named);
    preparing++;
    pipe.send(
        key.sql.parse(named.name, key.types),
        new Pipe.Listener() {
          @Override
          public void reply(Frame frame) {
            if (frame.type() == 'E') {
              skipped();
            } else {
              preparing--;
            }
            listener.reply(frame);
          }

          @Override
          public void skipped() {
            prepared.remove(key);
            preparing--;
          }
        });
    return named;
  }
}
