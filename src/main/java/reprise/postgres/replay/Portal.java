package reprise.postgres.replay;

import java.util.concurrent.CompletableFuture;
import reprise.model.Outcome;

/**
 * A query that has been bound and not run. It keeps its snapshot until its transaction ends.
 *
 * @param outcome that of the Bind. If it failed, the transaction is whole and there is no portal.
 */
record Portal(String name, Description description, Outcome outcome) {
  /** Sends the current step's statement. */
  interface Runner {
    CompletableFuture<Outcome> run(Answer answer);
  }

  static CompletableFuture<Portal> bind(String name, Directions directions, Runner runner) {
    var answer = new Answer(directions);
    answer.provisional = true;
    answer.portal = name;
    answer.onlyBinds = true;
    return runner
        .run(answer)
        .thenApply(
            outcome -> {
              directions.noteSent();
              return new Portal(name, answer.description, outcome);
            });
  }

  /** Has the statement that gets this answer run in the portal. */
  void give(Answer answer) {
    answer.portal = name;
    answer.description = description;
    answer.bound = true;
    answer.earlierMicros = outcome.micros();
  }
}
