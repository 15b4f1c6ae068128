package reprise.run;

import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * How one statement's latency went over a run, which is cut into stretches of equally many
 * requests.
 */
public final class Course {
  public static final int STRETCHES = 12;

  /** Logarithms are summed as whole multiples of one over this. */
  private static final double SCALE = 1024;

  private final long[] counts = new long[STRETCHES];
  private final long[] logSums = new long[STRETCHES];

  public void add(int stretch, long micros) {
    counts[stretch]++;
    logSums[stretch] += Math.round(SCALE * Math.log((double) Math.max(1, micros)));
  }

  /** The mean logarithm of latency in microseconds, or NaN if the statement did not run then. */
  public double meanLog(int stretch) {
    return (double) logSums[stretch] / SCALE / (double) counts[stretch];
  }

  void write(ByteWriter out) {
    for (int stretch = 0; stretch < STRETCHES; stretch++) {
      out.varint(counts[stretch]).varint(logSums[stretch]);
    }
  }

  void read(ByteReader in) {
    for (int stretch = 0; stretch < STRETCHES; stretch++) {
      counts[stretch] = in.varint();
      logSums[stretch] = in.varint();
    }
  }
}
