package reprise.postgres.replay.compare;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.model.Done;
import reprise.model.Outcome;
import reprise.plan.format.Step;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.change.Errors;
import reprise.postgres.replay.change.Untested;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.run.DriverQueries;
import reprise.runtime.Futures;

/**
 * An answer whose difference a doubt has excused. Accepting its statement covers what chance does
 * to it, so this notes any change that could have done the same.
 *
 * @param text as {@link reprise.postgres.replay.execute.ReplayShape#meaning} gives it
 */
public record ExcusedAnswer(
    ReplayAttempt attempt, Step.Work work, Directions directions, Answer answer, String text) {
  /**
   * Conflicts, locks, cancels, and what follows an earlier failure. No computed value causes them.
   */
  private static final Pattern OF_TIMING = Pattern.compile("40...|55P03|57014|25P02");

  /** Takes any outcome, and gives it back once the note is saved. */
  public CompletableFuture<Outcome> noteChanges(Outcome judged) {
    boolean ran =
        switch (directions.action) {
          case TRY, SKIP, FAIL -> false;
          default -> true;
        };
    return judged.isUndecided() && ran
        ? note(judged.answered()).thenApply(_ -> judged)
        : CompletableFuture.completedFuture(judged);
  }

  private CompletableFuture<Done> note(Outcome actual) {
    Untested untested = attempt.ticket.untested();
    String before = work.expected().sqlState();
    String now = answer.errorFields().getOrDefault('C', "");
    if (now.isEmpty() && Untested.isOwnAnswer(actual)) {
      return Futures.done();
    }
    Optional<String> code = untested.despiteDoubt(text);
    if (code.isPresent()) {
      return attempt.remark(code.get());
    }
    if (now.equals(before)) {
      Optional<String> server =
          untested.serverBehindResult(text).filter(_ -> !asksAboutTheServer());
      return leave(
          "gives another result",
          Stream.concat(server.stream(), untested.dataBehindResult(text).stream())
              .reduce((a, b) -> a + " and " + b));
    }
    return OF_TIMING.matcher(now.isEmpty() ? before : now).matches()
        ? Futures.done()
        : leave(
            now.isEmpty() ? "no longer fails with " + before : "now fails with " + now,
            untested.changeBehindError(text).or(() -> unseenChange(actual)));
  }

  /**
   * What a server tells of itself differs after any change, and is accepted for just that. A doubt
   * that also excuses errors of the schema is of the whole session, whatever the statement asks.
   * Dynamic SQL has the same excuses, though it may ask anything.
   */
  private boolean asksAboutTheServer() {
    return (directions.excuses.contains(Difference.LOOKUP_ERROR)
            && !directions.excuses.contains(Difference.SCHEMA_ERROR)
            && !attempt.ticket.untested().runsUnreadableSql(text))
        || isDriversQuery();
  }

  private boolean isDriversQuery() {
    return DriverQueries.include(work.call().statement().label());
  }

  /** Nobody has reviewed a driver's query, and not every change of rights by hand shows. */
  private Optional<String> unseenChange(Outcome actual) {
    if (isDriversQuery()) {
      return Optional.of("a driver's query is accepted only for its values");
    }
    return Errors.isDenial(actual) && !attempt.ticket.unchanged()
        ? Optional.of("rights may have changed")
        : Optional.empty();
  }

  private CompletableFuture<Done> leave(String how, Optional<String> change) {
    return change.map(it -> attempt.leaveUntested(work, how, it)).orElseGet(Futures::done);
  }
}
