package reprise.postgres.gateway.statement;

/** Learns whether a query is so brief that to run it twice at times costs less than round trips. */
public final class QueryDuration {
  private static final long BRIEF_MICROS = 500;

  /** The gateway's own view includes the wait for its loop, so it only tells a very slow run. */
  private static final long SLOW_MICROS = 50_000;

  private static final int PROOFS = 3;
  private static final int RUNS_PER_PROOF = 128;

  private int proofs;
  private int runsLeft;

  /** Whether the next run may go ahead of its probes. Otherwise it should be timed. */
  public boolean allowsRun() {
    if (runsLeft == 0) {
      return false;
    }
    runsLeft--;
    return true;
  }

  /** Takes the time of an Execute, by the server's clock. */
  public void timed(long micros) {
    proofs = micros > BRIEF_MICROS ? 0 : Math.min(proofs + 1, PROOFS);
    runsLeft = proofs == PROOFS ? RUNS_PER_PROOF : 0;
  }

  /** Takes the time of a run that went ahead, as the gateway saw it. */
  public void ranAhead(long micros) {
    if (micros > SLOW_MICROS) {
      timed(micros);
    }
  }
}
