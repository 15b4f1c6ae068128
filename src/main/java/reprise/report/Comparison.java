package reprise.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.capture.Gap;
import reprise.run.Environment;
import reprise.run.RunResult.Verdict;

/**
 * Run B's speed against run A's. A ratio above 1 means that B is slower.
 *
 * @param version of this format
 * @param changes what differed between the servers of the two sides' first runs
 * @param server for the whole of the first runs
 * @param overallRatio that of the typical statement
 * @param overallTailRatio that of the typical statement's 99th percentile
 * @param overallTotalRatio that of the typical statement's total time
 * @param noiseRatio a smaller change than this could not be told from noise in any statement
 * @param tooNoisy true if noise would hide a slowdown of 20% in every statement
 * @param inDoubt true if all of B is slower by over half of what is allowed for a busy machine
 * @param finished false if a run stopped before its end
 * @param compared the statement shapes that ran on both sides
 * @param unnamedRequests those that were not compared, since a run had too many statements
 * @param slower ranked by total time, as are the next two lists
 * @param maybeSlower those that seem slower, but within noise or only against the others
 * @param unjudged the other statements in which noise would hide a slowdown of 20%, the most
 *     frequent first
 * @param missing what B's capture lacks, if it was salvaged
 */
public record Comparison(
    int version,
    Side a,
    Side b,
    List<Environment.Difference> changes,
    ServerUsage server,
    double overallRatio,
    double overallTailRatio,
    double overallTotalRatio,
    double noiseRatio,
    boolean tooNoisy,
    boolean inDoubt,
    boolean finished,
    int compared,
    long unnamedRequests,
    List<Change> slower,
    List<Change> faster,
    List<Change> maybeSlower,
    List<Change> unjudged,
    List<Gap> missing) {
  static final int VERSION = 1;
  static final double TOO_NOISY = 1.2;

  /** A busy moment can raise all tails and totals by this much. */
  private static final double OVERALL_TAIL_NOISE = 2;

  /** What is compared of a statement. */
  public enum Measure {
    TYPICAL,
    UPPER,
    TAIL,
    TOTAL
  }

  /** One of the two runs, or the first of {@code runs} whose latencies are pooled. */
  public record Side(
      String run,
      @Nullable String label,
      int runs,
      String capture,
      String pace,
      Verdict verdict,
      long requests,
      long mismatches,
      double seconds,
      Speed.Limit limit,
      List<Speed.Point> timeline) {
    public String title() {
      return Words.title(run, label);
    }
  }

  /**
   * A statement whose latency changed.
   *
   * @param measure the one that changed most, of those that changed by more than noise
   * @param ratio of that measure, less what a change of the whole run explains
   * @param noiseRatio the largest ratio that is put down to noise in this statement
   * @param lostMicros what the change adds to its total time in one run
   */
  public record Change(
      String statement,
      Measure measure,
      double ratio,
      double noiseRatio,
      long lostMicros,
      Speed.Latency a,
      Speed.Latency b,
      @JsonUnwrapped Diagnosis diagnosis) {
    Change with(Diagnosis other) {
      return new Change(statement, measure, ratio, noiseRatio, lostMicros, a, b, other);
    }
  }

  /** Gives the slow requests their texts and parameters, and says what is missing. */
  Comparison with(Map<Long, Mismatch> sent, List<Gap> gaps) {
    List<Change> shown =
        slower.stream()
            .map(
                it ->
                    Optional.ofNullable(it.diagnosis.request())
                        .map(sent::get)
                        .map(it.diagnosis::with)
                        .map(it::with)
                        .orElse(it))
            .toList();
    return new Comparison(
        version,
        a,
        b,
        changes,
        server,
        overallRatio,
        overallTailRatio,
        overallTotalRatio,
        noiseRatio,
        tooNoisy,
        inDoubt,
        finished,
        compared,
        unnamedRequests,
        shown,
        faster,
        maybeSlower,
        unjudged,
        gaps);
  }

  public String headline() {
    return summary() + Words.missing(missing);
  }

  private String summary() {
    if (compared == 0) {
      return "no statement ran in both.";
    }
    String shapes = Words.count(compared, "statement", "statements");
    String maybe = maybeSlower.isEmpty() ? "" : " " + maybeSlower.size() + " may be slower.";
    if (!slower.isEmpty() || !faster.isEmpty()) {
      return "of "
          + shapes
          + ", "
          + slower.size()
          + " slower and "
          + faster.size()
          + " faster."
          + maybe;
    }
    return (tooNoisy ? "too noisy to judge. None of " : "none of ")
        + shapes
        + " changed by more than noise."
        + maybe;
  }

  public String overall() {
    return "The typical statement's latency changed by "
        + Words.change(overallRatio)
        + ", its p99 by "
        + Words.change(overallTailRatio)
        + " and its total time by "
        + Words.change(overallTotalRatio)
        + ". A took "
        + Words.duration(a.seconds * 1e6)
        + ", and B "
        + Words.duration(b.seconds * 1e6)
        + "."
        + (inDoubt
                && slower.stream().noneMatch(it -> Boolean.TRUE.equals(it.diagnosis.planChanged()))
            ? " That may be a busy machine, or real: run both again, or pass --noise 0."
            : "");
  }

  /** What the lists of statements should be read with. */
  public String caveats() {
    String all =
        (compared == 0
                ? ""
                : " Noise hides a change of up to "
                    + Words.change(noiseRatio)
                    + " even in the steadiest statement.")
            + (unjudged.isEmpty()
                ? ""
                : " It would hide a slowdown of 20% in "
                    + Words.count(unjudged.size(), "statement.", "statements."))
            + (tooNoisy || !maybeSlower.isEmpty()
                ? " To see more, use a quieter machine, or replay several times on each side and"
                    + " join the names with commas."
                : "")
            + (a.runs + b.runs > 2
                ? " Latencies are averaged over "
                    + Words.count(a.runs, "run", "runs")
                    + " of A and "
                    + b.runs
                    + " of B."
                : "")
            + (finished ? "" : " A run stopped before its end, so some statements may be missing.")
            + (unnamedRequests == 0
                ? ""
                : " There were too many statements to time each, so this leaves out "
                    + Words.count(unnamedRequests, "request.", "requests."))
            + (a.capture.equals(b.capture) ? "" : " The runs replayed different captures.");
    return all.strip();
  }

  /** Whether a statement is slower by more than this many percent, in a replay's terms. */
  public Verdict verdict(double percent) {
    double limit = 1 + percent / 100;
    if (slower.stream().anyMatch(change -> change.ratio > limit)) {
      return Verdict.REGRESSIONS;
    }
    boolean hidden = tooNoisy || maybeSlower.stream().anyMatch(change -> change.ratio > limit);
    boolean allSlower =
        overallRatio > limit
            || Math.max(overallTailRatio, overallTotalRatio) > Math.max(limit, OVERALL_TAIL_NOISE);
    return compared == 0 || unnamedRequests > 0 || !finished || allSlower || hidden
        ? Verdict.INCONCLUSIVE
        : Verdict.CONSISTENT;
  }
}
