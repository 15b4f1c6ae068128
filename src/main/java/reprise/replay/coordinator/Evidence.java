package reprise.replay.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.replay.Repeatability;
import reprise.run.Finding;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.StatementName;
import reprise.run.Undecidable.Group;
import reprise.runtime.Futures;

/**
 * What a control's replay says about the requests that differed on the test server.
 *
 * <table>
 *   <tr><th>The control gives <th>A mismatch is <th>An undecidable request is
 *   <tr><td>production's result <td>a regression <td>a regression, beyond the reach of nondeterminism
 *   <tr><td>the test server's <td>excused <td>undecidable
 *   <tr><td>a third <td>a regression <td>a regression, if no nondeterminism can even hide in it
 * </table>
 */
final class Evidence {
  private final Repeatability repeatability;
  private final RunResult control;

  /** The control's results that were not production's, of the requests that were asked for. */
  private final Map<Long, Outcome> differing = new HashMap<>();

  private List<Group> undecidable = List.of();
  private boolean hasAllResults;

  private Evidence(Repeatability repeatability, RunResult control) {
    this.repeatability = repeatability;
    this.control = control;
  }

  static CompletableFuture<Evidence> read(
      Runs runs,
      String run,
      RunResult control,
      Repeatability repeatability,
      Map<Long, Finding> wanted) {
    var evidence = new Evidence(repeatability, control);
    Consumer<Finding> take =
        finding -> {
          if (wanted.containsKey(finding.request())) {
            evidence.differing.put(finding.request(), finding.actual());
          }
        };
    return runs.findings(
            run,
            Long.MAX_VALUE,
            batch -> {
              batch.forEach(take);
              return Futures.done();
            })
        .thenCompose(_ -> runs.undecidableResults(run, take))
        .thenCombine(
            runs.undecidableGroups(run),
            (onlyCounted, groups) -> {
              evidence.hasAllResults = onlyCounted == 0;
              evidence.undecidable = groups;
              return evidence;
            });
  }

  boolean differsOnControl(long request) {
    return differing.containsKey(request);
  }

  boolean excuses(Request request, Finding mismatch) {
    Outcome onControl = differing.get(mismatch.request());
    return onControl != null && repeatability.agree(request, mismatch.actual(), onControl);
  }

  /** For an undecidable request that differs from production beyond any known nondeterminism. */
  boolean convicts(Request request, Finding finding) {
    Outcome onControl = differing.get(finding.request());
    if (onControl != null) {
      return !repeatability.mayHideIn(request)
          && repeatability.differ(request, finding.actual(), onControl);
    }
    // Hidden nondeterminism may give production's result by luck, but seldom in every execution.
    return (hasAllResults && !repeatability.mayHideIn(request)) || alwaysMatched(request);
  }

  /** For a table in doubt whose final state on the test server is not production's. */
  boolean convicts(String table) {
    return repeatability.spares(table) && !control.differingTables().contains(table);
  }

  private boolean alwaysMatched(Request request) {
    var name = StatementName.of(request.call().statement().label());
    return undecidable.stream()
        .noneMatch(it -> it.key() == Group.OTHERS || Group.nameIn(it.key()).equals(name));
  }
}
