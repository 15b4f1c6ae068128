package reprise.postgres.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import reprise.model.Call;
import reprise.plan.format.Step;
import reprise.postgres.objects.Values;
import reprise.postgres.raw.CopyData;
import reprise.postgres.server.Database;
import reprise.postgres.server.Pipe;
import reprise.postgres.text.Sql;

/** Turns one step's directions into messages on its session's connection. */
record Sender(Attempt attempt, Connection link, Directions directions) {
  private static final Pipe.Listener UNHEARD = _ -> {};
  private static final String SET_CLOCK = "SELECT pg_catalog.set_config('reprise.now', $1, true)";
  private static final String GIVE =
      """
      SELECT pg_catalog.set_config(reprise.slot(relation, pg_catalog.convert_from($2, 'UTF8')),
        pg_catalog.convert_from($3, 'UTF8'), true)
      FROM pg_catalog.to_regclass(pg_catalog.convert_from($1, 'UTF8')) AS relation
      WHERE relation IS NOT NULL
      """;
  private static final String FAIL = "SELECT 'this statement failed in production'::int";

  /**
   * @param matched whether an earlier try of the statement gave production's result
   */
  Batch send(Step.Work work, Shape shape, Answer answer, boolean matched) {
    if (isSimpleQuery(work, shape)) {
      // Its replies do not tell planning from running.
      answer.bound = true;
      return link.query(sql(shape, work.call()), answer);
    }
    open(answer);
    act(work, answer, matched);
    if (!directions.rollBackTo.isEmpty()) {
      link.send("ROLLBACK TO " + Database.quote(directions.rollBackTo), List.of(), UNHEARD);
    }
    return link.finish(answer::noteError);
  }

  /** Whether the step is one statement that needs nothing of the extended protocol. */
  private boolean isSimpleQuery(Step.Work work, Shape shape) {
    return directions.onlyRuns()
        && !work.expected().failed()
        && !shape.needsAnswer
        && !shape.setsByName
        && (shape.inline || work.call().arguments().isEmpty())
        && !work.call().statement().resultFormats().contains(1);
  }

  private Sql sql(Shape shape, Call call) {
    return new Sql(shape.text.apply(call.arguments()), directions.is(Directions.Flag.FOREIGN_TEXT));
  }

  private void open(Answer answer) {
    if (directions.is(Directions.Flag.BEGIN_READ_COMMITTED)) {
      link.send("BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE", List.of(), answer::noteError);
    } else if (directions.is(Directions.Flag.BEGIN_REPEATABLE_READ)) {
      link.send("BEGIN ISOLATION LEVEL REPEATABLE READ, READ WRITE", List.of(), answer::noteError);
    }
    if (directions.is(Directions.Flag.GUARD)) {
      link.send("SAVEPOINT " + Directions.GUARD, List.of(), answer::noteError);
    }
    if (directions.is(Directions.Flag.TAKE_SNAPSHOT)) {
      link.send("SELECT", List.of(), answer::noteError);
    }
  }

  /**
   * What failed in production ends up failed here too, so that it holds no more locks than then.
   */
  private void act(Step.Work work, Answer answer, boolean matched) {
    switch (directions.action) {
      case RUN -> {
        if (directions.is(Directions.Flag.UNDONE)) {
          runAndUndo(work.call(), answer);
        } else {
          run(work.call(), answer);
        }
      }
      case TRY, LAST_TRY -> {
        if (!matched) {
          runAndUndo(work.call(), answer);
        }
      }
      case COMMIT -> link.send("COMMIT", List.of(), answer::noteCommit);
      case ROLL_BACK -> link.send("ROLLBACK", List.of(), answer);
      case CHECK_AND_ROLL_BACK -> {
        link.waitBriefly(answer::noteError);
        link.send("SET CONSTRAINTS ALL IMMEDIATE", List.of(), answer);
        link.sync(UNHEARD);
        link.send("ROLLBACK", List.of(), UNHEARD);
      }
      case FAIL, NOTHING, SKIP, CONNECT, DISCONNECT -> {}
    }
    boolean concludes =
        switch (directions.action) {
          case RUN, LAST_TRY, FAIL, SKIP -> true;
          default -> false;
        };
    if (concludes && work.expected().failed()) {
      link.send(FAIL, List.of(), directions.action == Directions.Action.FAIL ? answer : UNHEARD);
    }
  }

  void runAndUndo(Call call, Answer answer) {
    link.send("SAVEPOINT reprise_try", List.of(), answer::noteError);
    if (!directions.is(Directions.Flag.UNDONE)) {
      link.waitBriefly(answer::noteError);
    }
    run(call, answer);
    link.sync(UNHEARD);
    link.send("ROLLBACK TO reprise_try", List.of(), UNHEARD);
    link.send("RELEASE reprise_try", List.of(), UNHEARD);
  }

  void run(Call call, Answer answer) {
    if (directions.now != 0) {
      String now = Instant.EPOCH.plus(directions.now, ChronoUnit.MICROS).toString();
      link.send(SET_CLOCK, List.of(now), answer::noteError);
    }
    for (Values.Given given : directions.given) {
      String values = String.join("\u001F", given.values());
      link.send(
          GIVE,
          Stream.of(given.relation(), given.column(), values).map(SessionSetup::bytea).toList(),
          answer::noteError);
    }
    Shape shape = attempt.shapeOf(call.statement());
    link.send(sql(shape, call), attempt.typesOf(call.statement()), call, directions, answer);
    answer.resetsUser = shape.resetsUser;
    if (shape.copiesIn) {
      link.sendCopy(CopyData.decode(directions.copyData), attempt::copyPiece);
    }
    if (shape.setsByName && mentionsTimeout(call)) {
      attempt.resets().forEach(reset -> link.send(reset, List.of(), UNHEARD));
    }
  }

  private static boolean mentionsTimeout(Call call) {
    return Stream.concat(
            Stream.of(call.statement().text()),
            call.arguments().stream().filter(Objects::nonNull).map(it -> new String(it, UTF_8)))
        .anyMatch(text -> text.contains("_timeout"));
  }
}
