package reprise.postgres.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.Outcome;
import reprise.run.Runs;

/**
 * Judges the writes that raced in production, and the requests that depend on them. Gateways tell
 * each other through notes on the run. A write's step ends only once its note is saved, so all that
 * follows it in the graph finds the note.
 */
final class Races {
  /** A write may have come out otherwise than in production. */
  private static final String LOST = "race-lost";

  /** Such a write, or a request after one, gave another result. */
  private static final String DIFFERED = "race-differed";

  /** A whole run showed no difference. The plan fixes each race's order, so no other run need. */
  private static final String SETTLED = "races-settled";

  private final Runs runs;
  private final String run;
  private final Map<String, CompletableFuture<Done>> noted = new HashMap<>();

  Races(Runs runs, String run) {
    this.runs = runs;
    this.run = run;
  }

  /** Whether an ordered run of the capture has shown that its races do no harm. */
  static CompletableFuture<Boolean> areSettled(Runs runs, String captureFolder) {
    return runs.any(
        captureFolder,
        info -> info.unordered() ? completedFuture(false) : runs.hasNote(info.run(), SETTLED));
  }

  CompletableFuture<Outcome> judge(Directions.Race race, Outcome expected, Outcome outcome) {
    if (outcome.sameResultAs(expected)) {
      return race == Directions.Race.UNSEEN
          ? note(LOST).thenApply(_ -> outcome)
          : completedFuture(outcome);
    }
    CompletableFuture<Boolean> lost =
        race == Directions.Race.AFTER ? isLost() : note(LOST).thenApply(_ -> true);
    return lost.thenCombine(
        note(DIFFERED), (excused, _) -> excused ? outcome.undecided() : outcome);
  }

  CompletableFuture<Boolean> isLost() {
    return noted.containsKey(LOST) ? completedFuture(true) : runs.hasNote(run, LOST);
  }

  /** Ends a run that left the tables of the races as production did. Tells if that settles them. */
  CompletableFuture<Boolean> settle() {
    return runs.hasNote(run, DIFFERED)
        .thenCompose(
            differed -> differed ? completedFuture(false) : note(SETTLED).thenApply(_ -> true));
  }

  private CompletableFuture<Done> note(String note) {
    return noted.compute(
        note,
        (_, saving) ->
            saving == null || saving.isCompletedExceptionally() ? runs.note(run, note) : saving);
  }
}
