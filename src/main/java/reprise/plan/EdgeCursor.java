package reprise.plan;

import reprise.model.ByteReader;

/** Reads what an {@link EdgeWriter} wrote. */
final class EdgeCursor {
  private final ByteReader in;
  private long toSession;
  private long to;

  /** Whether {@link #to} and {@link #toSession} are those of an edge whose source is unread. */
  private boolean pending;

  EdgeCursor(ByteReader in) {
    this.in = in;
  }

  /** Hands over the next edges, as far as their targets' positions are at most {@code last}. */
  void readThrough(long last, EdgeSink sink) {
    while (pending || in.hasMore()) {
      if (!pending) {
        long head = in.signed();
        to += head >> 1;
        toSession += (head & 1) != 0 ? in.signed() : 0;
      }
      pending = to > last;
      if (pending) {
        return;
      }
      sink.edge(toSession, to, toSession + in.signed(), to - in.varint());
    }
  }
}
