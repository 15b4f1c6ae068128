package reprise.postgres.gateway.record;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.probe.ReplicaProgress;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** A session's current transaction: its portals, and what the probes have shown of it. */
final class ProbedTransaction {
  private static final Set<String> OF_READERS = Tokens.words("declare fetch move close set show");

  final Map<String, ProbedExecution> portals = new HashMap<>();

  /** The portals of statements from PREPARE, which are not recorded. */
  final Set<String> otherPortals = new HashSet<>(0);

  /** From ahead of its first Bind that no probe could precede. */
  @Nullable BoundProbe boundProbe;

  private Probes.@Nullable Reading latest;
  private @Nullable Snapshot unrecorded;
  private long unrecordedStart;
  private long parsedAt = Long.MAX_VALUE;
  private long described;
  private boolean probed;
  private boolean aborted;
  private boolean didMoreThanRead;

  /** How many of its statements have rows left to fetch. */
  private int suspended;

  private final @Nullable ReplicaSights sights;

  /** {@code replica} is null on the primary. */
  ProbedTransaction(@Nullable ReplicaProgress replica) {
    sights = replica == null ? null : new ReplicaSights(replica);
  }

  boolean metAPromotion() {
    return sights != null && sights.metAPromotion();
  }

  @Nullable ProbedExecution portal(String name) {
    ProbedExecution latest = portals.get(name);
    return latest == null ? null : latest.portal();
  }

  boolean needsFirstProbe() {
    return !probed;
  }

  boolean hasWritten() {
    return latest != null && latest.xid() != 0;
  }

  /** Takes a statement that has succeeded. */
  void ran(StatementShapes.Shape shape) {
    didMoreThanRead =
        didMoreThanRead
            || !(shape.isPlainRead()
                || shape.verb() == Verb.BEGIN
                || shape.tokens().isAny(0, OF_READERS)
                || shape.tokens().is(0, "select", "set_config"));
  }

  /** Whether it has only read, and its records so far have all that it has begun to read. */
  boolean hasOnlyRead() {
    return !(didMoreThanRead || aborted || hasWritten() || owesProbe())
        && suspended == 0
        && unrecorded == null
        && portals.values().stream().allMatch(ProbedExecution::hasRun);
  }

  /** False until a probe has shown it. */
  boolean isReadCommitted() {
    return latest != null && latest.readCommitted();
  }

  /** Whether a Parse from before that time may have taken its snapshot. */
  boolean parsedBefore(long time) {
    return parsedAt < time;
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

  /** Notes that a Parse, which may take the one snapshot, goes with no probe ahead of it. */
  void parsing(long start) {
    parsedAt = Math.min(parsedAt, start);
    if (sights != null) {
      sights.aheadOfASnapshot();
    }
  }

  /** Whether it may have a snapshot that no probe has seen. */
  boolean owesProbe() {
    return !probed && parsedAt != Long.MAX_VALUE;
  }

  /** Notes that a probe is being sent at the given time, and returns that. */
  long probing(long start) {
    probed = true;
    if (sights != null) {
      sights.aheadOfASnapshot();
    }
    return start;
  }

  /** Returns false if the reading is from another transaction than the last. */
  boolean note(Probes.Reading reading, long start) {
    boolean same = latest == null || latest.now() == reading.now();
    if (latest == null && !reading.readCommitted()) {
      unrecorded = reading.snapshot();
      unrecordedStart = Math.min(start, parsedAt);
    }
    latest = reading;
    if (sights != null) {
      sights.note(reading);
    }
    return same;
  }

  /** Adds what is known to a finished statement. The first one carries the one snapshot. */
  void describe(Exchange exchange) {
    boolean goesOn = exchange.is(Exchange.Flag.SUSPENDED);
    if (goesOn == (exchange.type == Exchange.Type.STATEMENT)) {
      suspended += goesOn ? 1 : -1;
    }
    if (latest != null) {
      exchange.xid = latest.xid();
      exchange.now = latest.now();
      if (latest.logged() > described) {
        exchange.loggedFrom = described;
        exchange.loggedTo = latest.logged();
        described = latest.logged();
      }
      exchange.set(Exchange.Flag.ONE_SNAPSHOT, !latest.readCommitted());
      exchange.set(Exchange.Flag.SERIALIZABLE, latest.isolation().equals("serializable"));
    }
    if (unrecorded != null) {
      exchange.before = unrecorded;
      exchange.start = unrecordedStart;
      unrecorded = null;
    }
    if (sights != null) {
      sights.describe(exchange);
    }
  }
}
