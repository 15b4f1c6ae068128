package reprise.replay.coordinator;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.replay.protocol.GateTimes;
import reprise.replay.protocol.LatencyCounts;
import reprise.replay.protocol.SampledRequests;
import reprise.run.RequestSample;
import reprise.run.StatementName;
import reprise.run.Timings;

/** Adds up a run's timings. */
final class RunTally {
  /** The saved timings must fit one message. */
  private static final int MAX_SHAPES = 100_000;

  private static final int MAX_CHARACTERS = 48 << 20;

  /** The first to run, among which are the frequent ones, get large and fast histograms. */
  private static final int FAST_SHAPES = 1000;

  private final Long2ObjectLinkedOpenHashMap<Timings.Shape> shapes =
      new Long2ObjectLinkedOpenHashMap<>();
  private final List<Timings.Second> timeline;
  private final Histogram thisSecond = Timings.histogram();
  private final GateTimes totals = new GateTimes();
  private final ByteWriter samples = new ByteWriter();
  private final Histogram inProduction = Timings.histogram();

  /** The part of the capture's time that this second has covered. */
  private long spanFrom = -1;

  private long spanTo;
  private long bytesSinceFit;
  private long second;
  private long characters;

  private enum Sample {
    SHAPE,
    LATENCIES,
    GATE,
    REQUESTS
  }

  RunTally(Timings earlier) {
    earlier.shapes().forEach(shape -> shape(shape.statement()).add(shape));
    timeline = new ArrayList<>(earlier.timeline());
    totals.databaseMicros = earlier.databaseMicros();
    totals.graphMicros = earlier.graphMicros();
    totals.replayerMicros = earlier.replayerMicros();
    totals.readyToSent.add(earlier.readyToSent());
    totals.behindSchedule.add(earlier.behindSchedule());
  }

  void addShape(String statement) {
    if (shapes.size() < MAX_SHAPES
        && characters + statement.length() <= MAX_CHARACTERS
        && !shapes.containsKey(StatementName.of(statement).hash())) {
      samples.int8(Sample.SHAPE.ordinal()).string(statement);
      shape(statement);
    }
  }

  int shapes() {
    return shapes.size();
  }

  /** Takes {@link Poll.Answer#latencies}. */
  void addLatencies(byte[] latencies) {
    if (latencies.length > 0) {
      samples.int8(Sample.LATENCIES.ordinal()).bytes(latencies);
    }
    LatencyCounts.addTo(this::named, inProduction, latencies);
  }

  /** Takes {@link Poll.Answer#sampled}. */
  void addRequests(byte[] sampled) {
    if (sampled.length == 0) {
      return;
    }
    samples.int8(Sample.REQUESTS.ordinal()).bytes(sampled);
    SampledRequests.Starts starts = SampledRequests.addTo(this::named, sampled);
    spanFrom = spanFrom < 0 ? starts.first() : spanFrom;
    spanTo = Math.max(spanTo, starts.last());
    bytesSinceFit += sampled.length;
    if (bytesSinceFit / Long.BYTES > RequestSample.MOST_OF_A_RUN) {
      RequestSample.fit(shapes.values());
      bytesSinceFit = 0;
    }
  }

  private Timings.Shape named(long hash) {
    Timings.Shape shape = shapes.get(hash);
    return shape != null ? shape : shape(Timings.Shape.OTHERS);
  }

  void add(GateTimes times, long elapsedMillis) {
    samples.int8(Sample.GATE.ordinal()).value(times, GateTimes.CODEC).varint(elapsedMillis);
    if (elapsedMillis / 1000 != second) {
      closeSecond();
      second = elapsedMillis / 1000;
    }
    thisSecond.add(times.latency);
    totals.databaseMicros += times.databaseMicros;
    totals.graphMicros += times.graphMicros;
    totals.replayerMicros += times.replayerMicros;
    totals.readyToSent.add(times.readyToSent);
    totals.behindSchedule.add(times.behindSchedule);
  }

  /** All that was added since the last call, for {@link #addSamples}. */
  byte[] takeSamples() {
    byte[] taken = samples.toArray();
    samples.truncate(0);
    return taken;
  }

  void addSamples(byte[] batch) {
    for (var in = new ByteReader(batch); in.hasMore(); ) {
      switch (Sample.values()[in.int8()]) {
        case SHAPE -> addShape(in.string());
        case LATENCIES -> addLatencies(in.bytes());
        case REQUESTS -> addRequests(in.bytes());
        case GATE -> add(in.value(GateTimes.CODEC), in.varint());
      }
    }
    samples.truncate(0);
  }

  /** Shares its histograms, so it must be used at once. */
  Timings timings() {
    RequestSample.fit(shapes.values());
    var seconds = new ArrayList<>(timeline);
    seconds.add(currentSecond());
    return new Timings(
        shapes.values().stream().filter(shape -> shape.replay().getTotalCount() > 0).toList(),
        seconds,
        totals.databaseMicros,
        totals.graphMicros,
        totals.replayerMicros,
        totals.readyToSent,
        totals.behindSchedule);
  }

  private Timings.Shape shape(String statement) {
    return shapes.computeIfAbsent(StatementName.of(statement).hash(), _ -> newShape(statement));
  }

  private Timings.Shape newShape(String statement) {
    characters += statement.length();
    return shapes.size() < FAST_SHAPES
        ? new Timings.Shape(statement, Timings.histogram(), Timings.histogram())
        : Timings.Shape.empty(statement);
  }

  /** The second in which a run was resumed gets two entries. */
  private void closeSecond() {
    if (thisSecond.getTotalCount() > 0) {
      timeline.add(currentSecond());
      inProduction.reset();
      spanFrom = spanFrom < 0 ? spanFrom : spanTo;
    }
    thisSecond.reset();
  }

  private Timings.Second currentSecond() {
    return new Timings.Second(
        second,
        thisSecond.getTotalCount(),
        thisSecond.getValueAtPercentile(50),
        thisSecond.getValueAtPercentile(99),
        new Timings.InProduction(
            thisSecond.getTotalCount(),
            spanFrom < 0 ? 0 : spanTo - spanFrom,
            inProduction.getValueAtPercentile(50),
            inProduction.getValueAtPercentile(99)));
  }
}
