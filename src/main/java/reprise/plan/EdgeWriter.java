package reprise.plan;

import reprise.model.ByteWriter;

/** Encodes edges. {@link EdgeCursor} reads them. */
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
}
