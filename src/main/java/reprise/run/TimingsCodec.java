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

  private static final Codec<Timings.InProduction> IN_PRODUCTION =
      new Codec<>(
          (it, out) ->
              out.varint(it.requests())
                  .varint(it.spanMicros())
                  .varint(it.p50Micros())
                  .varint(it.p99Micros()),
          in -> new Timings.InProduction(in.varint(), in.varint(), in.varint(), in.varint()));

  private static final Codec<Timings> BEFORE_FORMAT_7 =
      new Codec<>(TimingsCodec::writeTotals, TimingsCodec::readTotals);

  static final Codec<Timings> CODEC = new Codec<>(TimingsCodec::writeAll, TimingsCodec::readAll);

  private TimingsCodec() {}

  static Codec<Timings> ofFormat(long format) {
    return format < 7 ? BEFORE_FORMAT_7 : CODEC;
  }

  private static void writeAll(Timings timings, ByteWriter out) {
    writeTotals(timings, out);
    timings.shapes().forEach(it -> out.value(it.sample(), RequestSample.CODEC));
    timings.timeline().forEach(it -> out.value(it.production(), IN_PRODUCTION));
  }

  private static Timings readAll(ByteReader in) {
    Timings totals = readTotals(in);
    if (!in.hasMore()) {
      return totals;
    }
    totals.shapes().forEach(it -> it.sample().add(in.value(RequestSample.CODEC)));
    return new Timings(
        totals.shapes(),
        totals.timeline().stream().map(it -> it.with(in.value(IN_PRODUCTION))).toList(),
        totals.databaseMicros(),
        totals.graphMicros(),
        totals.replayerMicros(),
        totals.readyToSent(),
        totals.behindSchedule());
  }

  private static void writeTotals(Timings timings, ByteWriter out) {
    out.list(timings.shapes(), SHAPE)
        .list(timings.timeline(), SECOND)
        .varint(timings.databaseMicros())
        .varint(timings.graphMicros())
        .varint(timings.replayerMicros())
        .value(timings.readyToSent(), HISTOGRAM)
        .value(timings.behindSchedule(), HISTOGRAM);
  }

  /** What follows this in a run of format 1 or 2 is no longer used. */
  private static Timings readTotals(ByteReader in) {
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
