package reprise.replay.agent;

/** Counts the {@linkplain reprise.plan.format.Page#weight weight} of an agent node's pages. */
final class PageRoom {
  private final long limit;
  private long held;

  PageRoom(long limit) {
    this.limit = limit;
  }

  boolean allowsReadAhead() {
    return held < limit;
  }

  /** Large pages may lie far ahead, so they leave half of the room to the others. */
  boolean fitsLarge(long weight) {
    return held + weight <= limit / 2;
  }

  /** A negative weight gives room back. */
  void take(long weight) {
    held += weight;
  }
}
