package reprise.postgres.replay.execute;

/**
 * Keeps one statement's latencies comparable between runs. Replies to a batch arrive in clumps, so
 * only an execution that has its connection to itself can be timed. A rare statement always has, a
 * frequent one ever less often, and each such time stands for the executions up to the next. A slow
 * one stands out in a batch too, so among quick ones it stands only for itself.
 */
final class Sampling {
  private static final int EXECUTIONS_PER_STRIDE = 256;
  private static final int LONGEST_STRIDE = 32;
  private static final long QUICK_MICROS = 1000;

  private static final int SLOW_IN_A_ROW = 8;

  private long executions;
  private long nextAlone;
  private long aloneMicros;
  private long usualMicros;
  private long slowInARow = SLOW_IN_A_ROW;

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

  /** An execution's latency, given the time since the reply before it. */
  synchronized long latency(long micros, boolean alone) {
    if (alone) {
      aloneMicros = micros;
      slowInARow = micros < QUICK_MICROS ? 0 : slowInARow + 1;
      usualMicros = slowInARow == 0 || slowInARow >= SLOW_IN_A_ROW ? micros : usualMicros;
    }
    return Math.max(micros, usualMicros);
  }
}
