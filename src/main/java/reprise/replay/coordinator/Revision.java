package reprise.replay.coordinator;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import reprise.capture.Manifest;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.replay.TestDatabase.FinalState;
import reprise.run.Checkpoint;
import reprise.run.Counts;
import reprise.run.Finding;
import reprise.run.Ground.Kind;
import reprise.run.Judgement;
import reprise.run.OpenDoubts;
import reprise.run.RunResult;
import reprise.run.RunResult.Verdict;
import reprise.run.StatementName;
import reprise.run.Undecidable;

/**
 * A run's findings and verdict, as the {@link Control} changes them. It excuses no run as
 * consistent.
 */
final class Revision {
  private static final String NOTE = "The control server ";

  private final Checkpoint last;
  private final Map<Long, Finding> mismatches = new TreeMap<>();
  private final List<Finding> kept;
  private final UndecidableTally tally;
  private final List<String> excusedTables = new ArrayList<>();
  private final List<String> convictedTables = new ArrayList<>();
  private final List<String> standingTables = new ArrayList<>();
  private long convicted;
  private Counts counts;
  private boolean changed;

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
    if (tally.add(groupOf(finding, request), finding)) {
      kept.add(finding);
    }
    addMismatches(-1, request);
  }

  /** Turns an undecidable request into a mismatch. */
  void convict(Finding finding, Request request) {
    if (mismatches.putIfAbsent(finding.request(), finding) == null) {
      tally.remove(groupOf(finding, request));
      convicted++;
      addMismatches(1, request);
    }
  }

  boolean isChanged() {
    return changed;
  }

  private static long groupOf(Finding finding, Request request) {
    var name = StatementName.of(request.call().statement().label());
    return Undecidable.Group.keyOf(name, request.outcome(), finding.actual());
  }

  private void addMismatches(long change, Request request) {
    long reads = request.kind() == Request.Kind.READ ? change : 0;
    counts = counts.plus(new Counts(0, 0, reads, 0, change, -change, 0));
    changed = true;
  }

  /** One that takes the place of the run's whole chain. */
  Checkpoint checkpoint() {
    Checkpoint.Standing old = last.standing();
    List<Undecidable.Group> groups = tally.take().groups();
    // A group that is left needs its first result as an example.
    kept.removeIf(
        it ->
            mismatches.containsKey(it.request())
                && groups.stream().noneMatch(group -> group.firstRequest() == it.request()));
    return new Checkpoint(
        new Checkpoint.Standing(
            old.attempt(),
            old.gateways(),
            counts,
            old.elapsedMillis(),
            old.longestStallMs(),
            old.takeovers(),
            old.attempts(),
            old.differingAtCut(),
            old.storeTimestamp()),
        last.marks(),
        List.copyOf(mismatches.values()),
        new Undecidable(groups, kept));
  }

  void judgeTables(
      Manifest capture,
      RunResult first,
      FinalState onTest,
      FinalState onControl,
      Evidence evidence) {
    List<String> untainted = Verdicts.untainted(capture, onTest, first.differingTables(), false);
    for (String table : first.differingTables()) {
      if (!untainted.contains(table)) {
        if (evidence.convicts(table)) {
          convictedTables.add(table);
          standingTables.add(table);
        }
      } else if (areAlike(table, onTest.digests(), onControl.digests())) {
        excusedTables.add(table);
      } else {
        standingTables.add(table);
      }
    }
  }

  RunResult result(RunResult first, FinalState onTest, OpenDoubts doubts) {
    // A command that was killed may have revised the findings already.
    long excused = Math.max(0, first.counts().mismatches() + convicted - counts.mismatches());
    var notes = new ArrayList<String>();
    if (convicted > 0 || !convictedTables.isEmpty()) {
      notes.add(
          "did not give the test server's "
              + what(convicted, "requests in doubt", convictedTables)
              + ". No nondeterminism explains that, so it is a regression.");
    }
    if (excused > 0 || !excusedTables.isEmpty()) {
      notes.add(
          "gave the test server's "
              + what(excused, "differing requests", excusedTables)
              + ". That is a limit of Reprise and no regression, and --accept does not excuse"
              + " it.");
    }
    boolean stands = doubts.leaveProof(mismatches.values(), standingTables);
    boolean was = first.verdict() == Verdict.REGRESSIONS;
    if (notes.isEmpty()) {
      notes.add(
          stands || was
              ? "replayed the capture too, and explains none of these differences."
              : "replayed the capture too, and shows no regression among the requests in doubt.");
    }
    Kind kind =
        stands ? Kind.REGRESSION : first.verdict() == Verdict.CONSISTENT ? Kind.NOTE : Kind.DOUBTED;
    Judgement judgement = Judgement.of(kind.as(stands && !was ? onTest.note() : first.reason()));
    return revised(
        first, judgement.verdict(), counts, judgement.reason(), String.join(" It ", notes));
  }

  static RunResult unchecked(RunResult first, String why) {
    String note = "could not check these differences, so they stand: " + why + ".";
    return revised(first, first.verdict(), first.counts(), first.reason(), note);
  }

  static RunResult withoutControl(RunResult first) {
    String note =
        "is not set up, so nothing has ruled out a limit of Reprise. `reprise up --control` adds"
            + " one.";
    return revised(first, first.verdict(), first.counts(), first.reason(), note);
  }

  private static String what(long requests, String kind, List<String> tables) {
    return Stream.of(
            requests == 0
                ? ""
                : String.format(Locale.ROOT, "result for %,d of the %s", requests, kind),
            tables.isEmpty() ? "" : "final state of " + TableDigests.some(tables))
        .filter(part -> !part.isEmpty())
        .collect(joining(", and its "));
  }

  /** A negative count of rows stands for contents that are not known. */
  private static boolean areAlike(String table, TableDigests one, TableDigests other) {
    TableDigests.Digest digest = one.tables().get(table);
    return digest != null && digest.rows() >= 0 && digest.equals(other.tables().get(table));
  }

  /** The note replaces that of a command which was killed before it reported. */
  private static RunResult revised(
      RunResult first, Verdict verdict, Counts counts, String reason, String note) {
    String ifAccepted = first.noteIfAccepted();
    boolean stays = verdict == first.verdict() && counts.equals(first.counts());
    return new RunResult(
        verdict,
        withNote(reason, note),
        first.captured(),
        counts,
        first.finalState(),
        first.differingTables(),
        first.seconds(),
        first.longestStallMs(),
        first.takeovers(),
        first.attempts(),
        first.resumable(),
        true,
        (stays && ifAccepted != null) ? withNote(ifAccepted, note) : null);
  }

  private static String withNote(String reason, String note) {
    String own = reason.split(NOTE, 2)[0].strip();
    return own + (own.isEmpty() ? "" : own.endsWith(".") ? " " : ". ") + NOTE + note;
  }
}
