package reprise.trial;

import java.util.List;
import java.util.stream.Stream;
import reprise.report.Reason;
import reprise.report.Report;
import reprise.run.RunResult.Verdict;

/**
 * One server's answers against production's, from a report without values.
 *
 * @param differing the statements with a first cause, and the tables whose last rows differ
 * @param accepted the undecidable statements and untested parts that the trial was told to accept
 */
public record Answers(
    String run,
    Verdict verdict,
    String headline,
    List<Reason> reasons,
    long requests,
    long mismatches,
    long undecidable,
    List<String> differing,
    List<String> accepted,
    List<String> notTested) {
  public static Answers of(Report report) {
    return new Answers(
        report.run(),
        report.verdict(),
        report.headline(),
        // The baseline is a trial's control.
        report.reasons().stream()
            .filter(it -> !it.what().startsWith("The control server"))
            .toList(),
        report.requests(),
        report.mismatches(),
        report.undecidable(),
        Stream.concat(
                (report.firstCauses().isEmpty() ? report.knockOns() : report.firstCauses())
                    .stream().map(Report.Group::statement),
                report.differingTables().stream().map(it -> "the last rows of " + it))
            .toList(),
        Stream.concat(
                report.undecidableStatements().stream()
                    .filter(it -> it.accepted())
                    .map(it -> it.name() + " " + it.statement()),
                report.untested().stream()
                    .filter(Report.Untested::accepted)
                    .map(it -> it.name() + " " + it.what()))
            .toList(),
        report.notTested());
  }

  /** The whole capture's answers stand, unless a later run is the first to show regressions. */
  public Answers and(Answers later) {
    return verdict != Verdict.REGRESSIONS && later.verdict == Verdict.REGRESSIONS ? later : this;
  }

  /** A candidate is not to blame for what the baseline gets wrong too. */
  public Verdict against(Answers baseline) {
    return verdict == Verdict.REGRESSIONS
            && baseline.verdict == Verdict.REGRESSIONS
            && baseline.differing.containsAll(differing)
        ? Verdict.INCONCLUSIVE
        : verdict;
  }
}
