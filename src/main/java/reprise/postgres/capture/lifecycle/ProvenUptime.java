package reprise.postgres.capture.lifecycle;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.postgres.raw.Exchange;

/**
 * Finds how long a server is known to have run without a crash, where its WAL was read only in
 * part. A crash ends every session, so one that got answers before and after a moment vouches for
 * it. Behind a pooler a session can outlive a crash, until its next probe finds another server
 * process and ends its records. So only probed answers count.
 */
final class ProvenUptime {
  private record Answered(long from, long to) {
    Answered and(Answered other) {
      return new Answered(Math.min(from, other.from), Math.max(to, other.to));
    }
  }

  private final long lastReadXid;
  private final Map<Long, Answered> sessions = new HashMap<>();
  private long readUntil;

  /** {@code lastReadXid} is the highest ID in the part that was read since {@code began}. */
  ProvenUptime(long began, long lastReadXid) {
    this.lastReadXid = lastReadXid;
    readUntil = began;
  }

  /** Takes the records in any order. */
  synchronized void take(Exchange record) {
    if (record.type != Exchange.Type.STATEMENT
        || record.outcome.failed()
        || record.is(Exchange.Flag.ABANDONED)) {
      return;
    }
    if (record.before != null || record.after != null) {
      sessions.merge(record.session, new Answered(record.start, record.end), Answered::and);
    }
    if (record.xid != 0 && record.xid <= lastReadXid) {
      readUntil = Math.max(readUntil, record.start);
    }
  }

  synchronized long until() {
    long until = readUntil;
    List<Answered> inOrder =
        sessions.values().stream().sorted(Comparator.comparingLong(Answered::from)).toList();
    for (Answered session : inOrder) {
      until = session.from <= until ? Math.max(until, session.to) : until;
    }
    return until;
  }
}
