package reprise.postgres.replay;

import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.server.Raised;

/** The notices that the database's own code raised during one step. */
final class Notices {
  private long digest = Raised.NONE;
  private int count;
  private String first = "";

  void add(Frame notice) {
    var report = (Backend.Report) Backend.parse(notice);
    long raised = Raised.of(report);
    if (raised != Raised.NONE) {
      digest = Raised.both(digest, raised);
      first = count++ == 0 ? report.message() : first;
    }
  }

  long digest() {
    return digest;
  }

  /** Says how they differ from production's, of which a capture keeps only the digest. */
  String contrast(long production) {
    return count == 0
        ? "its code raised notices in production, and none here"
        : "its code raised %s in production. Here it raised %d, starting with: %s"
            .formatted(production == Raised.NONE ? "no notices" : "other notices", count, first);
  }
}
