package reprise.postgres.replay.compare;

import java.util.List;
import java.util.Optional;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.directions.Directions;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.Warnings;

/** The notices that the database's own code raised during one step, and the server's warnings. */
public final class Notices {
  private long digest = NoticeDigest.NONE;
  private int count;
  private String first = "";
  private List<String> warnings = List.of();

  public void add(Frame notice) {
    var report = (Backend.Report) Backend.parse(notice);
    long raised = NoticeDigest.of(report);
    warnings = Warnings.with(warnings, report);
    if (raised != NoticeDigest.NONE) {
      digest = NoticeDigest.both(digest, raised);
      first = count++ == 0 ? report.message() : first;
    }
  }

  boolean hasMinor() {
    return Warnings.hasMinor(warnings);
  }

  long digest() {
    return digest;
  }

  /** Says how the warnings of a captured statement differ from production's. */
  Optional<String> contrastWarnings(Directions directions) {
    // Only some executions of a named statement come with its Parse.
    boolean named = directions.is(Directions.Flag.PREPARED);
    List<String> before =
        named ? Warnings.ofRunning(directions.warnings) : Warnings.only(false, directions.warnings);
    List<String> now = named ? Warnings.ofRunning(warnings) : Warnings.only(false, warnings);
    return !runs(directions) || directions.isFromEarlierFormat() || before.equals(now)
        ? Optional.empty()
        : Optional.of(
            "the server's warnings have the SQLSTATEs %s, and had %s in production"
                .formatted(now, before));
  }

  /**
   * Says how the server's other messages differ: a statement's notices, and a commit's warnings.
   * They prove no regression, since versions differ in them and an earlier capture lacks a
   * commit's.
   */
  Optional<String> contrastOthers(Directions directions, boolean hasNotices) {
    boolean commits = directions.action == Directions.Action.COMMIT;
    List<String> before = Warnings.only(!commits, directions.warnings);
    List<String> now = Warnings.only(!commits, warnings);
    return before.equals(now) || !(commits || (hasNotices && runs(directions)))
        ? Optional.empty()
        : Optional.of(
            "the server's messages at a %s have the SQLSTATEs %s, and the capture has %s"
                .formatted(commits ? "commit" : "schema change", now, before));
  }

  private static boolean runs(Directions directions) {
    return switch (directions.action) {
      case RUN, TRY, LAST_TRY -> true;
      default -> false;
    };
  }

  /** Says how they differ from production's, of which a capture keeps only the digest. */
  String contrast(long production) {
    return count == 0
        ? "its code raised notices in production, and none here"
        : "its code raised %s in production. Here it raised %d, starting with: %s"
            .formatted(
                production == NoticeDigest.NONE ? "no notices" : "other notices", count, first);
  }
}
