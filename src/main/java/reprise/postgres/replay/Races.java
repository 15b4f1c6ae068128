package reprise.postgres.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import reprise.model.Outcome;
import reprise.run.Runs;

/** Judges the writes that raced in production, and the requests that depend on them. */
final class Races {
  /** A write may have come out otherwise than in production. */
  private static final String LOST = "race-lost";

  /** Such a write, or a request after one, gave another result. */
  private static final String DIFFERED = "race-differed";

  /** A whole run showed no difference. The plan fixes each race's order, so no other run need. */
  private static final String SETTLED = "races-settled";

  private final SharedNotes notes;

  Races(Runs runs, String run) {
    notes = new SharedNotes(runs, run);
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
          ? notes.add(LOST).thenApply(_ -> outcome)
          : completedFuture(outcome);
    }
    CompletableFuture<Boolean> lost =
        race == Directions.Race.AFTER ? isLost() : notes.add(LOST).thenApply(_ -> true);
    return lost.thenCombine(
        notes.add(DIFFERED), (excused, _) -> excused ? outcome.undecided() : outcome);
  }

  CompletableFuture<Boolean> isLost() {
    return notes.has(LOST);
  }

  /** Ends a run that left the tables of the races as production did. Tells if that settles them. */
  CompletableFuture<Boolean> settle() {
    return notes
        .has(DIFFERED)
        .thenCompose(
            differed ->
                differed ? completedFuture(false) : notes.add(SETTLED).thenApply(_ -> true));
  }
}
