package reprise.postgres.proxy;

import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/** What the probes have shown of a session's current transaction. */
final class OpenTransaction {
  private Probes.@Nullable Reading latest;
  private @Nullable Snapshot unrecorded;
  private long unrecordedStart;
  private boolean probed;
  private boolean aborted;

  boolean needsFirstProbe() {
    return !probed;
  }

  boolean hasOneSnapshot() {
    return latest != null && !latest.readCommitted();
  }

  /** Whether the server rejects all but a rollback, probes included. */
  boolean isAborted() {
    return aborted;
  }

  void setAborted(boolean now) {
    aborted = now;
    probed = latest != null;
  }

  /** Notes that a probe is being sent at the given time, and returns that. */
  long probing(long start) {
    probed = true;
    return start;
  }

  /** Returns false if the reading is from another transaction than the last. */
  boolean note(Probes.Reading reading, long start) {
    boolean same = latest == null || latest.now() == reading.now();
    if (latest == null && !reading.readCommitted()) {
      unrecorded = reading.snapshot();
      unrecordedStart = start;
    }
    latest = reading;
    return same;
  }

  /** Adds what is known to a finished statement. The first one carries the one snapshot. */
  void describe(Exchange exchange) {
    if (latest != null) {
      exchange.xid = latest.xid();
      exchange.now = latest.now();
      exchange.set(Exchange.Flag.ONE_SNAPSHOT, !latest.readCommitted());
      exchange.set(Exchange.Flag.SERIALIZABLE, latest.isolation().equals("serializable"));
    }
    if (unrecorded != null) {
      exchange.before = unrecorded;
      exchange.start = unrecordedStart;
      unrecorded = null;
    }
  }
}
