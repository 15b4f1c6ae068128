package reprise.postgres.order.session;

import reprise.postgres.raw.Drift;
import reprise.postgres.raw.Exchange;

/** How far a session's gateway can be behind the server's clock, as the session's probes show. */
final class ClockLag {
  /** A gateway's first reading is the capture's first snapshot, which takes a while to reach it. */
  private static final long FIRST_MICROS = 1_000_000;

  private long most = FIRST_MICROS;
  private long since;

  ClockLag(long captureStart) {
    since = captureStart;
  }

  /** A probe reads the clock after the gateway has noted the statement's start. */
  void observe(Exchange call) {
    if (call.before != null && call.before.clock() < latest(call.start)) {
      most = Math.max(0, call.before.clock() - call.start);
      since = call.start;
    }
  }

  /** The latest that the server's clock can have read when the gateway's gave this. */
  long latest(long time) {
    return time + most + Drift.bothWays(Math.max(0, time - since));
  }
}
