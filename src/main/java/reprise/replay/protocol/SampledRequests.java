package reprise.replay.protocol;

import java.util.function.LongFunction;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.run.Timings;

/**
 * Those of an answer's requests that a {@link reprise.run.RequestSample} may keep, and the first
 * and last times at which production began any of them all.
 */
public final class SampledRequests {
  private final ByteWriter requests = new ByteWriter();
  private long firstStart = Long.MAX_VALUE;
  private long lastStart;

  /** In the capture's microseconds. */
  public record Starts(long first, long last) {}

  public void add(long shape, long request, long micros) {
    requests.int64(shape).varint(request).varint(micros);
  }

  public void addStart(long micros) {
    firstStart = Math.min(firstStart, micros);
    lastStart = Math.max(lastStart, micros);
  }

  /** Empty if no start was added. */
  public byte[] encode() {
    return firstStart > lastStart
        ? new byte[0]
        : new ByteWriter().varint(firstStart).varint(lastStart).raw(requests.toArray()).toArray();
  }

  /** Adds what {@link #encode} gave to the samples of each hash. */
  public static Starts addTo(LongFunction<Timings.Shape> shapes, byte[] taken) {
    var in = new ByteReader(taken);
    var starts = new Starts(in.varint(), in.varint());
    while (in.hasMore()) {
      shapes.apply(in.int64()).sample().add(in.varint(), in.varint());
    }
    return starts;
  }
}
