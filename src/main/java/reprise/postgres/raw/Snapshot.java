package reprise.postgres.raw;

import java.util.Arrays;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * A PostgreSQL snapshot. Those of one server include each other, so {@link #finished} orders them.
 *
 * @param running the sorted IDs below {@code xmax} of transactions that had not ended
 * @param clock the server's clock just after it was taken, in microseconds since 1970
 */
public record Snapshot(long xmax, long[] running, long clock) {
  /** Reads the text form of a {@code pg_snapshot}. */
  public static Snapshot parse(String text, long clock) {
    String[] parts = text.split("[:,]", 0);
    long[] running = Arrays.stream(parts, 2, parts.length).mapToLong(Long::parseLong).toArray();
    return new Snapshot(Long.parseLong(parts[1]), running, clock);
  }

  /** How many transactions had ended, by commit or otherwise. */
  public long finished() {
    return xmax - running.length;
  }

  public boolean sees(long xid) {
    return xid < xmax && Arrays.binarySearch(running, xid) < 0;
  }

  void writeTo(ByteWriter out, long time) {
    out.signed(clock - time).varint(xmax).varint(running.length);
    long previous = xmax;
    for (int i = running.length - 1; i >= 0; i--) {
      out.varint(previous - running[i]);
      previous = running[i];
    }
  }

  static Snapshot read(ByteReader in, long time) {
    long clock = time + in.signed();
    long xmax = in.varint();
    var running = new long[in.count()];
    long previous = xmax;
    for (int i = running.length - 1; i >= 0; i--) {
      previous -= in.varint();
      running[i] = previous;
    }
    return new Snapshot(xmax, running, clock);
  }
}
