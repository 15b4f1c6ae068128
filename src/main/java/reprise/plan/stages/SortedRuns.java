package reprise.plan.stages;

import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * Stretches of bytes within an intermediate blob, each after its length. Reading copies nothing.
 */
final class SortedRuns {
  private SortedRuns() {}

  static void write(ByteWriter run, ByteWriter out) {
    out.varint(run.size()).raw(run.array(), 0, run.size());
  }

  static ByteReader next(ByteReader in) {
    int length = in.smallVarint();
    return new ByteReader(in.array(), in.skip(length), length);
  }
}
