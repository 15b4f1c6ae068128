package reprise.replay.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.capture.CaptureSource;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.TableDigests;
import reprise.model.Touch;
import reprise.replay.TestDatabase;
import reprise.run.Acceptance;
import reprise.run.Accepted;
import reprise.run.Checkpoint;
import reprise.run.Counts;
import reprise.run.Finding;
import reprise.run.OpenDoubts;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.RunResult.FinalState;
import reprise.run.RunResult.Verdict;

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

  /** {@code mismatches} are the run's first, as {@link OpenDoubts#mismatches} reads them. */
  static RunResult ofFinished(
      Job job,
      Checkpoint.Standing standing,
      Accepted accepted,
      TestDatabase.FinalState state,
      List<Finding> mismatches) {
    Manifest capture = job.capture();
    RunInfo info = job.info();
    List<String> differing =
        requireNonNullElseGet(standing.differingAtCut(), () -> differing(job, state));
    FinalState finalState = differing.isEmpty() ? FinalState.EQUAL : FinalState.DIFFERENT;
    Counts counts = standing.counts();
    String spoiled = spoiled(capture, info, counts, state);
    if (!spoiled.isEmpty()) {
      return result(Verdict.INCONCLUSIVE, spoiled, capture, standing, finalState, differing, false);
    }
    boolean acceptable =
        state.untested().isEmpty()
            && unsure(info, counts, Accepted.everything(counts), differing).isEmpty();
    List<String> untainted = untainted(capture, state, differing, info.slice() != null);
    if (counts.mismatches() > 0 || !untainted.isEmpty()) {
      OpenDoubts doubts = job.doubts().withRun(state.doubts());
      Optional<String> doubt = doubts.describe(mismatches, untainted);
      if (doubt.isPresent() && !doubts.leaveProof(mismatches, untainted)) {
        return result(
            Verdict.INCONCLUSIVE, doubt.get(), capture, standing, finalState, differing, false);
      }
      String note =
          doubt.map("Some of the differences may have another cause: %s. "::formatted).orElse("");
      return result(
              Verdict.REGRESSIONS,
              (note + state.note()).strip(),
              capture,
              standing,
              finalState,
              differing,
              false)
          .withNoteIfAccepted(acceptable ? state.note() : null);
    }
    String unsure =
        Stream.of(unsure(info, counts, accepted, differing), state.untested())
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
            false)
        .withNoteIfAccepted(acceptable ? state.note() : null);
  }

  /** Where a capture ends early, only rows that were overwritten before can be compared. */
  private static List<String> differing(Job job, TestDatabase.FinalState state) {
    boolean unknown = job.end() == null && requireNonNull(job.capture().closing()).endsEarly();
    return requireNonNullElseGet(state.expected(), job::finalDigests)
        .differences(state.digests())
        .stream()
        .filter(name -> !unknown || !TableDigests.tableOf(name).equals(name))
        .toList();
  }

  /** Whether a difference that a finished run has shown can prove a regression. */
  static boolean isSound(
      Manifest capture,
      RunInfo info,
      Counts counts,
      TestDatabase.FinalState state,
      OpenDoubts doubts) {
    return spoiled(capture, info, counts, state).isEmpty() && !doubts.reachEverything();
  }

  /**
   * Those of the tables whose difference no taint explains. A slice's rows are compared at some
   * request past its end, so any taint counts for it.
   */
  static List<String> untainted(
      Manifest capture, TestDatabase.FinalState state, List<String> tables, boolean ofSlice) {
    CaptureSource.Closing closing = requireNonNull(capture.closing());
    return tables.stream()
        .filter(
            it -> !state.doubtful().contains(it) && !state.doubtful().contains(Touch.EVERY_TABLE))
        .filter(it -> !closing.taints(it, ofSlice ? 1 : Uncertainty.END, Uncertainty.END))
        .toList();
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
  public static String unsure(
      RunInfo info, Counts counts, Accepted accepted, List<String> differing) {
    if (!differing.isEmpty()) {
      return "writes that cannot be repeated exactly may be why these tables differ: "
          + String.join(", ", differing);
    }
    if (counts.requests() == counts.interrupted() + counts.excluded()) {
      if (info.triesASlice()) {
        // The sliced run asks this of all its slices together.
        return "";
      }
      return info.slice() != null
          ? "the stretch has no request to compare"
          : "the capture has no request to compare. Did the clients use the production gateways?";
    }
    return Acceptance.objection(info.allowUndecidable(), counts, accepted);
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
