package reprise.replay.protocol;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.run.Timings;

/**
 * Counts equal latencies of each statement, so that the coordinator's work does not grow with every
 * request. Two are equal if {@link Timings#histogram} cannot tell them apart.
 *
 * <p>It gives two rows for each statement: production's, then the run's. The first follows the
 * name's hash. A row is pairs of a count and its microseconds above the last pair's, and then 0.
 */
public final class LatencyCounts {
  private static final int EXACT_BITS = 8;
  private static final int MICROS_BITS = 40;
  private static final long MOST_MICROS = (1L << MICROS_BITS) - 1;

  private final LongArrayList shapes = new LongArrayList();
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();

  /** By row, and then microseconds. */
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();

  public void add(long shape, long productionMicros, long replayMicros) {
    long number = numbers.getOrDefault(shape, shapes.size());
    if (number == shapes.size()) {
      numbers.put(shape, shapes.size());
      shapes.add(shape);
    }
    count(2 * number, productionMicros);
    count(2 * number + 1, replayMicros);
  }

  private void count(long row, long micros) {
    long value = Math.clamp(micros, 0, MOST_MICROS);
    int vague = Math.max(0, Long.SIZE - EXACT_BITS - Long.numberOfLeadingZeros(value));
    counts.addTo(row << MICROS_BITS | value >> vague << vague, 1);
  }

  public byte[] encode() {
    long[] keys = counts.keySet().toLongArray();
    Arrays.sort(keys);
    var out = new ByteWriter();
    for (int row = 0, at = 0; at < keys.length; row++) {
      if (row % 2 == 0) {
        out.int64(shapes.getLong(row / 2));
      }
      for (long last = (long) row << MICROS_BITS;
          at < keys.length && keys[at] >> MICROS_BITS == row;
          last = keys[at++]) {
        out.varint(counts.get(keys[at])).varint(keys[at] - last);
      }
      out.varint(0);
    }
    return out.toArray();
  }

  /** Adds what {@link #encode} gave to the histograms of each hash, and to all of production's. */
  public static void addTo(LongFunction<Timings.Shape> shapes, Histogram production, byte[] taken) {
    for (var in = new ByteReader(taken); in.hasMore(); ) {
      Timings.Shape shape = shapes.apply(in.int64());
      addRow(shape.production(), production, in);
      addRow(shape.replay(), null, in);
    }
  }

  private static void addRow(Histogram histogram, @Nullable Histogram all, ByteReader in) {
    long micros = 0;
    for (long count = in.varint(); count > 0; count = in.varint()) {
      micros += in.varint();
      histogram.recordValueWithCount(micros, count);
      if (all != null) {
        all.recordValueWithCount(micros, count);
      }
    }
  }
}
