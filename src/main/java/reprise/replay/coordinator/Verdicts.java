package reprise.replay.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.capture.Manifest;
import reprise.model.Touch;
import reprise.replay.TestDatabase;
import reprise.run.Checkpoint;
import reprise.run.Counts;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.RunResult.FinalState;
import reprise.run.RunResult.Verdict;
import reprise.run.Undecidable;

/** Decides what a run shows. */
public final class Verdicts {
  private Verdicts() {}

  static RunResult ofStopped(
      Manifest capture, Checkpoint.Standing standing, String why, boolean resumable) {
    return result(
        Verdict.INCONCLUSIVE,
        "the run did not finish: " + why,
        capture,
        standing,
        FinalState.UNKNOWN,
        List.of(),
        resumable);
  }

  /** For a run that found real mismatches before it stopped. */
  static RunResult ofRegressionsBefore(
      RunResult stopped, Manifest capture, Checkpoint.Standing standing) {
    return result(
        Verdict.REGRESSIONS,
        stopped.reason(),
        capture,
        standing,
        FinalState.UNKNOWN,
        List.of(),
        false);
  }

  static RunResult ofFinished(
      Job job,
      Checkpoint.Standing standing,
      Undecidable undecidable,
      TestDatabase.FinalState state) {
    Manifest capture = job.capture();
    RunInfo info = job.info();
    List<String> differing =
        requireNonNullElseGet(
            standing.differingAtCut(), () -> job.finalDigests().differences(state.digests()));
    FinalState finalState = differing.isEmpty() ? FinalState.EQUAL : FinalState.DIFFERENT;
    Counts counts = standing.counts();
    String spoiled = spoiled(capture, info, counts, state);
    if (!spoiled.isEmpty()) {
      return result(Verdict.INCONCLUSIVE, spoiled, capture, standing, finalState, differing, false);
    }
    String doubt = job.doubt().isEmpty() ? state.doubt() : job.doubt();
    boolean differs = counts.mismatches() > 0 || !beyondDoubt(capture, state, differing).isEmpty();
    if (differs && !doubt.isEmpty()) {
      return result(Verdict.INCONCLUSIVE, doubt, capture, standing, finalState, differing, false);
    }
    if (differs) {
      return result(
          Verdict.REGRESSIONS, state.note(), capture, standing, finalState, differing, false);
    }
    String unsure =
        Stream.of(
                unsure(info, counts, undecidable.countOf(job.accepted()), differing),
                state.untested())
            .filter(why -> !why.isEmpty())
            .collect(Collectors.joining("; "));
    return result(
        unsure.isEmpty() ? Verdict.CONSISTENT : Verdict.INCONCLUSIVE,
        unsure.isEmpty() || state.note().isEmpty()
            ? unsure + state.note()
            : unsure + ". " + state.note(),
        capture,
        standing,
        finalState,
        differing,
        false);
  }

  /** Whether a difference that a finished run has shown can prove a regression. */
  static boolean isSound(
      Manifest capture, RunInfo info, Counts counts, TestDatabase.FinalState state) {
    return spoiled(capture, info, counts, state).isEmpty()
        && state.doubt().isEmpty()
        && requireNonNull(capture.closing()).doubt() == null;
  }

  /** Those of the tables whose difference no doubt explains. */
  static List<String> beyondDoubt(
      Manifest capture, TestDatabase.FinalState state, List<String> tables) {
    List<String> doubtful =
        Stream.concat(
                requireNonNull(capture.closing()).caveats().stream()
                    .flatMap(caveat -> caveat.tables().stream()),
                state.doubtful().stream())
            .toList();
    return doubtful.contains(Touch.EVERY_TABLE)
        ? List.of()
        : tables.stream().filter(table -> !doubtful.contains(table)).toList();
  }

  /** Why not even a mismatch of this run means anything, or empty. */
  private static String spoiled(
      Manifest capture, RunInfo info, Counts counts, TestDatabase.FinalState state) {
    if (info.unordered()) {
      return "an unordered replay ignores the graph, so its mismatches are counted and not kept";
    }
    if (state.foreignWrites() > 0) {
      return "someone else wrote to the test database during the replay ("
          + state.foreignWrites()
          + " commits)"
          + (state.note().isEmpty() ? "" : ". " + state.note());
    }
    return info.slice() != null || counts.requests() == capture.requests()
        ? ""
        : "it judged " + counts.requests() + " of " + capture.requests() + " requests";
  }

  /** Why a run with no regression is still not consistent, or empty. */
  public static String unsure(RunInfo info, Counts counts, long accepted, List<String> differing) {
    if (!differing.isEmpty()) {
      return "writes that cannot be repeated exactly may be why these tables differ: "
          + String.join(", ", differing);
    }
    if (counts.requests() == counts.interrupted()) {
      if (info.triesASlice()) {
        // The sliced run asks this of all its slices together.
        return "";
      }
      return info.slice() != null
          ? "the stretch has no request to compare"
          : "the capture has no request to compare. Did the clients use the production gateways?";
    }
    long notAccepted = counts.undecidable() - accepted;
    double percent = 100.0 * notAccepted / counts.requests();
    return percent <= info.allowUndecidable()
        ? ""
        : String.format(
            Locale.ROOT,
            "%,d %s undecidable and not accepted (%.3g%%); --accept takes a list of statements",
            notAccepted,
            notAccepted == 1 ? "request is" : "requests are",
            percent);
  }

  private static RunResult result(
      Verdict verdict,
      String reason,
      Manifest capture,
      Checkpoint.Standing standing,
      FinalState finalState,
      List<String> differing,
      boolean resumable) {
    return new RunResult(
        verdict,
        reason,
        capture.requests(),
        standing.counts(),
        finalState,
        differing,
        standing.elapsedMillis() / 1000.0,
        standing.longestStallMs(),
        standing.takeovers(),
        standing.attempts(),
        resumable);
  }
}
