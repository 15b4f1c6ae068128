package reprise.replay.fleet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Verdicts;
import reprise.run.Accepted;
import reprise.run.Counts;
import reprise.run.Ground;
import reprise.run.Ground.Kind;
import reprise.run.Judgement;
import reprise.run.OpenDoubts;
import reprise.run.RunInfo;
import reprise.run.RunLog;
import reprise.run.RunResult;
import reprise.run.RunResult.FinalState;
import reprise.run.RunResult.Verdict;
import reprise.run.Runs;
import reprise.run.SliceLedger;
import reprise.run.SliceLedger.Finished;
import reprise.run.SliceReasons;
import reprise.run.TimingsSum;
import reprise.runtime.Futures;

/** The tries that count in a sliced run, one for each finished slice, and what they add up to. */
final class Totals {
  private final Runs runs;
  private final RunLog log;
  private RunInfo info;
  private Manifest capture;
  private final SortedMap<Long, Finished> finished = new TreeMap<>();
  private final SortedMap<Long, RunResult> results = new TreeMap<>();
  private final TimingsSum timings = new TimingsSum();
  private Counts counts = Counts.ZERO;
  private int repeated;
  private long longestStallMs;
  private CompletableFuture<Done> saving = Futures.done();

  Totals(Runs runs, RunLog log, RunInfo info, Manifest capture) {
    this.runs = runs;
    this.log = log;
    this.info = info;
    this.capture = capture;
  }

  private CompletableFuture<Done> recover(Finished slice) {
    return runs.result(slice.run())
        .thenCompose(
            result ->
                add(
                    slice,
                    result.orElseThrow(
                        () ->
                            Failure.failed(
                                "run " + info.run() + " has lost the result of a slice"))));
  }

  /** For a run that follows its capture. No try may begin at a new cut until this completes. */
  CompletableFuture<Done> cutAt(List<Long> positions) {
    RunInfo revised = info.withCuts(List.copyOf(positions), info.seats());
    saving =
        saving
            .thenCompose(_ -> log.save(revised))
            .thenApply(
                done -> {
                  info = revised;
                  return done;
                });
    return saving;
  }

  boolean hasRegressions() {
    return all().anyMatch(it -> it.verdict() == Verdict.REGRESSIONS);
  }

  /**
   * Holds the slices that ran while the capture recorded against all that its stop has found.
   *
   * @param ofCuts as {@link Slicer.Following#doubtCuts} gives it
   */
  CompletableFuture<Done> weigh(Manifest stopped, TestDatabase.FinalState ofCuts) {
    capture = stopped;
    List<Finished> regressed =
        finished.values().stream()
            .filter(it -> requireNonNull(results.get(it.from())).verdict() == Verdict.REGRESSIONS)
            .toList();
    return OpenDoubts.of(runs, stopped)
        .thenApply(it -> it.withRun(ofCuts.doubts()))
        .thenCompose(
            doubts ->
                Futures.forEach(
                    regressed,
                    8,
                    slice ->
                        doubts
                            .mismatches(runs, slice.run())
                            .thenAccept(
                                mismatches ->
                                    results.computeIfPresent(
                                        slice.from(),
                                        (_, it) ->
                                            Verdicts.inHindsight(
                                                it, mismatches, stopped, ofCuts, doubts)))));
  }

  /** Takes over what an earlier command finished. */
  CompletableFuture<Done> recover(SliceLedger earlier) {
    repeated = earlier.repeated();
    longestStallMs = earlier.longestStallMs();
    return Futures.forEach(earlier.finished(), 8, slice -> recover(slice))
        .thenCompose(_ -> save(earlier.elapsedMillis()));
  }

  RunLog log() {
    return log;
  }

  Manifest capture() {
    return capture;
  }

  RunInfo info() {
    return info;
  }

  Counts counts() {
    return counts;
  }

  int slices() {
    return finished.size();
  }

  void countRepeat() {
    repeated++;
  }

  /** Saves what keeps the run from being consistent, though no try that counts shows it. */
  void remark(String text) {
    saving = saving.thenCompose(_ -> runs.remark(info.run(), text));
  }

  void noteStall(long millis) {
    longestStallMs = Math.max(longestStallMs, millis);
  }

  /** Counts the slice, and saves that. Once this has failed, the run can have no result. */
  CompletableFuture<Done> keep(Finished slice, RunResult result) {
    CompletableFuture<Done> added = add(slice, result);
    saving = saving.thenCompose(_ -> added);
    return save(slice.endedMillis());
  }

  private CompletableFuture<Done> add(Finished slice, RunResult result) {
    finished.put(slice.from(), slice);
    results.put(slice.from(), result);
    counts = counts.plus(result.counts());
    long second = Math.max(0, Math.round((double) slice.endedMillis() / 1000 - result.seconds()));
    return runs.timings(slice.run())
        .thenApply(
            its -> {
              timings.add(its, second);
              return Done.DONE;
            });
  }

  private CompletableFuture<Done> save(long elapsedMillis) {
    var ledger =
        new SliceLedger(List.copyOf(finished.values()), elapsedMillis, repeated, longestStallMs);
    saving = saving.thenCompose(_ -> log.save(ledger));
    return saving;
  }

  /** Saves the run's result. {@code stopped} says why it ends early, or is empty. */
  CompletableFuture<RunResult> conclude(String stopped, long elapsedMillis) {
    return save(elapsedMillis)
        .thenCompose(_ -> log.save(timings.timings()))
        .thenCompose(_ -> runs.abandonOtherTries(info, log))
        .thenCompose(_ -> runs.accepted(info.run()))
        .thenCompose(names -> runs.acceptedBy(info.run(), names))
        .thenCompose(
            accepted ->
                runs.remarks(info.run())
                    .thenApply(remarks -> result(stopped, accepted, remarks, elapsedMillis)))
        .thenCompose(result -> runs.withAbandoned(info.run(), result))
        .thenCompose(
            result -> log.checkCurrent().thenCompose(_ -> log.save(result)).thenApply(_ -> result));
  }

  private RunResult result(
      String stopped, Accepted accepted, List<String> remarks, long elapsedMillis) {
    boolean whole = stopped.isEmpty();
    Judgement judgement =
        Judgement.of(whole ? grounds(accepted, remarks) : List.of(Verdicts.didNotFinish(stopped)));
    List<String> differing =
        all().flatMap(one -> one.differingTables().stream()).distinct().sorted().toList();
    return new RunResult(
            judgement.verdict(),
            judgement.reason(),
            capture.requests(),
            counts,
            !whole
                ? FinalState.UNKNOWN
                : differing.isEmpty() ? FinalState.EQUAL : FinalState.DIFFERENT,
            whole ? differing : List.of(),
            (double) elapsedMillis / 1000,
            all().mapToLong(RunResult::longestStallMs).reduce(longestStallMs, Math::max),
            all().mapToInt(RunResult::takeovers).sum(),
            1 + repeated + all().mapToInt(one -> one.attempts() - 1).sum(),
            !whole)
        // A slice with mismatches hides what else it has against it, so no waiver can clear it.
        .withNoteIfAccepted(
            judgement.verdict() == Verdict.REGRESSIONS ? null : judgement.noteIfAccepted());
  }

  /**
   * A slice's regression stands, unless an earlier slice differs and so does not confirm its cut.
   */
  private List<Ground> grounds(Accepted accepted, List<String> remarks) {
    var grounds = new ArrayList<Ground>();
    Verdicts.miscounted(capture, counts).ifPresent(grounds::add);
    boolean regressed =
        all()
            .takeWhile(
                one ->
                    one.verdict() != Verdict.INCONCLUSIVE
                        || (one.counts().mismatches() == 0 && one.differingTables().isEmpty()))
            .anyMatch(one -> one.verdict() == Verdict.REGRESSIONS);
    if (regressed) {
      grounds.add(Kind.REGRESSION.as(""));
    }
    if (all().anyMatch(one -> one.verdict() == Verdict.INCONCLUSIVE)) {
      grounds.add(
          Kind.DOUBTED.as(reasons(all().filter(one -> one.verdict() != Verdict.REGRESSIONS))));
    }
    remarks.forEach(it -> grounds.add(Kind.UNTESTED.as(it)));
    if (remarks.isEmpty()) {
      Verdicts.unsure(info, counts, accepted, List.of()).ifPresent(grounds::add);
    }
    grounds.add(Kind.NOTE.as(reasons(all())));
    return grounds;
  }

  private static String reasons(Stream<RunResult> some) {
    return SliceReasons.of(some.map(RunResult::reason).toList());
  }

  private Stream<RunResult> all() {
    return results.values().stream();
  }
}
