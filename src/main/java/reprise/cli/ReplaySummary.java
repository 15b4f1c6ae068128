package reprise.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.capture.Gap;
import reprise.model.Sensitive;
import reprise.report.Report;
import reprise.report.Reports;
import reprise.run.Counts;
import reprise.run.Exclusion;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.RunResult.Verdict;
import reprise.run.Slice;

/** What {@code replay --json} prints. */
record ReplaySummary(
    @Nullable String run,
    @Nullable String label,
    Verdict verdict,
    String reason,
    List<String> waived,
    List<Gap> missing,
    List<String> notTested,
    @Nullable Slice stretch,
    int slices,
    long requests,
    long reads,
    long readsCompared,
    long mismatches,
    long undecidable,
    long interrupted,
    long excluded,
    List<String> exclusions,
    @Nullable Double reachPercent,
    RunResult.FinalState finalState,
    double seconds,
    long longestStallMs,
    int takeovers,
    int attempts,
    boolean asyncCommit,
    @Nullable String report,
    @Nullable String undecidableList) {

  static ReplaySummary of(String run, RunResult result, Reports.Written<Report> written) {
    Counts counts = result.counts();
    return new ReplaySummary(
        run,
        written.content().label(),
        written.content().verdict(),
        Output.isTerminal() ? written.content().reason() : written.content().reasonWithoutValues(),
        written.content().waived().stream().map(Report.Waived::name).toList(),
        written.content().missing(),
        written.content().notTested(),
        written.content().stretch(),
        written.content().slices(),
        counts.requests(),
        counts.reads(),
        counts.readsCompared(),
        counts.mismatches(),
        counts.undecidable(),
        counts.interrupted(),
        counts.excluded(),
        written.content().exclusions(),
        written.content().reachPercent(),
        written.content().finalState(),
        result.seconds(),
        result.longestStallMs(),
        result.takeovers(),
        result.attempts(),
        written.content().asyncCommit(),
        written.html().toString(),
        written.content().undecidableList());
  }

  /** Of a run that stopped while its capture recorded, and so has no report. */
  static ReplaySummary provisional(RunInfo info, RunResult result, boolean values) {
    Counts counts = result.counts();
    return new ReplaySummary(
        info.run(),
        info.label(),
        result.verdict(),
        Sensitive.shownIf(values, result.reason()),
        List.of(),
        List.of(),
        List.of(),
        null,
        0,
        counts.requests(),
        counts.reads(),
        counts.readsCompared(),
        counts.mismatches(),
        counts.undecidable(),
        counts.interrupted(),
        counts.excluded(),
        info.exclusions().stream().map(Exclusion::toString).toList(),
        null,
        result.finalState(),
        result.seconds(),
        result.longestStallMs(),
        result.takeovers(),
        result.attempts(),
        info.asyncCommit(),
        null,
        null);
  }

  static ReplaySummary refused(String reason) {
    return new ReplaySummary(
        null,
        null,
        Verdict.REFUSED,
        reason,
        List.of(),
        List.of(),
        List.of(),
        null,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        null,
        RunResult.FinalState.UNKNOWN,
        0,
        0,
        0,
        0,
        false,
        null,
        null);
  }
}
