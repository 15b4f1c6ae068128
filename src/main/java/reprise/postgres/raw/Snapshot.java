package reprise.postgres.raw;

import it.unimi.dsi.fastutil.longs.LongLongPair;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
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

  /** It sees every ID below this. */
  public long lowestUnseen() {
    return running.length == 0 ? xmax : running[0];
  }

  /** The whole ID of its time that has these low 32 bits. */
  public long widen(int xid) {
    return xmax + (xid - (int) xmax);
  }

  public boolean sees(long xid) {
    return xid < xmax && Arrays.binarySearch(running, xid) < 0;
  }

  /** Gives the IDs that this one sees and an earlier one does not. */
  public void forEachEndedSince(Snapshot earlier, LongConsumer ended) {
    int next = 0;
    for (int i = 0; i < earlier.running.length; i++) {
      int same =
          Arrays.mismatch(
              earlier.running, i, earlier.running.length, running, next, running.length);
      same = same < 0 ? running.length - next : same;
      next += same;
      i += same;
      if (i < earlier.running.length) {
        ended.accept(earlier.running[i]);
      }
    }
    for (long xid = earlier.xmax; xid < xmax; xid++) {
      if (sees(xid)) {
        ended.accept(xid);
      }
    }
  }

  void writeTo(ByteWriter out, long time) {
    out.signed(clock - time).varint(xmax).varint(running.length);
    long previous = xmax;
    for (int i = running.length - 1; i >= 0; i--) {
      out.varint(previous - running[i]);
      previous = running[i];
    }
  }

  /**
   * Reads the snapshots of one block. A busy server's list many IDs, and most are the same as an
   * earlier one, whose list they then share.
   */
  public static final class Reader {
    private record Known(long[] running, int bytes) {}

    private final Map<LongLongPair, Known> byXmaxAndCount = new HashMap<>();

    Snapshot read(ByteReader in, long time) {
      long clock = time + in.signed();
      long xmax = in.varint();
      int count = in.count();
      int from = in.position();
      Known known =
          byXmaxAndCount.computeIfAbsent(
              LongLongPair.of(xmax, count),
              _ -> new Known(readRunning(in, xmax, count), in.position() - from));
      in.skip(from + known.bytes - in.position());
      return new Snapshot(xmax, known.running, clock);
    }

    private static long[] readRunning(ByteReader in, long xmax, int count) {
      var running = new long[count];
      long previous = xmax;
      for (int i = count - 1; i >= 0; i--) {
        previous -= in.varint();
        running[i] = previous;
      }
      return running;
    }
  }
}
