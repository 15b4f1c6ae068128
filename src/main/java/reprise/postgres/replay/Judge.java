package reprise.postgres.replay;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.model.Call;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.objects.Effects;
import reprise.postgres.server.Pipe;
import reprise.postgres.text.OrderBy;
import reprise.postgres.text.Tokens;

/**
 * Compares one step's answer with production's.
 *
 * @param text as {@link Shape#meaning} gives it
 */
record Judge(
    Attempt attempt,
    Connection link,
    long position,
    Step.Work work,
    Directions directions,
    Answer answer,
    String text) {
  /** Whether it may have to send a query of its own before the session's next step. */
  static boolean mayAskAgain(Directions directions) {
    return directions.rowOrder.length > 0;
  }

  /** Gives an outcome that differs from production's if anything in the answer does. */
  CompletableFuture<Outcome> compare(Outcome outcome) {
    return judgeError(outcome)
        .thenApply(it -> answer.description.judge(work, directions, it, attempt.ticket.types()))
        .thenCompose(this::judgeOrder);
  }

  /** Marks the step's last outcome as undecided if a doubt explains how it differs. */
  CompletableFuture<Outcome> excuse(Outcome outcome) {
    return attempt.judgeRace(directions.race, work.expected(), outcome);
  }

  /** A capture from an earlier release has not marked all that may meet a bad row. */
  private CompletableFuture<Outcome> judgeError(Outcome outcome) {
    Set<String> changed = attempt.ticket.changedCode();
    if (!RowErrors.mayExplain(work, outcome, answer, changed)) {
      return CompletableFuture.completedFuture(outcome);
    }
    boolean stoodAlone = answer.alone && link.isIdle();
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

  /** The step is not over yet, so a second query sees the rows that the first saw. */
  private CompletableFuture<Outcome> judgeOrder(Outcome outcome) {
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
    var counted = new Answer(ties);
    var sender = new Sender(attempt, link, directions);
    if (link.isIdle()) {
      sender.run(call, counted);
    } else {
      sender.runAndUndo(call, counted);
    }
    return link.finish(Pipe.UNHEARD).answered.thenApply(_ -> ties.verdict());
  }
}
