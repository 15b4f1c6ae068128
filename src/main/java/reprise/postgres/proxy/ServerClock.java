package reprise.postgres.proxy;

/** Tells the earliest that the server's clock can have read at a moment of the gateway's own. */
final class ServerClock {
  /** The two clocks may part by one in this many: what NTP slews at most. */
  private static final long DRIFT = 2000;

  private static final long JUMP_MICROS = 1000;

  private long reading;
  private long readByNanos;

  ServerClock(long reading, long readByNanos) {
    this.reading = reading;
    this.readByNanos = readByNanos;
  }

  long at(long nanos) {
    long elapsed = nanos - readByNanos;
    return reading + Math.floorDiv(elapsed - Math.abs(elapsed) / DRIFT, 1000);
  }

  /** Takes a reading made between two moments. Returns false if the clock was set back. */
  boolean observe(long clock, long askedNanos, long answeredNanos) {
    boolean steady = clock >= at(askedNanos) - JUMP_MICROS;
    if (!steady || clock > at(answeredNanos)) {
      reading = clock;
      readByNanos = answeredNanos;
    }
    return steady;
  }
}
