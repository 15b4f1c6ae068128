package reprise.run;

import java.nio.ByteBuffer;
import org.HdrHistogram.Histogram;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;

/** The binary form of {@link Timings}. */
public final class TimingsCodec {
  public static final Codec<Histogram> HISTOGRAM =
      new Codec<>(TimingsCodec::write, TimingsCodec::read);

  private static final Codec<Timings.Shape> SHAPE =
      new Codec<>(
          (shape, out) ->
              out.string(shape.statement())
                  .value(shape.production(), HISTOGRAM)
                  .value(shape.replay(), HISTOGRAM),
          TimingsCodec::readShape);

  private static final Codec<Timings.Second> SECOND =
      new Codec<>(
          (second, out) ->
              out.varint(second.second())
                  .varint(second.requests())
                  .varint(second.p50Micros())
                  .varint(second.p99Micros()),
          in -> new Timings.Second(in.varint(), in.varint(), in.varint(), in.varint()));

  static final Codec<Timings> CODEC = new Codec<>(TimingsCodec::writeAll, TimingsCodec::readAll);

  private TimingsCodec() {}

  private static void writeAll(Timings timings, ByteWriter out) {
    out.list(timings.shapes(), SHAPE)
        .list(timings.timeline(), SECOND)
        .varint(timings.databaseMicros())
        .varint(timings.graphMicros())
        .varint(timings.replayerMicros())
        .value(timings.readyToSent(), HISTOGRAM)
        .value(timings.behindSchedule(), HISTOGRAM);
  }

  /** What follows this in a run of format 1 or 2 is no longer used. */
  private static Timings readAll(ByteReader in) {
    return new Timings(
        in.list(SHAPE), in.list(SECOND), in.varint(), in.varint(), in.varint(), read(in), read(in));
  }

  private static Timings.Shape readShape(ByteReader in) {
    var shape = Timings.Shape.empty(in.string());
    shape.production().add(read(in));
    shape.replay().add(read(in));
    return shape;
  }

  private static void write(Histogram histogram, ByteWriter out) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoByteBuffer(buffer);
    out.varint(length).raw(buffer.array(), 0, length);
  }

  private static Histogram read(ByteReader in) {
    Histogram histogram = Histogram.decodeFromByteBuffer(ByteBuffer.wrap(in.bytes()), 0);
    histogram.setAutoResize(true);
    return histogram;
  }
}
