package reprise.plan.stages;

import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.plan.format.Pairs;

/**
 * One lane's final edges into the requests of one chunk, in ID order. A request that has any, or
 * that ends its session, has a record: its step in ID, its head as in a page, and a {@link
 * SortedRuns run} of {@link Pairs}. So the layout copies predecessors without decoding them.
 */
final class SettledEdges {
  private final ByteReader in;
  private long nextId;

  /** The head of the request that was asked for last, and where its pairs are in {@link #bytes}. */
  int head;

  int pairsAt;
  int pairsLength;

  SettledEdges(ByteReader in, long firstId) {
    this.in = in;
    nextId = firstId;
    advance();
  }

  /** {@code step} counts from the record before, or from the chunk's first ID. */
  static void write(long step, int head, ByteWriter pairs, ByteWriter out) {
    SortedRuns.write(pairs, out.varint(step).varint(head));
  }

  /** Must be called for each of the lane's requests in turn. */
  void moveTo(long id) {
    if (id == nextId) {
      head = in.smallVarint();
      pairsLength = in.smallVarint();
      pairsAt = in.skip(pairsLength);
      advance();
    } else {
      head = 0;
      pairsLength = 0;
    }
  }

  byte[] bytes() {
    return in.array();
  }

  private void advance() {
    nextId = in.hasMore() ? nextId + in.varint() : 0;
  }
}
