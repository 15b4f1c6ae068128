package reprise.postgres.gateway.record;

import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.probe.Samples;

/**
 * How a read of rows that seldom change does without probes. Its snapshot lies between an earlier
 * one and the time of its answer. Ordering finds that mostly no commit in between touched its rows.
 * See journal/passive-reads.md.
 *
 * @param borrowed another probe's snapshot, or null if it has a probe ahead of it
 * @param probedBehind whether that probe must show more than the snapshot
 */
record PassiveRead(Samples.@Nullable Sample borrowed, boolean probedBehind) {
  /**
   * For tests: makes reads passive from a capture's start, however hot their rows, so that short
   * workloads have many with several places. It is off since trying can pass a wrong result.
   */
  static final boolean ALWAYS = System.getenv("REPRISE_ALWAYS_PASSIVE") != null;

  /** The highest chance that its result changes in its interval. */
  private static final double MOST_RISK = ALWAYS ? 1e6 : 0.005;

  /** A read brings a probe if no other has for this long. */
  private static final long SAMPLE_NANOS = 1_000_000;

  /** No older sample is borrowed. */
  static final long OLDEST_NANOS = 100_000_000;

  /**
   * Null if it needs its probes.
   *
   * @param sample the latest from before its first message went
   * @param start when that was
   */
  static @Nullable PassiveRead of(
      SessionRecorder recorder, PlainRead read, Samples.@Nullable Sample sample, long start) {
    Recording recording = recorder.recording;
    SessionLog log = recorder.sessionLog;
    ProbedExecution running = recorder.running;
    if (!read.history().mayBePassive()
        || recorder.early
        || recording.hazards.pooled()
        || !recorder.probes.lastReadCommitted()
        || log.transaction.hasWritten()
        || (running != null && running.mayWrite())) {
      return null;
    }
    long now = recording.env.nanoTime();
    long takes = read.history().usualNanos();
    long mostNanos = Math.min((long) (1e9 * MOST_RISK / read.changesASecond(now)), OLDEST_NANOS);
    if (takes + SAMPLE_NANOS > mostNanos) {
      return null;
    }
    // A lone statement has a snapshot of its own at any isolation level.
    boolean hasOwnSnapshot =
        log.transaction.isReadCommitted()
            || (running == null
                && log.isAtFirstStatement()
                && !log.transaction.parsedBefore(start));
    if (!hasOwnSnapshot || read.history().isDueForProbes()) {
      return new PassiveRead(null, true);
    }
    boolean borrows =
        sample != null
            && (running == null || running.hasBorrowed())
            && now - recording.samples.askedNanos() < SAMPLE_NANOS
            && now - sample.sentNanos() < Math.min(2 * (takes + SAMPLE_NANOS), mostNanos - takes)
            && log.mayBorrow(sample);
    return new PassiveRead(borrows ? sample : null, false);
  }
}
