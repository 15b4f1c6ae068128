package reprise.replay.coordinator;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import reprise.model.ByteReader;
import reprise.model.Hashes;
import reprise.replay.protocol.GateTimes;
import reprise.run.Course;
import reprise.run.Timings;

/** Adds up a run's timings. */
final class Tally {
  private static final int MAX_SHAPES = 4000;
  private static final String OTHER_SHAPES = "(other statements)";

  private final Long2ObjectLinkedOpenHashMap<Timings.Shape> shapes =
      new Long2ObjectLinkedOpenHashMap<>();
  private final List<Timings.Second> timeline;
  private final Histogram thisSecond = Timings.histogram();
  private final GateTimes totals = new GateTimes();
  private long second;

  Tally(Timings earlier) {
    earlier.shapes().forEach(shape -> shapes.put(Hashes.of(shape.statement()), shape));
    timeline = new ArrayList<>(earlier.timeline());
    totals.databaseMicros = earlier.databaseMicros();
    totals.graphMicros = earlier.graphMicros();
    totals.replayerMicros = earlier.replayerMicros();
    totals.readyToSent.add(earlier.readyToSent());
    totals.behindSchedule.add(earlier.behindSchedule());
  }

  void addShape(String statement) {
    if (shapes.size() < MAX_SHAPES) {
      shape(statement);
    }
  }

  /** Takes {@link Poll.LaneNews#latencies}, from when that share of the run was done. */
  void addLatencies(byte[] latencies, double done) {
    int stretch = Math.min((int) (done * Course.STRETCHES), Course.STRETCHES - 1);
    for (var in = new ByteReader(latencies); in.hasMore(); ) {
      Timings.Shape shape = shapes.get(in.int64());
      if (shape == null) {
        shape = shape(OTHER_SHAPES);
      }
      shape.production().recordValue(in.varint());
      long micros = in.varint();
      shape.replay().recordValue(micros);
      shape.course().add(stretch, micros);
    }
  }

  void add(GateTimes times, long elapsedMillis) {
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

  /** Shares its histograms, so it must be used at once. */
  Timings timings() {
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
    return shapes.computeIfAbsent(
        Hashes.of(statement),
        _ -> new Timings.Shape(statement, Timings.histogram(), Timings.histogram()));
  }

  /** The second in which a run was resumed gets two entries. */
  private void closeSecond() {
    if (thisSecond.getTotalCount() > 0) {
      timeline.add(currentSecond());
    }
    thisSecond.reset();
  }

  private Timings.Second currentSecond() {
    return new Timings.Second(
        second,
        thisSecond.getTotalCount(),
        thisSecond.getValueAtPercentile(50),
        thisSecond.getValueAtPercentile(99));
  }
}
