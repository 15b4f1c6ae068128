package reprise.postgres.replay.execute;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.plan.format.Step;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.CopyData;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.replay.compare.Mending;
import reprise.postgres.replay.compare.RowFunctions;
import reprise.postgres.sql.text.Sql;
import reprise.postgres.sql.text.Verb;

/** Turns one step's directions into messages on its session's connection. */
public record Sender(ReplayAttempt attempt, ReplayConnection link, Directions directions) {
  private static final Pipe.Listener UNHEARD = _ -> {};

  /** Frees all of a transaction's locks, and leaves the session in a block. */
  static final String FREE_ALL = "ROLLBACK AND CHAIN";

  private static final String TRY = "reprise_try";

  /** No later try in a failed transaction may roll back to a savepoint that was kept. */
  private static final String KEPT_TRY = "reprise_take";

  /** SET LOCAL in a block of code, or set_config's last argument as a literal, text or a byte. */
  private static final Pattern LOCALLY = Pattern.compile("(?m)\\b(true|local)\\b|^[t\\x01]$");

  private static final String FAIL = "SELECT 'this statement failed in production'::int";

  /** A deadlock, a serialization failure, a lock that was not free, and a cancel or timeout. */
  private static final Set<String> INTERRUPTIONS = Set.of("40P01", "40001", "55P03", "57014");

  /** Less than the {@link Watchdog} allows any statement. */
  private static final String LIMIT_PLANNING = "SET LOCAL statement_timeout = 200";

  /**
   * @param matched whether an earlier try of the statement gave production's result
   */
  RoundTrip send(Step.Work work, ReplayShape shape, Answer answer, boolean matched) {
    link.keepsOwnStatements &= !directions.is(Directions.Flag.MAY_DEALLOCATE);
    if (directions.action == Directions.Action.TWO_PHASE
        || (answer.onBound == null && isSimpleQuery(work, shape))) {
      if (directions.is(Directions.Flag.BEGIN_READ_COMMITTED)
          || directions.is(Directions.Flag.BEGIN_REPEATABLE_READ)) {
        open(answer);
        link.sync(UNHEARD);
      }
      // Its replies do not tell planning from running.
      answer.bound = true;
      return link.query(sql(work.call()), answer);
    }
    if (answer.mending != null) {
      // The rest went with beginMended.
      sendStatement(work.call(), answer);
      return link.finish(answer::noteError);
    }
    open(answer);
    if (answer.onlyBinds) {
      runUnlessItFails(work.call(), answer);
    } else {
      act(work, shape, answer, matched);
    }
    if (!directions.rollBackTo.isEmpty()) {
      link.send("ROLLBACK TO " + Database.quote(directions.rollBackTo), List.of(), UNHEARD);
    }
    return link.finish(answer::noteError);
  }

  /** Sends all that comes before a statement that may need mending. */
  CompletableFuture<Long> beginMended(Mending mending, Answer answer) {
    open(answer);
    beginTry(answer);
    giveValues(answer);
    return mending.beforeStatement(answer);
  }

  /** Whether the step is one statement that needs nothing of the extended protocol. */
  private boolean isSimpleQuery(Step.Work work, ReplayShape shape) {
    return link.unready.isEmpty()
        && directions.onlyRuns()
        && !work.expected().failed()
        && !shape.needsAnswer
        && !shape.setsByName
        && shape.amendments.isEmpty()
        && !shape.resetsAll
        && !setsOwnSetting(shape)
        && (shape.inline || work.call().arguments().isEmpty())
        && !work.call().statement().resultFormats().contains(1);
  }

  private Sql sql(Call call) {
    return new Sql(
        link.portals.translate(attempt.shapes.text(call, directions)),
        directions.is(Directions.Flag.FOREIGN_TEXT));
  }

  /** Has a statement parsed and described. Its lock may be one that production's waited for. */
  public RoundTrip prepare(Call call, Answer answer) {
    begin("READ COMMITTED", answer);
    link.waitBriefly(answer::noteError);
    link.describe(sql(call), attempt.typesOf(call.statement(), directions), answer);
    link.sync(UNHEARD);
    link.send("ROLLBACK", List.of(), UNHEARD);
    return link.finish(UNHEARD);
  }

  private void open(Answer answer) {
    if (directions.is(Directions.Flag.BEGIN_READ_COMMITTED)) {
      begin("READ COMMITTED", answer);
    } else if (directions.is(Directions.Flag.BEGIN_REPEATABLE_READ)) {
      begin("REPEATABLE READ", answer);
    }
    if (directions.is(Directions.Flag.GUARD)) {
      link.send("SAVEPOINT " + Directions.GUARD, List.of(), answer::noteError);
    }
    if (directions.is(Directions.Flag.TAKE_SNAPSHOT)) {
      link.send("SELECT", List.of(), answer::noteError);
    }
  }

  private void begin(String isolation, Answer answer) {
    link.send(
        "BEGIN ISOLATION LEVEL " + isolation + " " + directions.accessMode.sql,
        List.of(),
        answer::noteError);
  }

  /**
   * What failed in production ends up failed here too, so that it holds no more locks than then.
   */
  private void act(Step.Work work, ReplayShape shape, Answer answer, boolean matched) {
    switch (directions.action) {
      case RUN -> {
        if (setsOwnSetting(shape) && !work.expected().failed()) {
          String name = Objects.requireNonNull(shape.setting).name();
          link.send("SET " + name + " TO DEFAULT", List.of(), answer);
        } else if (directions.is(Directions.Flag.UNDONE)) {
          runUnlessItFails(work.call(), answer);
        } else {
          run(work.call(), answer);
        }
      }
      case TRY, LAST_TRY -> {
        if (mayStay(work) && staysUnlessItFails(shape, answer)) {
          runUnlessItFails(work.call(), answer);
        } else if (mayStay(work)) {
          beginTry(answer);
          run(work.call(), answer);
        } else if (!matched) {
          runAndUndo(work.call(), answer);
        }
      }
      case COMMIT -> link.send("COMMIT", List.of(), answer::noteCommit);
      case ROLL_BACK -> link.send("ROLLBACK", List.of(), answer);
      case CHECK_AND_ROLL_BACK -> {
        link.waitBriefly(answer::noteError);
        link.send("SET CONSTRAINTS ALL IMMEDIATE", List.of(), answer);
        link.send("CALL reprise.run_held_cursors()", List.of(), answer);
        link.sync(UNHEARD);
        link.send("ROLLBACK", List.of(), UNHEARD);
      }
      case NOTHING -> {
        if (shape.lockCheck != null) {
          link.send("SAVEPOINT " + savepoint(answer), List.of(), answer::noteError);
          link.send(
              new Sql(shape.lockCheck, directions.is(Directions.Flag.FOREIGN_TEXT)),
              List.of(),
              answer);
          link.sync(UNHEARD);
          undoTry(answer);
        }
      }
      case FAIL -> {
        if (!attempt.ticket.unchanged()
            && INTERRUPTIONS.contains(work.expected().sqlState())
            && shape.canBeExplained) {
          plan(work.call(), answer);
        }
      }
      case APPLY ->
          RowFunctions.apply(
              attempt, link, RowFunctions.Origin.BYPASS, directions.edits, answer::noteError);
      case SKIP, CONNECT, DISCONNECT, PREPARE, TWO_PHASE -> {}
    }
    boolean concludes =
        switch (directions.action) {
          case RUN, LAST_TRY, FAIL, SKIP -> true;
          default -> false;
        };
    if (concludes && work.expected().failed()) {
      if (directions.is(Directions.Flag.FREES_SEQUENCES)) {
        link.sync(UNHEARD);
        link.send(FREE_ALL, List.of(), UNHEARD);
      }
      link.send(FAIL, List.of(), directions.action == Directions.Action.FAIL ? answer : UNHEARD);
    }
  }

  /**
   * Finds whether the server would refuse a statement, without running it. What interrupted it may
   * still hold its locks, or may have been its planning, so this gives up soon.
   */
  private void plan(Call call, Answer answer) {
    Statement explain = call.statement().withText("EXPLAIN " + call.statement().text(), List.of());
    var plainly = new Directions(Directions.Action.RUN);
    plainly.described.keptParameters = directions.described.keptParameters;
    Stream.of(Directions.Flag.FOREIGN_TEXT, Directions.Flag.AGED_TYPES)
        .filter(directions::is)
        .forEach(plainly.flags::add);
    link.waitBriefly(UNHEARD);
    link.send(LIMIT_PLANNING, List.of(), UNHEARD);
    new Sender(attempt, link, plainly)
        .run(new Call(explain, call.arguments(), call.context()), new Answer(answer::noteRefusal));
  }

  private boolean setsOwnSetting(ReplayShape shape) {
    return shape.setting != null
        && shape.setting.value().isPresent()
        && attempt.ticket.settings().contains(shape.setting.name());
  }

  /** Undoing a statement that succeeded would hide what changed code has begun to write. */
  private boolean mayStay(Step.Work work) {
    return directions.action == Directions.Action.LAST_TRY
        && !work.expected().failed()
        && !directions.is(Directions.Flag.NEVER_STAYS);
  }

  private boolean staysUnlessItFails(ReplayShape shape, Answer answer) {
    return shape.verb == Verb.QUERY
        && answer.mending == null
        && !directions.is(Directions.Flag.CHOOSES_ROWS);
  }

  /**
   * Ends any other last try. It stays only if it locked and changed the rows that production's did.
   */
  CompletableFuture<Outcome> endTry(
      Step.Work work, ReplayShape shape, Answer answer, Outcome outcome) {
    if (answer.onlyBinds || !mayStay(work) || staysUnlessItFails(shape, answer)) {
      return CompletableFuture.completedFuture(outcome);
    }
    answer.misordered =
        answer.provisional
            && outcome.sameResultAs(work.expected())
            && !answer.hasOrderOf(directions);
    boolean fits =
        !(outcome.failed() || answer.misordered)
            && (outcome.sameResultAs(work.expected())
                || !directions.is(Directions.Flag.CHOOSES_ROWS));
    Mending mending = answer.mending;
    return (mending == null
            ? CompletableFuture.completedFuture(outcome.rowCount() == work.expected().rowCount())
            : mending.hasProductionsRows(fits ? answer.totals : null))
        .thenCompose(
            sameRows -> {
              answer.undone = mending == null && !(fits && sameRows);
              answer.provisional &= !(fits && sameRows);
              boolean givesUp =
                  directions.is(Directions.Flag.GIVES_UP_LOCKS)
                      && (!answer.portal.isEmpty() || directions.is(Directions.Flag.PLACES_A_READ));
              return endTry(
                  answer, fits && sameRows && !givesUp, answer.provisional ? null : mending);
            })
        .thenApply(_ -> outcome);
  }

  private CompletableFuture<Long> endTry(Answer answer, boolean keep, @Nullable Mending mending) {
    if (keep) {
      keepTry(answer);
    } else {
      undoTry(answer);
    }
    if (mending != null) {
      mending.conclude(keep);
    }
    CompletableFuture<Long> ended = link.finishOwn(UNHEARD, false).answered;
    // It has its locks already, so nothing need wait for the savepoint's release.
    return keep && mending == null ? CompletableFuture.completedFuture(0L) : ended;
  }

  public void runAndUndo(Call call, Answer answer) {
    beginTry(answer);
    run(call, answer);
    link.sync(UNHEARD);
    undoTry(answer);
  }

  /** An error skips to the Sync. Without one, the savepoint that is rolled back is an empty one. */
  public void runUnlessItFails(Call call, Answer answer) {
    beginTry(answer);
    run(call, answer);
    keepTry(answer);
    link.send("SAVEPOINT " + savepoint(answer), List.of(), UNHEARD);
    link.sync(UNHEARD);
    undoTry(answer);
  }

  private String savepoint(Answer answer) {
    return keepsSavepoint(answer) ? KEPT_TRY : TRY;
  }

  private boolean keepsSavepoint(Answer answer) {
    return directions.is(Directions.Flag.KEEPS_SAVEPOINT) && !answer.onlyBinds;
  }

  private void beginTry(Answer answer) {
    link.send("SAVEPOINT " + savepoint(answer), List.of(), answer::noteError);
    if (!directions.is(Directions.Flag.UNDONE)) {
      link.waitBriefly(answer::noteError);
    }
  }

  private void keepTry(Answer answer) {
    if (!keepsSavepoint(answer)) {
      link.send("RELEASE " + TRY, List.of(), UNHEARD);
    }
    if (!directions.is(Directions.Flag.UNDONE)) {
      link.send("SET LOCAL lock_timeout TO DEFAULT", List.of(), UNHEARD);
    }
  }

  private void undoTry(Answer answer) {
    link.send("ROLLBACK TO " + savepoint(answer), List.of(), UNHEARD);
    link.send("RELEASE " + savepoint(answer), List.of(), UNHEARD);
  }

  public void run(Call call, Answer answer) {
    giveValues(answer);
    sendStatement(call, answer);
  }

  private void giveValues(Answer answer) {
    GivenValues.send(link, directions, attempt.ticket.databaseName().setter(), answer::noteError);
  }

  private void sendStatement(Call call, Answer answer) {
    ReplayShape shape = attempt.shapeOf(call.statement());
    List<Integer> declared =
        attempt.infersApart(call.statement(), directions)
            ? attempt.translate(call.statement().parameterTypes())
            : null;
    amend(shape.amendments.before(), answer);
    link.send(sql(call), typesOf(call.statement()), declared, call, directions, answer);
    amend(shape.amendments.after(), answer);
    answer.resetsUser = shape.resetsUser;
    if (shape.verb == Verb.COPY) {
      link.sendCopy(CopyData.decode(directions.inputs.copyData), attempt::copyPiece);
    }
    GivenValues.takeBack(link, directions, attempt.ticket.databaseName().setter());
    if (shape.resetsAll) {
      GivenValues.restoreClock(link);
    }
    if (shape.setsByName) {
      takeBackTimeouts(call);
    }
  }

  private void amend(String command, Answer answer) {
    if (!command.isEmpty()) {
      link.send(
          new Sql(command, directions.is(Directions.Flag.FOREIGN_TEXT)),
          List.of(),
          answer::noteError);
    }
  }

  private List<Integer> typesOf(Statement statement) {
    List<Integer> first =
        directions.is(Directions.Flag.AGED_TYPES) && directions.described.keptParameters.isEmpty()
            ? link.firstTypes.get(new ReplayConnection.Parsed(statement))
            : null;
    return first != null ? first : attempt.typesOf(statement, directions);
  }

  /** Code has set them for real, so the server can say to what. */
  private void takeBackTimeouts(Call call) {
    String words =
        Stream.concat(
                Stream.of(call.statement().text()),
                call.arguments().stream().filter(Objects::nonNull).map(it -> new String(it, UTF_8)))
            .collect(Collectors.joining("\n"))
            .toLowerCase(Locale.ROOT);
    for (String name : attempt.ticket.settings()) {
      if (words.contains(name)) {
        boolean local = LOCALLY.matcher(words).find();
        link.send("SHOW " + name, List.of(), frame -> noteTimeout(name, frame, local));
        link.send("RESET " + name, List.of(), UNHEARD);
      }
    }
  }

  private void noteTimeout(String name, Frame frame, boolean local) {
    if (frame.type() == 'D') {
      link.timeouts.set(name, new String(Fields.values(frame.body()).getFirst(), UTF_8), local);
    }
  }
}
