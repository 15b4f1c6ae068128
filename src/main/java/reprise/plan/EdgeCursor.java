package reprise.plan;

import reprise.model.ByteReader;

/** Reads what an {@link EdgeWriter} wrote. */
final class EdgeCursor {
  private final ByteReader in;
  private long toSession;
  private long to;

  /** The head of the next edge if it has been read already, or else negative. */
  private long head = -1;

  EdgeCursor(ByteReader in) {
    this.in = in;
  }

  /** Hands over the next edges, as far as their targets' positions are at most {@code last}. */
  void readThrough(long last, EdgeSink sink) {
    while (head >= 0 || in.hasMore()) {
      if (head < 0) {
        head = in.varint();
      }
      if (to + (head >> 1) > last) {
        return;
      }
      to += head >> 1;
      if ((head & 1) != 0) {
        toSession += in.signed();
      }
      head = -1;
      sink.edge(toSession, to, toSession + in.signed(), to - in.varint());
    }
  }

  void readAll(EdgeSink sink) {
    readThrough(Long.MAX_VALUE, sink);
  }
}
