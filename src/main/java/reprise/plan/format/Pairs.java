package reprise.plan.format;

import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/** The stored form of a node's predecessors: (session, position) pairs, relative to the node's. */
public final class Pairs {
  private Pairs() {}

  public static void write(
      long fromSession, long from, long session, long position, ByteWriter out) {
    out.signed(fromSession - session).varint(position - from);
  }

  static void write(long[] pairs, long session, long position, ByteWriter out) {
    for (int i = 0; i < pairs.length; i += 2) {
      write(pairs[i], pairs[i + 1], session, position, out);
    }
  }

  public static void read(
      long[] pairs, int from, int to, long session, long position, ByteReader in) {
    for (int i = from; i < to; i += 2) {
      pairs[i] = session + in.signed();
      pairs[i + 1] = position - in.varint();
    }
  }
}
