package reprise.replay.protocol;

import org.HdrHistogram.Histogram;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.run.Timings;
import reprise.run.TimingsCodec;

/** Where the time of some replayed requests went, in microseconds. See {@link Timings}. */
public final class GateTimes {
  public static final Codec<GateTimes> CODEC = new Codec<>(GateTimes::write, GateTimes::read);

  public final Histogram latency;
  public final Histogram readyToSent;
  public final Histogram behindSchedule;
  public long databaseMicros;
  public long graphMicros;
  public long replayerMicros;

  public GateTimes() {
    this(Timings.histogram(), Timings.histogram(), Timings.histogram());
  }

  private GateTimes(Histogram latency, Histogram readyToSent, Histogram behindSchedule) {
    this.latency = latency;
    this.readyToSent = readyToSent;
    this.behindSchedule = behindSchedule;
  }

  public void add(GateTimes other) {
    latency.add(other.latency);
    readyToSent.add(other.readyToSent);
    behindSchedule.add(other.behindSchedule);
    databaseMicros += other.databaseMicros;
    graphMicros += other.graphMicros;
    replayerMicros += other.replayerMicros;
  }

  private void write(ByteWriter out) {
    out.value(latency, TimingsCodec.HISTOGRAM)
        .value(readyToSent, TimingsCodec.HISTOGRAM)
        .value(behindSchedule, TimingsCodec.HISTOGRAM);
    out.varint(databaseMicros).varint(graphMicros).varint(replayerMicros);
  }

  private static GateTimes read(ByteReader in) {
    var times =
        new GateTimes(
            in.value(TimingsCodec.HISTOGRAM),
            in.value(TimingsCodec.HISTOGRAM),
            in.value(TimingsCodec.HISTOGRAM));
    times.databaseMicros = in.varint();
    times.graphMicros = in.varint();
    times.replayerMicros = in.varint();
    return times;
  }
}
