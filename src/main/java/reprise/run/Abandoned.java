package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.run.Ground.Kind;
import reprise.run.RunResult.FinalState;
import reprise.run.RunResult.Verdict;
import reprise.runtime.Futures;

/**
 * Adds to a run's result the differences that only its abandoned work found: a try that was lost or
 * overtaken, or all before the run started over. A bug need not strike twice.
 */
final class Abandoned {
  private final RunFolder folder;
  private final RunResult result;

  private record Seen(long mismatches, List<String> tables) {}

  Abandoned(RunFolder folder, RunResult result) {
    this.folder = folder;
    this.result = result;
  }

  /**
   * @param counted the chains that the result has counted
   * @param proved those of {@code abandoned} whose own result was {@code regressions}
   */
  CompletableFuture<RunResult> addTo(
      List<Chain> counted, List<Chain> abandoned, List<Chain> proved) {
    return seen(counted, proved)
        .thenCombine(
            seen(counted, abandoned),
            (sure, all) -> {
              if (all.mismatches == result.counts().mismatches()
                  && all.tables.equals(sorted(result.differingTables().stream()))) {
                return result;
              }
              return all.equals(sure) && result.verdict() != Verdict.INCONCLUSIVE
                  ? with(all, Judgement.of(Kind.REGRESSION.as(result.reason())))
                  : with(all, Judgement.of(Kind.DOUBTED.as(unproved(all))));
            });
  }

  private CompletableFuture<Seen> seen(List<Chain> counted, List<Chain> others) {
    long[] distinct = {0};
    return FindingsMerge.read(
            folder,
            Stream.concat(counted.stream(), others.stream()).toList(),
            Long.MAX_VALUE,
            batch -> completedFuture(distinct[0] += batch.size()))
        .thenCompose(_ -> Futures.all(others.stream().map(it -> it.standing(folder)).toList()))
        .thenApply(
            standings ->
                new Seen(
                    distinct[0],
                    sorted(
                        Stream.concat(
                            result.differingTables().stream(),
                            standings.stream().flatMap(it -> Chain.tablesOf(it).stream())))));
  }

  private static List<String> sorted(Stream<String> tables) {
    return tables.distinct().sorted().toList();
  }

  /** Only a run's end shows that nobody else wrote to its test database. */
  private String unproved(Seen all) {
    long more = all.mismatches - result.counts().mismatches();
    List<String> tables =
        all.tables.stream().filter(table -> !result.differingTables().contains(table)).toList();
    return String.format(
            Locale.ROOT,
            "%s only in a try that was given up, on a test database that may have been faulty or"
                + " written to by someone else",
            more > 0
                ? String.format(
                    Locale.ROOT,
                    "%,d %s found",
                    more,
                    more == 1 ? "mismatch was" : "mismatches were")
                : "the rows of " + String.join(", ", tables) + " differed")
        + (result.reason().isEmpty() ? "" : "; " + result.reason());
  }

  private RunResult with(Seen all, Judgement judgement) {
    return new RunResult(
        judgement.verdict(),
        judgement.reason(),
        result.captured(),
        result.counts().withMismatches(all.mismatches),
        result.finished() && !all.tables.isEmpty() ? FinalState.DIFFERENT : result.finalState(),
        result.finished() ? all.tables : List.of(),
        result.seconds(),
        result.longestStallMs(),
        result.takeovers(),
        result.attempts(),
        result.resumable(),
        result.checked(),
        null);
  }
}
