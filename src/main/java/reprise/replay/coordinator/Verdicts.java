package reprise.replay.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
import reprise.run.Ground;
import reprise.run.Ground.Kind;
import reprise.run.Judgement;
import reprise.run.OpenDoubts;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.RunResult.FinalState;

/** Gathers the grounds of an unsliced run's {@link Judgement}. */
public final class Verdicts {
  private Verdicts() {}

  static RunResult ofStopped(
      Manifest capture, Checkpoint.Standing standing, String why, boolean resumable) {
    return unfinished(didNotFinish(why), capture, standing, resumable);
  }

  public static Ground didNotFinish(String why) {
    return Kind.SPOILS.as("the run did not finish: " + why);
  }

  /** For a run that found real mismatches before it stopped. */
  static RunResult ofRegressionsBefore(
      RunResult stopped, Manifest capture, Checkpoint.Standing standing) {
    return unfinished(Kind.REGRESSION.as(stopped.reason()), capture, standing, false);
  }

  private static RunResult unfinished(
      Ground ground, Manifest capture, Checkpoint.Standing standing, boolean resumable) {
    return RunResult.of(
        Judgement.of(ground),
        capture.requests(),
        standing,
        FinalState.UNKNOWN,
        List.of(),
        resumable);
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
    var grounds = new ArrayList<Ground>();
    spoiled(capture, info, counts, state).ifPresent(grounds::add);
    List<String> untainted = untainted(capture, state, differing, info.slice() != null);
    if (counts.mismatches() > 0 || !untainted.isEmpty()) {
      grounds.add(ofDifferences(job.doubts().withRun(state.doubts()), mismatches, untainted));
    }
    unsure(info, counts, accepted, differing).ifPresent(grounds::add);
    if (!state.untested().isEmpty()) {
      grounds.add(Kind.UNTESTED.as(state.untested()));
    }
    grounds.add(Kind.NOTE.as(state.note()));
    return RunResult.of(
        Judgement.of(grounds), capture.requests(), standing, finalState, differing, false);
  }

  private static Ground ofDifferences(
      OpenDoubts doubts, List<Finding> mismatches, List<String> tables) {
    Optional<String> doubt = doubts.describe(mismatches, tables);
    return doubt.isPresent() && !doubts.leaveProof(mismatches, tables)
        ? Kind.DOUBTED.as(doubt.get())
        : Kind.REGRESSION.as(
            doubt.map("Some of the differences may have another cause: %s."::formatted).orElse(""));
  }

  /**
   * For a slice's regressions that were judged before the capture's stop. Its result does not tell
   * which tables it excused, so those prove nothing beside a mismatch.
   */
  public static RunResult inHindsight(
      RunResult slice,
      List<Finding> mismatches,
      Manifest stopped,
      TestDatabase.FinalState ofCuts,
      OpenDoubts doubts) {
    List<String> tables =
        mismatches.isEmpty()
            ? untainted(stopped, ofCuts, slice.differingTables(), true)
            : List.of();
    return doubts.leaveProof(mismatches, tables)
        ? slice
        : slice.doubted(
            doubts
                .describe(mismatches, tables)
                .orElseGet(() -> mayDiffer(slice.differingTables())));
  }

  private static String mayDiffer(List<String> tables) {
    return "writes that cannot be repeated exactly may be why these tables differ: "
        + String.join(", ", tables);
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

  private static Optional<Ground> spoiled(
      Manifest capture, RunInfo info, Counts counts, TestDatabase.FinalState state) {
    if (info.unordered()) {
      return Optional.of(
          Kind.SPOILS.as(
              "an unordered replay ignores the graph, so its mismatches are counted and not kept"));
    }
    if (state.foreignWrites() > 0) {
      return Optional.of(
          Kind.SPOILS.as(
              "someone else wrote to the test database during the replay ("
                  + state.foreignWrites()
                  + " commits)"
                  + (state.note().isEmpty() ? "" : ". " + state.note())));
    }
    return info.slice() != null ? Optional.empty() : miscounted(capture, counts);
  }

  /** For a run that should have judged the whole capture. */
  public static Optional<Ground> miscounted(Manifest capture, Counts counts) {
    return Optional.of("it judged " + counts.requests() + " of " + capture.requests() + " requests")
        .filter(_ -> counts.requests() != capture.requests())
        .map(Kind.SPOILS::as);
  }

  /** Why a run with no regression is still not consistent. */
  public static Optional<Ground> unsure(
      RunInfo info, Counts counts, Accepted accepted, List<String> differing) {
    if (!differing.isEmpty()) {
      return Optional.of(Kind.UNTESTED.as(mayDiffer(differing)));
    }
    if (counts.requests() == counts.interrupted() + counts.excluded()) {
      // A sliced run asks this of all its slices together.
      return Optional.of(
              info.slice() != null
                  ? "the stretch has no request to compare"
                  : "the capture has no request to compare. Did the clients use the production"
                      + " gateways?")
          .filter(_ -> !info.triesASlice())
          .map(Kind.UNTESTED::as);
    }
    return Optional.of(Acceptance.objection(info.allowUndecidable(), counts, accepted))
        .filter(it -> !it.isEmpty())
        .map(Kind.UNACCEPTED::as);
  }
}
