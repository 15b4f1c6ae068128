package reprise.report;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource.Caveat;
import reprise.capture.CaptureSource.Closing;
import reprise.model.Sensitive;
import reprise.plan.read.PathDescription;
import reprise.report.Comparison.Measure;
import reprise.run.Counts;
import reprise.run.Environment;
import reprise.run.Exclusion;
import reprise.run.Profile;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Timings;

/**
 * What the vault holds of a run that has ended, its findings aside.
 *
 * @param criticalPath its plan's, or 0 if that is unknown. It is 0 on the store too, whose replayer
 *     and engine share their loops, so that a wait for one may be a wait for the other.
 */
record EndedRun(
    RunInfo info,
    RunResult result,
    Timings timings,
    long criticalPath,
    List<PathDescription.Hop> hops,
    List<SliceTimes.Times> slices,
    Profile profile) {
  EndedRun(RunInfo info, RunResult result, Timings timings, long criticalPath) {
    this(info, result, timings, criticalPath, List.of(), List.of(), Profile.NONE);
  }

  EndedRun with(RunResult other) {
    return new EndedRun(info, other, timings, criticalPath, hops, slices, profile);
  }

  EndedRun with(Profile its) {
    return new EndedRun(info, result, timings, criticalPath, hops, slices, its);
  }

  EndedRun with(PathDescription path) {
    return new EndedRun(info, result, timings, criticalPath, path.hops(), slices, profile);
  }

  EndedRun with(List<SliceTimes.Times> finished) {
    return new EndedRun(info, result, timings, criticalPath, hops, finished, profile);
  }

  /** {@code closing} is null while the capture records. */
  Report report(
      @Nullable Closing closing,
      Tally tally,
      UndecidableList undecidable,
      PathDescription path,
      Decoder decoder) {
    Counts counts = result.counts();
    List<Caveat> caveats = closing == null ? List.of() : closing.caveats();
    TimeSpent time = with(path).time();
    return new Report(
        Report.VERSION,
        info.run(),
        info.label(),
        info.capture(),
        result.verdict(),
        Sensitive.shownIf(decoder.values(), result.reason()),
        Sensitive.hidden(result.reason()),
        info.slice(),
        info.slices(),
        info.started(),
        pace(),
        info.asyncCommit(),
        info.fault(),
        decoder.values(),
        result.captured(),
        result.captured() - counts.requests(),
        counts.requests(),
        counts.matched(),
        counts.mismatches(),
        counts.undecidable(),
        counts.interrupted(),
        counts.excluded(),
        info.exclusions().stream().map(Exclusion::toString).toList(),
        counts.reads(),
        counts.readsCompared(),
        closing == null ? 0 : closing.placedReads(),
        Reach.percent(
            caveats,
            closing == null ? List.of() : closing.uncertainties(),
            result.captured(),
            counts),
        closing != null && closing.endsEarly() && result.finalState() == RunResult.FinalState.EQUAL
            ? RunResult.FinalState.UNKNOWN
            : result.finalState(),
        result.differingTables(),
        result.seconds(),
        result.longestStallMs(),
        result.takeovers(),
        result.attempts(),
        tally.firstCauses(),
        tally.knockOns(),
        tally.errors(),
        tally.waived(),
        undecidable.statements(),
        undecidable.untested,
        decoder.onStore() ? List.of() : List.of(Report.LOGINS),
        undecidable.file(),
        caveats.stream()
            .map(it -> new Report.Caveat(it.reason(), decoder.label(it.example()), it.requests()))
            .toList(),
        closing == null ? List.of() : closing.missing(),
        Speed.of(timings, limit(time), time, !decoder.onStore(), decoder::label),
        PathMakeup.of(path));
  }

  /** For runs on servers that are alike. */
  static Comparison compare(
      List<EndedRun> a, List<EndedRun> b, double noisePercent, Decoder decoder) {
    return compare(a, b, List.of(), noisePercent, decoder);
  }

  /** The first run of each side stands for it, except in the latencies. */
  static Comparison compare(
      List<EndedRun> a,
      List<EndedRun> b,
      List<Environment.Difference> differences,
      double noisePercent,
      Decoder decoder) {
    boolean sameCapture =
        Stream.concat(a.stream(), b.stream()).map(it -> it.info.plan().capture()).distinct().count()
            == 1;
    var changes =
        new Changes(
            StatementPair.all(shapes(a), shapes(b), sameCapture),
            a.getFirst().profile,
            b.getFirst().profile,
            noisePercent,
            decoder);
    double overall = changes.overallRatio(Measure.TYPICAL);
    boolean sameRun = a.getFirst().info.equals(b.getFirst().info) && a.size() + b.size() == 2;
    return new Comparison(
        Comparison.VERSION,
        a.getFirst().side(a.size()),
        b.getFirst().side(b.size()),
        differences,
        new ServerUsage(a.getFirst().profile.whole(), b.getFirst().profile.whole()),
        overall,
        changes.overallRatio(Measure.TAIL),
        changes.overallRatio(Measure.TOTAL),
        changes.noiseRatio(),
        changes.noiseRatio() >= Comparison.TOO_NOISY && !sameRun,
        overall > 1 + noisePercent / 200 && noisePercent > 0,
        Stream.concat(a.stream(), b.stream()).allMatch(run -> run.result.finished()),
        changes.compared(),
        Stream.concat(a.stream(), b.stream()).mapToLong(EndedRun::unnamedRequests).sum(),
        changes.slower,
        changes.faster,
        changes.maybeSlower,
        changes.unjudged,
        List.of());
  }

  /** Those whose statements were too many to be timed apart. */
  long unnamedRequests() {
    return timings.shapes().stream()
        .filter(Timings.Shape::isOthers)
        .mapToLong(it -> it.replay().getTotalCount())
        .sum();
  }

  private static List<List<Timings.Shape>> shapes(List<EndedRun> runs) {
    return runs.stream().map(run -> run.timings.shapes()).toList();
  }

  Comparison.Side side(int runs) {
    return new Comparison.Side(
        info.run(),
        info.label(),
        runs,
        info.capture(),
        pace(),
        result.verdict(),
        result.counts().requests(),
        result.counts().mismatches(),
        result.seconds(),
        limit(),
        Speed.thin(timings.timeline()));
  }

  Speed.Limit limit() {
    return limit(time());
  }

  private Speed.Limit limit(TimeSpent time) {
    return info.seats() > 1 ? Speed.Limit.SHARED : Speed.limit(timings, time);
  }

  private TimeSpent time() {
    long requests = result.counts().requests();
    double pathSteps = (double) criticalPath * requests / Math.max(1, result.captured());
    return TimeSpent.of(timings, result.seconds(), requests, pathSteps, hops, slices);
  }

  private String pace() {
    String speed = BigDecimal.valueOf(info.speed()).stripTrailingZeros().toPlainString();
    return (info.speed() == 0 ? "flat out" : "at speed " + speed)
        + (info.skipIdle() ? ", skipping idle time" : "")
        + (info.slices() > 0 ? ", in " + Words.count(info.slices(), "slice", "slices") : "")
        + (info.asyncCommit() ? ", with asynchronous commits" : "")
        + (info.unordered() ? ", unordered" : "");
  }
}
