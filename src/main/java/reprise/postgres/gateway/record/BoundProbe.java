package reprise.postgres.gateway.record;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * The snapshot ahead of a query whose Bind comes outside a block, and without its Execute. A whole
 * probe would begin a pipeline there. So the probe is only bound, which takes its snapshot, and is
 * run with the client's first Execute.
 */
final class BoundProbe {
  /**
   * Ordering takes a snapshot's clock to be from soon after it, however long the client pauses.
   * This allows for how far the gateway's clock is behind the server's.
   */
  private static final long LAG_MICROS = 50_000;

  private final SessionRecorder recorder;
  private final long start;
  private final long statementsBefore;
  private long takenBy;
  private @Nullable Snapshot snapshot;

  /** Sends its Bind. {@code start} is no later than now. */
  BoundProbe(SessionRecorder recorder, long start, Consumer<Frame> failed) {
    this.recorder = recorder;
    this.start = start;
    statementsBefore = recorder.statementsSent;
    recorder.probes.bindSnapshot(failed, () -> takenBy = recorder.recording.now() + LAG_MICROS);
  }

  /** Whether the statement that is being sent is the first since. Another may close its portal. */
  boolean isAheadOfFirstStatement() {
    return recorder.statementsSent == statementsBefore + 1;
  }

  void run(Consumer<Frame> failed) {
    recorder.probes.boundSnapshot(failed, found -> snapshot = found);
  }

  /** Has a statement begin there, once it has been run. */
  void begin(Exchange statement) {
    Snapshot found = Objects.requireNonNull(snapshot);
    statement.start = start;
    statement.before =
        new Snapshot(found.xmax(), found.running(), Math.min(found.clock(), takenBy));
  }
}
