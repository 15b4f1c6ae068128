package reprise.cli;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.plan.format.Plan;
import reprise.replay.fleet.Fleet;
import reprise.report.Words;
import reprise.run.Exclusion;
import reprise.run.RunInfo;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Cluster;
import reprise.store.kv.PlantedFault;

/** The options of {@code replay}, and which of them go together. */
final class ReplayOptions {
  private static final int LONGEST_LABEL = 200;

  // Flat out gives the verdict soonest: hot-row ran at 400,000 requests a second, where production
  // had 25,000. Off, since latencies are then not those of production's load. Use max when only the
  // results matter. See journal/beside-the-sequencer.md.
  @Option(
      names = "--speed",
      paramLabel = "X|max",
      description =
          "Times production's pace, or flat out. The default is 1, and with --follow max.")
  @Nullable String speed;

  // Saves the time of a capture's pauses. Off, since a database also works in them, and latencies
  // may show that. Turn it on for a paced run of a sparse capture. See journal/switches.md.
  @Option(names = "--skip-idle", description = "Cut short the pauses in which no request ran.")
  boolean skipIdle;

  // Saves the restore, and keeps what was changed by hand after one. Off, since a used database has
  // other rows than the base. Turn it on after `reprise restore` and a migration. See
  // journal/postgres-restore.md.
  @Option(
      names = "--no-restore",
      description = "Use the test database as it is. Its rows must be the capture's base.")
  boolean noRestore;

  // Shows what the graph costs: hot-row took 1.9 times its unordered time. Off, since results then
  // differ from run to run. Turn it on only to measure. See journal/replay-speed.md.
  @Option(
      names = "--unordered",
      description = "Ignore the graph, as a speed baseline. The verdict is inconclusive.")
  boolean unordered;

  // Takes syncs off the critical path: hot-row went from about 410,000 to 720,000 requests a second
  // on one machine. Off, since the run then does not test durable commits. Turn it on when the
  // change under test is far from the log and the disks. See journal/beside-the-sequencer.md.
  @Option(
      names = "--async-commit",
      description =
          "Let the test database confirm commits before they are durable. It is faster, and does"
              + " not test the disks.")
  boolean asyncCommit;

  // Shows that a bug is caught, and how it is reported. Off, since it makes the test store wrong.
  // Turn it on to try Reprise, or a pipeline's handling of its verdicts. See
  // journal/first-causes.md.
  @Option(
      names = "--inject",
      paramLabel = "BUG",
      description =
          "Plant a fault in the test store: stale-read, lost-write, phantom or slow:TABLE:PERCENT.")
  String fault = "";

  // Lets a run with undecidable requests be consistent. Off, since only a person can say that a
  // statement does not matter. Turn it on once you have reviewed a run's list. See
  // journal/accepting-statements.md.
  @Option(
      names = "--accept",
      paramLabel = "FILE",
      description =
          "Accept the undecidable statements that the file names. A run writes such a list, for you"
              + " to review.")
  @Nullable Path acceptFile;

  // As --accept, with no list to review. Off, since a regression can hide in any share. Turn it on
  // only where statements vary too much to be listed. See journal/accepting-statements.md.
  @Option(
      names = "--allow-undecidable",
      paramLabel = "PERCENT",
      description =
          "The share of requests that may be undecidable in a consistent run, whatever their"
              + " statements. Prefer --accept.")
  double allowUndecidable;

  // Divides the critical path: hot-row's 180 million requests took 117 s from seal to report on 16
  // machines. Off, since it needs more test databases, and none of them sees the whole history.
  // Turn it on when a whole run takes too long. See journal/many-test-databases.md.
  @Option(
      names = "--slices",
      paramLabel = "N|auto",
      converter = SliceCount.class,
      description =
          "Cut the capture into N slices, and replay them on all the test databases at once. auto"
              + " chooses N, and runs several at once on each PostgreSQL server.")
  @Nullable Integer slices;

  // Replays one stretch: the last 100,000 of 1.6 million requests took 2.5 s, and all took 18 s.
  // Off, since it judges nothing else. Turn it on to try a fix for a mismatch in a long capture.
  // See journal/slices.md.
  @Option(
      names = "--from",
      paramLabel = "REQUEST",
      description = "Start with this request's transaction, on the rows that production had then.")
  @Nullable Long from;

  // Leaves the test database as it was at a request. Off, since the rest is not judged. Turn it on
  // to look at the rows around a mismatch. See journal/replay-recovery.md.
  @Option(
      names = "--until",
      paramLabel = "REQUEST",
      description =
          "Stop after this request. The run can be resumed. With --from, it ends the stretch.")
  long until = Long.MAX_VALUE;

  // Gives findings during the recording, and the verdict soon after the stop. Off, since it holds
  // the test database for the whole window. Turn it on once `capture start` has returned. See
  // journal/following.md.
  @Option(
      names = "--follow",
      description = "Replay a capture while it records. The run ends after its stop.")
  boolean follow;

  // Keeps the work of a run that stopped. Off, since the build under test may have changed since.
  // Turn it on after an outage, an interrupt or --until. See journal/replay-recovery.md.
  @Option(
      names = "--resume",
      description = "Finish the capture's last run, with the options that it began with.")
  boolean resume;

  @Option(
      names = "--label",
      paramLabel = "TEXT",
      description =
          "Name the run in lists and reports. Commands that read a run also take its label.")
  @Nullable String label;

  // Keeps a client such as a monitor out of the verdict and the load. Off, since its reads are then
  // not tested. Turn it on for one that is tested in another way. See journal/excluding-clients.md.
  @Option(
      names = "--exclude",
      paramLabel = "CLIENT",
      description =
          "On PostgreSQL, leave out the reads of user=NAME or application=NAME. Its writes still"
              + " run. It can be repeated.")
  List<String> excluded = new ArrayList<>();

  @Mixin Waive waive = new Waive();

  @Mixin ReplayCommands.Trust trust = new ReplayCommands.Trust();

  long stopAfter() {
    return from == null ? until : Long.MAX_VALUE;
  }

  /** Gives -1 for what is neither {@code auto} nor a positive number. */
  static final class SliceCount implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return text.equals("auto")
          ? Fleet.AUTO
          : text.matches("0*[1-9]\\d{0,8}") ? Integer.parseInt(text) : -1;
    }
  }

  boolean beginsWholeRun() {
    return !resume && from == null && until == Long.MAX_VALUE;
  }

  private void checkSlices() {
    if (slices != null && (slices < 0 || slices > Fleet.MOST_SLICES)) {
      throw Failure.badInput(
          "--slices takes a number from 1 to " + Fleet.MOST_SLICES + ", or auto");
    }
    if (slices != null && (from != null || until != Long.MAX_VALUE || noRestore || unordered)) {
      throw Failure.badInput(
          "--slices restores each slice's rows and replays the whole capture in order, so it"
              + " cannot take --from, --until, --no-restore or --unordered");
    }
  }

  private void checkLabel() {
    if (label != null
        && (label.isBlank()
            || label.length() > LONGEST_LABEL
            || label.codePoints().anyMatch(Words::isHidden)
            || Runs.isName(label))) {
      throw Failure.badInput(
          "--label takes one line of 1 to "
              + LONGEST_LABEL
              + " visible characters, unlike a run's name");
    }
  }

  void check(Cluster cluster) {
    checkLabel();
    waive.waivers();
    if (!exclusions().isEmpty() && !cluster.usesPostgres()) {
      throw Failure.badInput("--exclude is for PostgreSQL: the store's captures name no clients");
    }
    speedFactor();
    checkSlices();
    if (!(allowUndecidable >= 0 && allowUndecidable <= 100)) {
      throw Failure.badInput("--allow-undecidable takes a percentage from 0 to 100");
    }
    if (noRestore && !trust.names.isEmpty()) {
      throw Failure.badInput("--trust takes effect in a restore: give it to `reprise restore`");
    }
    if (follow && from != null) {
      throw Failure.badInput(
          "--follow replays the whole capture in order, so it cannot take --from");
    }
    if (follow
        && slices != null
        && (!cluster.usesPostgres() || cluster.testDatabases().size() < 2)) {
      throw Failure.badInput(
          "--follow cannot take --slices here: that needs at least two PostgreSQL test databases,"
              + " which take turns");
    }

    if (until < 1) {
      throw Failure.badInput("--until takes a request ID, from 1");
    }
    if (from != null && (from < 1 || from > until)) {
      throw Failure.badInput("--from takes a request ID, from 1 up to that of --until");
    }
    if (from != null && noRestore) {
      throw Failure.badInput(
          "--from restores the rows that production had at that request, so it cannot take"
              + " --no-restore");
    }
    if (!fault.isEmpty()) {
      if (cluster.usesPostgres()) {
        throw Failure.badInput(
            "--inject plants a fault in the test store, and this cluster tests PostgreSQL");
      }
      PlantedFault.parse(fault, 0);
    }
  }

  void checkSlowTable(Manifest capture) {
    PlantedFault planted = PlantedFault.parse(fault, 0);
    if (planted != null
        && planted.kind() == PlantedFault.Kind.SLOW
        && capture.closing() != null
        && Stream.of(capture.opening().digests(), capture.closing().digests())
            .noneMatch(digests -> digests.tables().containsKey(planted.slowTable()))) {
      throw Failure.badInput(
          capture.name()
              + " has no rows in a table named '"
              + planted.slowTable()
              + "' to slow down");
    }
  }

  private List<Exclusion> exclusions() {
    return excluded.stream().map(Exclusion::parse).distinct().toList();
  }

  /** 0 for flat out. */
  private double speedFactor() {
    if (speed == null) {
      return follow ? 0 : 1;
    }
    if (speed.equals("max")) {
      return 0;
    }
    if (!speed.matches("\\d*\\.?\\d+") || Double.parseDouble(speed) < 0.001) {
      throw Failure.badInput("--speed takes max, or a number from 0.001 up, not '" + speed + "'");
    }
    return Double.parseDouble(speed);
  }

  RunInfo checkSameAs(RunInfo info) {
    boolean differs =
        (speed != null && speedFactor() != info.speed())
            || (!fault.isEmpty() && !fault.equals(info.fault()))
            || (allowUndecidable != 0 && allowUndecidable != info.allowUndecidable())
            || (label != null && !label.equals(info.label()))
            || (!excluded.isEmpty() && !exclusions().equals(info.exclusions()))
            || (unordered && !info.unordered())
            || (asyncCommit && !info.asyncCommit())
            || (skipIdle && !info.skipIdle())
            || (noRestore && info.restore())
            || (slices != null
                && ((slices == Fleet.AUTO || info.plan().growing())
                    ? info.slices() == 0
                    : Math.min(slices, info.plan().requests()) != info.slices()))
            || (until != Long.MAX_VALUE && info.slices() > 0)
            || (from != null && !isSameStretch(info, from));
    if (differs) {
      throw Failure.badInput(
          "run " + info.run() + " began with other options; give --resume alone to keep them");
    }
    return info;
  }

  private boolean isSameStretch(RunInfo info, long request) {
    Slice slice = info.slice();
    return slice != null
        && slice.from() <= request
        && slice.until() == Math.min(until, info.plan().requests());
  }

  RunInfo newRun(String run, String capture, Instant now, Plan plan) {
    return new RunInfo(
            run,
            capture,
            plan,
            now,
            !noRestore,
            speedFactor(),
            skipIdle,
            unordered,
            fault,
            allowUndecidable)
        .withAsyncCommit(asyncCommit)
        .excluding(exclusions())
        .withLabel(label);
  }
}
