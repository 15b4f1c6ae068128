package reprise.run;

import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * How one statement's latency went over a run, which is cut into stretches of equally many
 * requests.
 */
public final class Course {
  public static final int STRETCHES = 12;

  /** A request that takes no longer than this has not waited for a disk or a network. */
  public static final int INSTANT_MICROS = 10;

  /** The logarithms of some requests' latencies, stretch by stretch. */
  static final class Sums {
    /** Logarithms are summed as whole multiples of one over this. */
    private static final double SCALE = 1024;

    private final long[] counts = new long[STRETCHES];
    private final long[] logSums = new long[STRETCHES];

    private void add(int stretch, long micros) {
      counts[stretch]++;
      logSums[stretch] += Math.round(SCALE * Math.log((double) Math.max(1, micros)));
    }

    private void add(int stretch, Sums other, int itsStretch) {
      counts[stretch] += other.counts[itsStretch];
      logSums[stretch] += other.logSums[itsStretch];
    }

    private double mean(int stretch) {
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

  final Sums all = new Sums();
  final Sums waited = new Sums();

  public void add(int stretch, long micros) {
    all.add(stretch, micros);
    if (micros > INSTANT_MICROS) {
      waited.add(stretch, micros);
    }
  }

  /** Adds the course of a slice that covers the run from one share of it to another. */
  void add(Course slice, double from, double to) {
    for (int part = 0; part < STRETCHES; part++) {
      int stretch = (int) (STRETCHES * from + (part + 0.5) * (to - from));
      all.add(stretch, slice.all, part);
      waited.add(stretch, slice.waited, part);
    }
  }

  /** The mean logarithm of latency in microseconds, or NaN if the statement did not run then. */
  public double meanLog(int stretch) {
    return all.mean(stretch);
  }

  /** The same without the instant requests. It is always NaN in a run of format 1. */
  public double meanLogOfWaited(int stretch) {
    return waited.mean(stretch);
  }
}
