package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.capture.CaptureSource;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;

/**
 * The doubts that stand against a run. They decide whether its differences prove a regression.
 *
 * @param ofRun those that its test database adds
 */
public record OpenDoubts(List<Uncertainty> ofCapture, List<Uncertainty> ofRun) {
  /** A proof is looked for among this many mismatches. */
  private static final int MOST_MISMATCHES = 20_000;

  /** A request in doubt may lock other rows than in production, and so hold up an earlier one. */
  private static final Set<String> HELD_UP = Set.of("55P03", "40P01", "57014");

  /**
   * Once a run on the unchanged base has had no mismatch, no write that the capture may lack makes
   * a difference. A capture that records has none yet.
   */
  public static CompletableFuture<OpenDoubts> of(Runs runs, Manifest capture) {
    CaptureSource.Closing closing = capture.closing();
    List<Uncertainty> doubts = closing == null ? List.of() : closing.with(Uncertainty.Effect.DOUBT);
    return (doubts.isEmpty()
            ? completedFuture(true)
            : new Baselines(runs, capture.folder()).anyClean())
        .thenApply(settled -> new OpenDoubts(settled ? List.of() : doubts, List.of()));
  }

  public OpenDoubts withRun(List<Uncertainty> doubts) {
    return new OpenDoubts(ofCapture, doubts);
  }

  /** Reads as many of a run's first mismatches as {@link #leaveProof} needs. */
  public CompletableFuture<List<Finding>> mismatches(Runs runs, String run) {
    var found = new ArrayList<Finding>();
    int most = all().findAny().isEmpty() ? 1 : MOST_MISMATCHES;
    return runs.findings(run, most, batch -> completedFuture(found.addAll(batch)))
        .thenApply(_ -> found);
  }

  /** Whether no doubt reaches one of these differences. The mismatches come in their order. */
  public boolean leaveProof(Collection<Finding> mismatches, List<String> tables) {
    if (all().findAny().isEmpty()) {
      return !mismatches.isEmpty() || !tables.isEmpty();
    }
    return mismatches.stream()
        .filter(it -> all().noneMatch(doubt -> reaches(doubt, it)))
        .findFirst()
        .map(it -> !HELD_UP.contains(it.actual().sqlState()))
        .orElseGet(
            () -> tables.stream().anyMatch(it -> all().noneMatch(doubt -> doubt.reaches(it))));
  }

  /** Whether no difference at all could prove a regression. */
  public boolean reachEverything() {
    return all().anyMatch(it -> it.equals(Uncertainty.whole(it.cause(), it.detail())));
  }

  /** Names the first that may explain one of these differences. */
  public Optional<String> describe(Collection<Finding> mismatches, List<String> tables) {
    return all()
        .filter(
            doubt ->
                mismatches.stream().anyMatch(it -> reaches(doubt, it))
                    || tables.stream().anyMatch(doubt::reaches))
        .findFirst()
        .or(() -> all().findFirst().filter(_ -> !leaveProof(mismatches, tables)))
        .map(
            doubt ->
                ofCapture.contains(doubt) ? doubt + ". " + Baselines.ADVICE : doubt.toString());
  }

  private static boolean reaches(Uncertainty doubt, Finding mismatch) {
    return doubt.reaches(mismatch.request(), mismatch.request());
  }

  private Stream<Uncertainty> all() {
    return Stream.concat(ofCapture.stream(), ofRun.stream());
  }
}
