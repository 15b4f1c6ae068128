package reprise.replay.coordinator;

import java.time.Duration;
import java.util.ArrayDeque;
import reprise.replay.protocol.GateControl.Oldest;
import reprise.replay.protocol.RunStatus;
import reprise.run.Counts;
import reprise.run.RunInfo;
import reprise.run.Slice;

/**
 * Follows the oldest unfinished request: times its stalls, and tells the user how far the run is.
 */
final class Watch {
  private static final long RATE_WINDOW_MILLIS = 5000;

  private final Job job;
  private final RunInfo info;
  private final RunLedger ledger;
  private final Pacer pacer;

  private final ArrayDeque<Sample> recent = new ArrayDeque<>();
  private Oldest oldest = new Oldest(0, 0, "the agents to start");
  private long movedMillis;

  /** The latest moment of the capture that an oldest request began at. */
  private long frontMicros;

  private record Sample(long millis, long requests) {}

  Watch(Job job, RunLedger ledger, Pacer pacer) {
    this.job = job;
    info = job.info();
    this.ledger = ledger;
    this.pacer = pacer;

    movedMillis = ledger.elapsedMillis();
  }

  /** A new attempt goes back, and the stall lasts until it has passed the old front. */
  void observe(Oldest latest) {
    long now = ledger.elapsedMillis();
    boolean due = pacer.isDue(oldest.startMicros());
    if (due) {
      ledger.noteStall(now - movedMillis);
    }
    if (!due || latest.position() > oldest.position()) {
      movedMillis = now;
    }
    if (latest.position() >= oldest.position()) {
      oldest = latest;
    }
    frontMicros = Math.max(frontMicros, latest.startMicros());
    recent.add(new Sample(now, ledger.standing().counts().requests()));
    while (now - recent.element().millis > RATE_WINDOW_MILLIS) {
      recent.remove();
    }
    job.listener().reached(ledger.compared());
    RunStatus status = status();
    boolean waiting = status.paused() || now - movedMillis > 1000;
    job.progress()
        .update(
            Replays.PHASE,
            status.replayed(),
            job.intake().isWhole() ? status.requests() : 0,
            status.mismatches()
                + " mismatches"
                + (job.intake().isWhole() ? "" : ", all provisional; " + lag())
                + tailNote()
                + (waiting ? "; " + waitingFor() : ""));
  }

  private String lag() {
    long front = job.capture().opening().wallMicros() + frontMicros;
    if (awaitsSegment()) {
      front = Math.max(front, 1000 * job.intake().until().toEpochMilli());
    }
    return Math.max(0, job.env().wallMicros() - front) / 1_000_000 + " s behind production";
  }

  private boolean awaitsSegment() {
    return oldest.position() > job.intake().horizon();
  }

  private String waitingFor() {
    if (pacer.isPaused()) {
      return "paused";
    } else if (awaitsSegment()) {
      return "waiting for " + job.intake().awaited();
    }
    return oldest.position() == Long.MAX_VALUE
        ? "finishing"
        : "request " + Math.max(1, oldest.position()) + " waits for " + oldest.waitsFor();
  }

  private String tailNote() {
    Slice slice = info.slice();
    return slice != null && ledger.compared() > slice.until() && ledger.settled() < slice.until()
        ? "; a transaction of the stretch is still open at request " + ledger.compared()
        : "";
  }

  /** How long the oldest request has been due and unfinished. */
  Duration stall() {
    return Duration.ofMillis(ledger.elapsedMillis() - movedMillis);
  }

  RunStatus status() {
    Counts counts = ledger.standing().counts();
    long millis = recent.isEmpty() ? 0 : recent.getLast().millis - recent.element().millis;
    long rate =
        millis == 0 ? 0 : (recent.getLast().requests - recent.element().requests) * 1000 / millis;
    long done = counts.requests();
    long left = Math.max(0, job.requests() - done);
    long atAverageRate = done == 0 ? -1 : left * ledger.elapsedMillis() / done / 1000;
    return new RunStatus(
        info.run(),
        info.capture(),
        pacer.isPaused(),
        done,
        done + left,
        counts.mismatches(),
        rate,
        rate == 0 ? atAverageRate : left / rate,
        job.intake().isWhole() ? waitingFor() : lag() + "; " + waitingFor());
  }
}
