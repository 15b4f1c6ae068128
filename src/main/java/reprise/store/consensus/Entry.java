package reprise.store.consensus;

import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * One place in the log. Indexes start at 1.
 *
 * @param previousTerm the term of the entry before it
 * @param origin whether a log may begin here
 */
public record Entry(long index, long term, long previousTerm, boolean origin, byte[] payload) {
  /** The largest payload that fits in a message. */
  public static final int MAX_BYTES = 250 << 20;

  private static final int OVERHEAD_BYTES = 64;

  /** About what it takes in memory. */
  int weight() {
    return OVERHEAD_BYTES + payload.length;
  }

  void write(ByteWriter out) {
    out.varint(index).varint(term).varint(previousTerm).bool(origin).bytes(payload);
  }

  static Entry read(ByteReader in) {
    return new Entry(in.varint(), in.varint(), in.varint(), in.bool(), in.bytes());
  }
}
