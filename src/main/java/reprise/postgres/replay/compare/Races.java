package reprise.postgres.replay.compare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import reprise.model.Outcome;
import reprise.postgres.directions.Directions;
import reprise.postgres.directions.Directions.Race;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.SharedNotes;
import reprise.postgres.state.describe.Needs;
import reprise.run.Runs;

/**
 * Judges the writes that raced in production, and the requests that depend on them. A set of races
 * is a mask of {@link Needs.Causes}, and each note on the run ends with one.
 */
public final class Races {
  /** A write may have come out otherwise than in production. */
  private static final String LOST = "race-lost";

  /** Such a write, or a request after one, gave another result. */
  private static final String DIFFERED = "race-differed";

  /** A whole run showed no difference. The plan fixes each race's order, so no other run need. */
  private static final String SETTLED = "races-settled";

  private final Runs runs;
  private final String run;
  private final SharedNotes notes;
  private final long settled;
  private long knownLost;

  public Races(Runs runs, ReplayAttempt.Ticket ticket) {
    this.runs = runs;
    run = ticket.run();
    settled = ticket.settledRaces();
    notes = new SharedNotes(runs, run);
  }

  /** Those that an ordered run of the capture has shown to do no harm. */
  public static CompletableFuture<Long> settled(Runs runs, String captureFolder) {
    var all = new AtomicLong();
    return runs.any(
            captureFolder,
            info ->
                info.unordered()
                    ? completedFuture(false)
                    : read(runs, info.run(), SETTLED)
                        .thenApply(races -> all.accumulateAndGet(races, (a, b) -> a | b) != 0))
        .thenApply(_ -> all.get());
  }

  /** Whether a step depends on one that is not settled. */
  public boolean reach(Directions directions) {
    return (directions.races & ~settled) != 0;
  }

  public CompletableFuture<Outcome> judge(
      Race race, Directions directions, Outcome expected, Outcome outcome) {
    long own = race == Race.AFTER ? 0 : directions.ownRace & ~settled;
    if (outcome.sameResultAs(expected)) {
      return race == Race.UNSEEN && own != 0
          ? add(LOST, own).thenApply(_ -> outcome)
          : completedFuture(outcome);
    }
    long open = directions.races & ~settled;
    CompletableFuture<Boolean> excused =
        own != 0 && mayBeLost(race, expected, outcome)
            ? add(LOST, own).thenApply(_ -> true)
            : (knownLost & open) != 0
                ? completedFuture(true)
                : lost().thenApply(lost -> (lost & open) != 0);
    return excused.thenCombine(
        add(DIFFERED, directions.races), (is, _) -> is ? outcome.undecided() : outcome);
  }

  public CompletableFuture<Long> lost() {
    return read(runs, run, LOST).thenApply(lost -> knownLost |= lost);
  }

  /**
   * Ends a run, and gives those that it settles.
   *
   * @param unproved those whose tables it left otherwise than production, or that no run can settle
   */
  public CompletableFuture<Long> settle(long unproved) {
    return read(runs, run, DIFFERED)
        .thenApply(differed -> ~(differed | unproved))
        .thenCompose(
            races -> races == 0 ? completedFuture(0L) : add(SETTLED, races).thenApply(_ -> races));
  }

  private static boolean mayBeLost(Race race, Outcome expected, Outcome outcome) {
    return race != Race.COUNTED
        || (outcome.failed() && !outcome.isMended())
        || outcome.rowCount() > expected.rowCount();
  }

  private CompletableFuture<?> add(String note, long races) {
    return notes.add(note + "-" + HexFormat.of().toHexDigits(races));
  }

  private static CompletableFuture<Long> read(Runs runs, String run, String note) {
    return runs.notesAfter(run, note).thenApply(Races::union);
  }

  /** The note of an earlier release is about all. */
  private static long union(List<String> endings) {
    return endings.stream()
        .mapToLong(
            it -> it.isEmpty() ? Needs.Causes.ALL : HexFormat.fromHexDigitsToLong(it.substring(1)))
        .reduce(0, (a, b) -> a | b);
  }
}
