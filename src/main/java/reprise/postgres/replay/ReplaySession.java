package reprise.postgres.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.objects.Effects;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.server.Pipe;
import reprise.postgres.text.OrderBy;
import reprise.postgres.text.PreparedTexts;
import reprise.postgres.text.Tokens;
import reprise.replay.ReplayBackend;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Runs one captured session's steps on its own connection, each in at most one round trip. */
final class ReplaySession implements ReplayBackend.Session {
  private static final Duration CONNECT_PATIENCE = Duration.ofSeconds(30);
  private static final Pipe.Listener UNHEARD = _ -> {};

  private final Attempt attempt;
  private final Env env;
  private final ArrayDeque<CompletableFuture<Outcome>> sentAhead = new ArrayDeque<>();
  private @Nullable Connection connection;
  private @Nullable SessionState state;
  private PreparedTexts prepared = new PreparedTexts(List.of());

  /** The try of the current statement that gave production's result. */
  private @Nullable Outcome matched;

  /** That of the last step sent, if another may be sent before it is in. */
  private @Nullable Answer followable;

  /** Whether the next step was kept back, to be timed alone. */
  private boolean keptBack;

  private boolean closed;

  ReplaySession(Attempt attempt, Env env) {
    this.attempt = attempt;
    this.env = env;
  }

  @Override
  public CompletableFuture<Outcome> execute(long position, Step.Work work) {
    if (!sentAhead.isEmpty()) {
      return sentAhead.remove();
    }
    followable = null;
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
    if (directions.isEmpty()) {
      return CompletableFuture.completedFuture(Exchange.NOTHING);
    }
    Shape shape = attempt.shapeOf(work.call().statement());
    boolean alone = keptBack || shape.sampling.nextGoesAlone();
    keptBack = false;
    Answer answer = answerFor(directions);
    followable = alone || needsAnswer(directions, shape) ? null : answer;
    return send(link, position, work, directions, shape, answer);
  }

  @Override
  public boolean sendAhead(long position, Step.Work work) {
    Connection link = connection;
    if (followable == null || link == null || link.isPreparing()) {
      return false;
    }
    Directions directions = Directions.decode(work.call().context());
    if (directions.isEmpty()) {
      return sentAhead.add(CompletableFuture.completedFuture(Exchange.NOTHING));
    }
    Shape shape = attempt.shapeOf(work.call().statement());
    if (needsAnswer(directions, shape)) {
      return false;
    }
    keptBack = shape.sampling.nextGoesAlone();
    if (keptBack) {
      return false;
    }
    followable.alone = false;
    followable = answerFor(directions);
    followable.alone = false;
    return sentAhead.add(send(link, position, work, directions, shape, followable));
  }

  private static boolean needsAnswer(Directions directions, Shape shape) {
    return switch (directions.action) {
      case TRY, LAST_TRY, CONNECT, DISCONNECT -> true;
      default -> shape.needsAnswer || directions.rowOrder.length > 0;
    };
  }

  private static Answer answerFor(Directions directions) {
    return new Answer(directions.sortColumns, directions.rowOrder.length > 0, UNHEARD);
  }

  private CompletableFuture<Outcome> send(
      Connection link,
      long position,
      Step.Work work,
      Directions directions,
      Shape shape,
      Answer answer) {
    String text = shape.meaning(work.call().statement(), prepared);
    try {
      attempt.screen().ifPresent(screen -> screen.apply(position, work, text, directions));
    } catch (Failure lostWrite) {
      followable = null;
      return CompletableFuture.failedFuture(lostWrite);
    }
    Batch batch = new Sender(attempt, link, directions).send(work, shape, answer, matched != null);
    return batch
        .answered
        .thenApply(
            micros -> answer.outcome(work.expected(), shape.sampling.latency(micros, answer.alone)))
        .thenCompose(outcome -> Timeouts.judge(batch, outcome))
        .thenApply(
            outcome -> shape.maintains ? Timeouts.ofMaintenance(outcome, link.isIdle()) : outcome)
        .thenCompose(outcome -> judgeError(position, work, directions, outcome, answer, text))
        .thenApply(
            outcome -> answer.description.judge(work, directions, outcome, attempt.ticket.types()))
        .thenCompose(outcome -> judgeOrder(link, work, directions, outcome, answer))
        .thenCompose(outcome -> conclude(link, directions, work.expected(), outcome, answer))
        .thenCompose(outcome -> attempt.judgeRace(directions.race, work.expected(), outcome));
  }

  /** A capture from an earlier release has not marked all that may meet a bad row. */
  private CompletableFuture<Outcome> judgeError(
      long position,
      Step.Work work,
      Directions directions,
      Outcome outcome,
      Answer answer,
      String text) {
    Set<String> changed = attempt.ticket.changedCode();
    if (!RowErrors.mayExplain(work, outcome, answer, changed)) {
      return CompletableFuture.completedFuture(outcome);
    }
    boolean stoodAlone = answer.alone && Objects.requireNonNull(connection).isIdle();
    return attempt
        .production()
        .thenApply(
            schema -> {
              Effects effects = schema.effects(text);
              if (stoodAlone && !effects.mayWrite()) {
                directions.flags.add(Directions.Flag.LONE_READ);
              }
              return directions.is(Directions.Flag.MAY_MEET_BAD_ROW)
                      || effects.badRows.mayDecide(work.call().statement(), work.expected())
                  ? RowErrors.excuse(position, work, directions, outcome, changed)
                  : outcome;
            });
  }

  @Override
  public void close() {
    closed = true;
    attempt.closed(this);
    if (connection != null) {
      connection.close();
    }
  }

  Stream<Connection> connection() {
    return Stream.ofNullable(connection);
  }

  private CompletableFuture<Outcome> connect(SessionState captured) {
    SessionState whole = captured.user().isEmpty() ? captured.as(attempt.ticket.user()) : captured;
    state = whole;
    prepared = new PreparedTexts(captured.prepared());
    return Futures.retry(
            env,
            CONNECT_PATIENCE,
            () -> attempt.logIn(captured).thenApply(opened -> new Connection(env, opened)))
        .thenCompose(
            link -> {
              connection = link;
              if (closed) {
                link.close();
              }
              return setUp(link, SessionSetup.statements(whole));
            });
  }

  private CompletableFuture<Outcome> setUp(Connection link, List<String> statements) {
    if (statements.isEmpty()) {
      return CompletableFuture.completedFuture(Exchange.NOTHING);
    }
    var answer = new Answer(List.of(), false, UNHEARD);
    statements.forEach(text -> link.send(text, List.of(), answer::noteError));
    return link.finish(answer::noteError)
        .answered
        .thenApply(
            micros -> {
              Outcome outcome = answer.outcome(Exchange.NOTHING, micros);
              if (outcome.failed()) {
                throw Failure.failed(
                    "a session's user or settings could not be taken on: "
                        + new String(outcome.sample(), UTF_8));
              }
              return Exchange.NOTHING;
            });
  }

  /** The step is not over yet, so a second query sees the rows that the first saw. */
  private CompletableFuture<Outcome> judgeOrder(
      Connection link, Step.Work work, Directions directions, Outcome outcome, Answer answer) {
    byte[] order = answer.digest.rowOrder();
    if (Arrays.equals(order, directions.rowOrder) || !outcome.sameResultAs(work.expected())) {
      return CompletableFuture.completedFuture(outcome);
    }
    Statement sorted = work.call().statement();
    Optional<String> query = OrderBy.tieQuery(Tokens.of(sorted.text()), answer.description.columns);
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
    var counted = new Answer(List.of(), false, ties);
    var sender = new Sender(attempt, link, directions);
    if (link.isIdle()) {
      sender.run(call, counted);
    } else {
      sender.runAndUndo(call, counted);
    }
    return link.finish(UNHEARD).answered.thenApply(_ -> ties.verdict());
  }

  private CompletableFuture<Outcome> conclude(
      Connection link, Directions directions, Outcome expected, Outcome outcome, Answer answer) {
    switch (directions.action) {
      case TRY, LAST_TRY -> {
        outcome = matched != null ? matched : outcome;
        boolean more = directions.action == Directions.Action.TRY;
        matched = more && outcome.sameResultAs(expected) ? outcome : null;
      }
      case SKIP ->
          outcome = OutcomeBuilder.failed("0A000", "this statement is not replayed", 0).undecided();
      default -> {}
    }
    if (answer.tag.equals("DEALLOCATE ALL") || answer.tag.equals("DISCARD ALL")) {
      link.forgetPrepared();
    }
    if (answer.resetsUser && !outcome.failed() && state != null) {
      Outcome reset = outcome;
      return setUp(link, SessionSetup.login(state)).thenApply(_ -> reset);
    }
    return CompletableFuture.completedFuture(outcome);
  }
}
