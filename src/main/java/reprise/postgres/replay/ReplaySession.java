package reprise.postgres.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.plan.Step;
import reprise.postgres.objects.Values;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.server.Database;
import reprise.postgres.server.Pipe;
import reprise.postgres.server.ResultDigest;
import reprise.postgres.text.OrderBy;
import reprise.postgres.text.Sql;
import reprise.postgres.text.Tokens;
import reprise.replay.ReplayBackend;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.sqltext.Template;

/** Runs one captured session's steps on its own connection, each in one round trip. */
final class ReplaySession implements ReplayBackend.Session {
  private static final Duration CONNECT_PATIENCE = Duration.ofSeconds(30);
  private static final Pipe.Listener UNHEARD = _ -> {};
  private static final String SET_CLOCK = "SELECT pg_catalog.set_config('reprise.now', $1, true)";
  private static final String GIVE =
      """
      SELECT pg_catalog.set_config(reprise.slot(relation, pg_catalog.convert_from($2, 'UTF8')),
        pg_catalog.convert_from($3, 'UTF8'), true)
      FROM pg_catalog.to_regclass(pg_catalog.convert_from($1, 'UTF8')) AS relation
      WHERE relation IS NOT NULL
      """;
  private static final String BRIEFLY = "SET LOCAL lock_timeout = 2";
  private static final String FAIL = "SELECT 'this statement failed in production'::int";

  private final Attempt attempt;
  private final Env env;
  private @Nullable Connection connection;
  private @Nullable SessionState state;

  /** The try of the current statement that gave production's result. */
  private @Nullable Outcome matched;

  private boolean closed;

  ReplaySession(Attempt attempt, Env env) {
    this.attempt = attempt;
    this.env = env;
  }

  @Override
  public CompletableFuture<Outcome> execute(long position, Step.Work work) {
    Directions directions = Directions.decode(work.call().context());
    if (directions.action == Directions.Action.CONNECT) {
      byte[] encoded = Objects.requireNonNull(work.call().arguments().getFirst());
      return connect(SessionState.CODEC.decode(encoded));
    }
    Connection link = connection;
    if (link == null) {
      return CompletableFuture.failedFuture(
          Failure.failed(
              "a session's connection to the test server is gone, and its state with it"));
    }
    if (directions.action == Directions.Action.DISCONNECT) {
      return link.terminate().thenApply(_ -> Exchange.NOTHING);
    }
    if (directions.action == Directions.Action.NOTHING
        && directions.flags.isEmpty()
        && directions.rollBackTo.isEmpty()) {
      return CompletableFuture.completedFuture(Exchange.NOTHING);
    }
    var result = new Result(directions.sortColumns, directions.rowOrder.length > 0, UNHEARD);
    open(link, directions, result);
    act(link, work, directions, result);
    if (!directions.rollBackTo.isEmpty()) {
      link.send("ROLLBACK TO " + Database.quote(directions.rollBackTo), List.of(), UNHEARD);
    }
    return link.finish(result::noteError)
        .thenCompose(_ -> judgeOrder(link, work, directions, result))
        .thenCompose(outcome -> conclude(link, directions, work.expected(), outcome, result));
  }

  @Override
  public void close() {
    closed = true;
    attempt.closed(this);
    if (connection != null) {
      connection.close();
    }
  }

  private CompletableFuture<Outcome> connect(SessionState captured) {
    state = captured;
    return Futures.retry(
            env, CONNECT_PATIENCE, () -> attempt.logIn(captured).thenApply(Connection::new))
        .thenCompose(
            link -> {
              connection = link;
              if (closed) {
                link.close();
              }
              return setUp(link, SessionSetup.statements(captured));
            });
  }

  private CompletableFuture<Outcome> setUp(Connection link, List<String> statements) {
    if (statements.isEmpty()) {
      return CompletableFuture.completedFuture(Exchange.NOTHING);
    }
    var result = new Result(List.of(), false, UNHEARD);
    statements.forEach(text -> link.send(text, List.of(), result::noteError));
    return link.finish(result::noteError)
        .thenApply(
            _ -> {
              if (result.error != null) {
                throw Failure.failed(
                    "a session's user or settings could not be taken on: "
                        + new String(result.error.sample(), UTF_8));
              }
              return Exchange.NOTHING;
            });
  }

  private static void open(Connection link, Directions directions, Result result) {
    if (directions.is(Directions.Flag.BEGIN_READ_COMMITTED)) {
      link.send("BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE", List.of(), result::noteError);
    } else if (directions.is(Directions.Flag.BEGIN_REPEATABLE_READ)) {
      link.send("BEGIN ISOLATION LEVEL REPEATABLE READ, READ WRITE", List.of(), result::noteError);
    }
    if (directions.is(Directions.Flag.GUARD)) {
      link.send("SAVEPOINT " + Directions.GUARD, List.of(), result::noteError);
    }
    if (directions.is(Directions.Flag.TAKE_SNAPSHOT)) {
      link.send("SELECT", List.of(), result::noteError);
    }
  }

  /**
   * What failed in production ends up failed here too, so that it holds no more locks than then.
   */
  private void act(Connection link, Step.Work work, Directions directions, Result result) {
    switch (directions.action) {
      case RUN -> run(link, work.call(), directions, result);
      case TRY, LAST_TRY -> {
        if (matched == null) {
          runAndUndo(link, work.call(), directions, result);
        }
      }
      case COMMIT -> link.send("COMMIT", List.of(), result::noteCommit);
      case ROLL_BACK -> link.send("ROLLBACK", List.of(), result);
      case CHECK_AND_ROLL_BACK -> {
        link.send(BRIEFLY, List.of(), result::noteError);
        link.send("SET CONSTRAINTS ALL IMMEDIATE", List.of(), result);
        link.sync(UNHEARD);
        link.send("ROLLBACK", List.of(), UNHEARD);
      }
      case FAIL, NOTHING, SKIP, CONNECT, DISCONNECT -> {}
    }
    boolean concludes =
        switch (directions.action) {
          case RUN, LAST_TRY, FAIL -> true;
          default -> false;
        };
    if (concludes && work.expected().failed()) {
      link.send(FAIL, List.of(), directions.action == Directions.Action.FAIL ? result : UNHEARD);
    }
  }

  private void runAndUndo(Connection link, Call call, Directions directions, Result result) {
    link.send("SAVEPOINT reprise_try", List.of(), result::noteError);
    link.send(BRIEFLY, List.of(), result::noteError);
    run(link, call, directions, result);
    link.sync(UNHEARD);
    link.send("ROLLBACK TO reprise_try", List.of(), UNHEARD);
    link.send("RELEASE reprise_try", List.of(), UNHEARD);
  }

  private void run(Connection link, Call call, Directions directions, Result result) {
    if (directions.now != 0) {
      String now = Instant.EPOCH.plus(directions.now, ChronoUnit.MICROS).toString();
      link.send(SET_CLOCK, List.of(now), result::noteError);
    }
    for (Values.Given given : directions.given) {
      String values = String.join("\u001F", given.values());
      link.send(
          GIVE,
          Stream.of(given.relation(), given.column(), values).map(SessionSetup::bytea).toList(),
          result::noteError);
    }
    Attempt.Shape shape = attempt.shapeOf(call.statement());
    var sql =
        new Sql(
            Template.splice(shape.statement(), call.arguments()),
            directions.is(Directions.Flag.FOREIGN_TEXT));
    link.send(sql, attempt.typesOf(call.statement()), call, directions, result);
    result.resetsUser = shape.resetsUser();
    if (shape.copiesIn()) {
      link.sendCopy(directions.copyData);
    }
    if (shape.setsByName() && mentionsTimeout(call)) {
      attempt.resets().forEach(reset -> link.send(reset, List.of(), UNHEARD));
    }
  }

  private static boolean mentionsTimeout(Call call) {
    return Stream.concat(
            Stream.of(call.statement().text()),
            call.arguments().stream().filter(Objects::nonNull).map(it -> new String(it, UTF_8)))
        .anyMatch(text -> text.contains("_timeout"));
  }

  /** The step is not over yet, so a second query sees the rows that the first saw. */
  private CompletableFuture<Outcome> judgeOrder(
      Connection link, Step.Work work, Directions directions, Result result) {
    Outcome outcome = result.outcome(work.expected());
    byte[] order = result.digest.rowOrder();
    if (Arrays.equals(order, directions.rowOrder) || !outcome.sameResultAs(work.expected())) {
      return CompletableFuture.completedFuture(outcome);
    }
    Statement sorted = work.call().statement();
    Optional<String> query = OrderBy.tieQuery(Tokens.of(sorted.text()), result.columns);
    if (query.isEmpty() || !directions.is(Directions.Flag.REPEATABLE)) {
      return CompletableFuture.completedFuture(outcome.undecided());
    }
    var counting =
        new Statement(
            query.get(),
            sorted.inline(),
            sorted.parameterTypes(),
            sorted.parameterFormats(),
            List.of(),
            List.of());
    var call = new Call(counting, work.call().arguments(), work.call().context());
    var ties = new Ties(directions.rowOrder, order, outcome);
    var answer = new Result(List.of(), false, ties);
    if (link.isIdle()) {
      run(link, call, directions, answer);
    } else {
      runAndUndo(link, call, directions, answer);
    }
    return link.finish(UNHEARD).thenApply(_ -> ties.verdict());
  }

  private CompletableFuture<Outcome> conclude(
      Connection link, Directions directions, Outcome expected, Outcome outcome, Result result) {
    switch (directions.action) {
      case TRY, LAST_TRY -> {
        outcome = matched != null ? matched : outcome;
        boolean more = directions.action == Directions.Action.TRY;
        matched = more && outcome.sameResultAs(expected) ? outcome : null;
      }
      case SKIP -> outcome = OutcomeBuilder.failed("0A000", "this statement is not replayed", 0);
      default -> {}
    }
    if (result.tag.equals("DEALLOCATE ALL") || result.tag.equals("DISCARD ALL")) {
      link.forgetPrepared();
    }
    if (result.resetsUser && !outcome.failed() && state != null) {
      Outcome reset = outcome;
      return setUp(link, SessionSetup.login(state)).thenApply(_ -> reset);
    }
    return CompletableFuture.completedFuture(outcome);
  }

  /** Gathers a step's outcome. The first error counts, also one from what the replay sent ahead. */
  private final class Result implements Pipe.Listener {
    private final ResultDigest digest;
    private final long started = env.nanoTime();
    private @Nullable Outcome error;
    private final Pipe.Listener next;
    private List<Backend.Column> columns = List.of();
    private String tag = "";
    private boolean resetsUser;

    Result(List<Integer> sortColumns, boolean listsRows, Pipe.Listener next) {
      digest = new ResultDigest(sortColumns, listsRows);
      this.next = next;
    }

    @Override
    public void reply(Frame frame) {
      noteError(frame);
      digest.add(frame);
      next.reply(frame);
      if (frame.type() == 'C') {
        tag = Fields.string(frame.body());
      } else if (frame.type() == 'T') {
        columns = ((Backend.RowDescription) Backend.parse(frame)).columns();
      }
    }

    void noteError(Frame frame) {
      if (frame.type() == 'E' && error == null) {
        error = ResultDigest.failure(frame, micros());
      }
    }

    void noteCommit(Frame frame) {
      reply(frame);
      if (tag.equals("ROLLBACK") && error == null) {
        error = OutcomeBuilder.failed("25P02", "an earlier statement had failed", micros());
      }
    }

    Outcome outcome(Outcome captured) {
      return error != null ? error : digest.outcomeBeside(captured, micros());
    }

    private long micros() {
      return (env.nanoTime() - started) / 1000;
    }
  }
}
