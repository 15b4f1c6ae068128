package reprise.plan;

import java.util.Arrays;
import reprise.model.ByteWriter;

/** Encodes edges in the order of their targets' positions. {@link EdgeCursor} reads them. */
final class EdgeWriter implements EdgeSink {
  final ByteWriter out = new ByteWriter();
  private long lastSession;
  private long lastPosition;

  static EdgeWriter[] several(int count) {
    var writers = new EdgeWriter[count];
    Arrays.setAll(writers, _ -> new EdgeWriter());
    return writers;
  }

  @Override
  public void edge(long toSession, long to, long fromSession, long from) {
    boolean sameSession = toSession == lastSession;
    out.varint((to - lastPosition) << 1 | (sameSession ? 0 : 1));
    if (!sameSession) {
      out.signed(toSession - lastSession);
    }
    out.signed(fromSession - toSession).varint(to - from);
    lastSession = toSession;
    lastPosition = to;
  }
}
