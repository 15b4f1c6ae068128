package reprise.run;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a run ended.
 *
 * @param reason why it is inconclusive, or else a note to read the verdict with, or empty
 * @param captured the capture's count of requests
 * @param differingTables tables whose final state is not production's
 * @param seconds spent replaying, without plan and restore
 * @param longestStallMs the longest that one request stayed the oldest unfinished one while due
 * @param takeovers times that an agent's lanes moved to others
 * @param attempts 1, plus the restarts after losing a gateway or the sequencer
 * @param resumable whether it stopped early and can go on
 * @param checked whether the control's step is over, with or without a control server
 * @param noteIfAccepted its reason as a consistent run, if only undecidable requests and mismatches
 *     can keep it from being one. Otherwise null, as in a result from an earlier release.
 */
public record RunResult(
    Verdict verdict,
    String reason,
    long captured,
    Counts counts,
    FinalState finalState,
    List<String> differingTables,
    double seconds,
    long longestStallMs,
    int takeovers,
    int attempts,
    Boolean resumable,
    Boolean checked,
    @Nullable String noteIfAccepted) {
  /** A result from an earlier release does not say if it is resumable, or checked. */
  public RunResult {
    resumable = Objects.requireNonNullElse(resumable, finalState == FinalState.UNKNOWN);
    checked = Objects.requireNonNullElse(checked, false);
  }

  public RunResult(
      Verdict verdict,
      String reason,
      long captured,
      Counts counts,
      FinalState finalState,
      List<String> differingTables,
      double seconds,
      long longestStallMs,
      int takeovers,
      int attempts,
      Boolean resumable) {
    this(
        verdict,
        reason,
        captured,
        counts,
        finalState,
        differingTables,
        seconds,
        longestStallMs,
        takeovers,
        attempts,
        resumable,
        false,
        null);
  }

  /** That of an unsliced run which stands there. */
  public static RunResult of(
      Judgement judgement,
      long captured,
      Checkpoint.Standing standing,
      FinalState finalState,
      List<String> differing,
      boolean resumable) {
    return new RunResult(
        judgement.verdict(),
        judgement.reason(),
        captured,
        standing.counts(),
        finalState,
        differing,
        standing.elapsedMillis() / 1000.0,
        standing.longestStallMs(),
        standing.takeovers(),
        standing.attempts(),
        resumable,
        false,
        finalState == FinalState.UNKNOWN ? null : judgement.noteIfAccepted());
  }

  /** False if the run stopped before its end. */
  public boolean finished() {
    return finalState != FinalState.UNKNOWN;
  }

  public RunResult withReason(String other) {
    return with(verdict, other, noteIfAccepted);
  }

  /** For one whose differences turn out to prove nothing. */
  public RunResult doubted(String why) {
    return with(Verdict.INCONCLUSIVE, why, noteIfAccepted);
  }

  public RunResult withNoteIfAccepted(@Nullable String note) {
    return with(verdict, reason, note);
  }

  RunResult with(Judgement other) {
    return with(other.verdict(), other.reason(), other.noteIfAccepted());
  }

  private RunResult with(Verdict otherVerdict, String otherReason, @Nullable String note) {
    return new RunResult(
        otherVerdict,
        otherReason,
        captured,
        counts,
        finalState,
        differingTables,
        seconds,
        longestStallMs,
        takeovers,
        attempts,
        resumable,
        checked,
        note);
  }

  /** The answer, and its exit code. */
  public enum Verdict {
    CONSISTENT(0),
    REGRESSIONS(1),
    REFUSED(3),
    INCONCLUSIVE(4);

    public final int exitCode;

    Verdict(int exitCode) {
      this.exitCode = exitCode;
    }
  }

  /** The test database's rows against production's. Unknown if the run did not reach its end. */
  public enum FinalState {
    EQUAL,
    DIFFERENT,
    UNKNOWN
  }
}
