package reprise.replay.coordinator;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.replay.TestDatabase.FinalState;
import reprise.run.Checkpoint;
import reprise.run.Counts;
import reprise.run.Finding;
import reprise.run.RunResult;
import reprise.run.RunResult.Verdict;
import reprise.run.StatementName;
import reprise.run.Undecidable;

/** A run's findings and verdict, as the {@link Control} changes them. It never gives consistent. */
final class Revision {
  private static final String NOTE = "The control server ";

  private final Checkpoint last;
  private final Map<Long, Finding> mismatches = new LinkedHashMap<>();
  private final List<Finding> kept;
  private final UndecidableTally tally;
  private Counts counts;

  /** The lists hold the whole run's findings. */
  Revision(
      Checkpoint last, List<Finding> mismatches, List<Finding> kept, Set<StatementName> accepted) {
    this.last = last;
    mismatches.forEach(finding -> this.mismatches.put(finding.request(), finding));
    this.kept = new ArrayList<>(kept);
    tally = new UndecidableTally(last.undecidable().groups(), accepted);
    counts = last.standing().counts();
  }

  /** Turns a mismatch into an undecidable request. They come in request order. */
  void excuse(Finding finding, Request request) {
    mismatches.remove(finding.request());
    var name = StatementName.of(request.call().statement().text());
    if (tally.add(Undecidable.Group.keyOf(name, request.outcome(), finding.actual()), finding)) {
      kept.add(finding);
    }
    long read = request.kind() == Request.Kind.READ ? 1 : 0;
    counts = counts.plus(new Counts(0, 0, -read, 0, -1, 1, 0));
  }

  /** One that takes the place of the run's whole chain. */
  Checkpoint checkpoint() {
    Checkpoint.Standing old = last.standing();
    return new Checkpoint(
        new Checkpoint.Standing(
            old.attempt(),
            old.gateways(),
            counts,
            old.elapsedMillis(),
            old.longestStallMs(),
            old.takeovers(),
            old.attempts(),
            old.differingAtCut()),
        last.marks(),
        List.copyOf(mismatches.values()),
        new Undecidable(tally.take().groups(), kept));
  }

  /** {@code tables} are those whose final state made the run's verdict regressions. */
  RunResult result(RunResult first, List<String> tables, FinalState onTest, FinalState onControl) {
    long requests = first.counts().mismatches() - counts.mismatches();
    List<String> shared =
        tables.stream()
            .filter(table -> areAlike(table, onTest.digests(), onControl.digests()))
            .toList();
    String found =
        Stream.of(
                requests == 0
                    ? ""
                    : String.format(
                        Locale.ROOT, "result for %,d of the differing requests", requests),
                shared.isEmpty() ? "" : "final state of " + TableDigests.some(shared))
            .filter(part -> !part.isEmpty())
            .collect(joining(", and its "));
    String note =
        found.isEmpty()
            ? "replayed the capture too, and explains none of these differences."
            : "gave the test server's "
                + found
                + ". That is a limit of Reprise and no regression, and --accept does not excuse"
                + " it.";
    boolean stands = counts.mismatches() > 0 || shared.size() < tables.size();
    return revised(first, stands ? Verdict.REGRESSIONS : Verdict.INCONCLUSIVE, counts, note);
  }

  static RunResult unchecked(RunResult first, String why) {
    String note = "could not check these differences, so they stand: " + why + ".";
    return revised(first, first.verdict(), first.counts(), note);
  }

  /** A negative count of rows stands for contents that are not known. */
  private static boolean areAlike(String table, TableDigests one, TableDigests other) {
    TableDigests.Digest digest = one.tables().get(table);
    return digest != null && digest.rows() >= 0 && digest.equals(other.tables().get(table));
  }

  /** The note replaces that of a command which was killed before it reported. */
  private static RunResult revised(RunResult first, Verdict verdict, Counts counts, String note) {
    String own = first.reason().split(NOTE, 2)[0].strip();
    String stop = own.isEmpty() ? "" : own.endsWith(".") ? " " : ". ";
    return new RunResult(
        verdict,
        own + stop + NOTE + note,
        first.captured(),
        counts,
        first.finalState(),
        first.differingTables(),
        first.seconds(),
        first.longestStallMs(),
        first.takeovers(),
        first.attempts(),
        first.resumable());
  }
}
