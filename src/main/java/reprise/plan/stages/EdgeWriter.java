package reprise.plan.stages;

import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/** Encodes edges, in any order. */
final class EdgeWriter implements EdgeSink {
  static final int USUAL_BYTES = 10;

  final ByteWriter out;
  private long lastSession;
  private long lastPosition;

  EdgeWriter(int capacity) {
    out = new ByteWriter(capacity);
  }

  @Override
  public void edge(long toSession, long to, long fromSession, long from) {
    boolean sameSession = toSession == lastSession;
    out.signed((to - lastPosition) << 1 | (sameSession ? 0 : 1));
    if (!sameSession) {
      out.signed(toSession - lastSession);
    }
    out.signed(fromSession - toSession).varint(to - from);
    lastSession = toSession;
    lastPosition = to;
  }

  /** Hands over the edges that one writer wrote. */
  static void read(ByteReader in, EdgeSink sink) {
    long toSession = 0;
    long to = 0;
    while (in.hasMore()) {
      long head = in.signed();
      to += head >> 1;
      toSession += (head & 1) != 0 ? in.signed() : 0;
      sink.edge(toSession, to, toSession + in.signed(), to - in.varint());
    }
  }

  /** Hands over this writer's edges, and starts afresh. */
  void drain(EdgeSink sink) {
    read(new ByteReader(out.array(), 0, out.size()), sink);
    out.truncate(0);
    lastSession = 0;
    lastPosition = 0;
  }
}
