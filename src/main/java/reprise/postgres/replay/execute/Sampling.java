package reprise.postgres.replay.execute;

/**
 * Keeps one statement's latencies comparable between runs. Replies to a batch arrive in clumps, so
 * only an execution that has its connection to itself can be timed. A rare statement always has, a
 * frequent one ever less often, and each such time stands for the executions up to the next.
 */
final class Sampling {
  private static final int EXECUTIONS_PER_STRIDE = 256;
  private static final int LONGEST_STRIDE = 32;
  private static final long QUICK_MICROS = 1000;

  private long executions;
  private long nextAlone;
  private long aloneMicros;

  /** Counts an execution, and says whether it must go alone. */
  synchronized boolean nextGoesAlone() {
    if (++executions < nextAlone) {
      return false;
    }
    nextAlone = executions + Math.min(LONGEST_STRIDE, 1 + executions / EXECUTIONS_PER_STRIDE);
    return true;
  }

  /** Whether the statement is a frequent one, and was quick when it was last timed. */
  synchronized boolean isQuick() {
    return executions > EXECUTIONS_PER_STRIDE && aloneMicros > 0 && aloneMicros < QUICK_MICROS;
  }

  /**
   * An execution's latency, given the time since the reply before it. One that is slow stands out
   * in a batch too.
   */
  synchronized long latency(long micros, boolean alone) {
    aloneMicros = alone ? micros : aloneMicros;
    return Math.max(micros, aloneMicros);
  }
}
