package reprise.postgres.replay.execute;

import java.util.concurrent.CompletableFuture;
import reprise.model.Outcome;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.replay.compare.StatementDescription;

/**
 * A query that has been bound and not run. It keeps its snapshot until its transaction ends.
 *
 * @param outcome that of the Bind. If it failed, the transaction is whole and there is no portal.
 */
public record BoundQuery(String name, StatementDescription description, Outcome outcome) {
  /** Sends the current step's statement. */
  public interface Runner {
    CompletableFuture<Outcome> run(Answer answer);
  }

  public static CompletableFuture<BoundQuery> bind(
      String name, Directions directions, Runner runner) {
    var answer = new Answer(directions);
    answer.provisional = true;
    answer.portal = name;
    answer.onlyBinds = true;
    return runner
        .run(answer)
        .thenApply(
            outcome -> {
              directions.noteSent();
              return new BoundQuery(name, answer.description, outcome);
            });
  }

  /** Has the statement that gets this answer run in the portal. */
  public void give(Answer answer) {
    answer.portal = name;
    answer.description = description;
    answer.bound = true;
    answer.earlierMicros = outcome.micros();
  }
}
