package reprise.run;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Adds the timings of slices up to those of their run. */
public final class TimingsSum {
  private final Map<StatementName, Timings.Shape> shapes = new LinkedHashMap<>();
  private final SortedMap<Long, Timings.Second> timeline = new TreeMap<>();
  private final Histogram readyToSent = Timings.histogram();
  private final Histogram behindSchedule = Timings.histogram();
  private long databaseMicros;
  private long graphMicros;
  private long replayerMicros;

  /**
   * @param firstSecond when the slice's requests began, in the run's time
   */
  public void add(Timings slice, long firstSecond) {
    for (Timings.Shape shape : slice.shapes()) {
      shapes.computeIfAbsent(shape.name(), _ -> Timings.Shape.empty(shape.statement())).add(shape);
    }
    RequestSample.fit(shapes.values());
    for (Timings.Second one : slice.timeline()) {
      long second = firstSecond + one.second();
      timeline.merge(
          second,
          new Timings.Second(
              second, one.requests(), one.p50Micros(), one.p99Micros(), one.production()),
          TimingsSum::together);
    }
    readyToSent.add(slice.readyToSent());
    behindSchedule.add(slice.behindSchedule());
    databaseMicros += slice.databaseMicros();
    graphMicros += slice.graphMicros();
    replayerMicros += slice.replayerMicros();
  }

  /** A second of several slices has the mean of their medians, and their worst p99. */
  private static Timings.Second together(Timings.Second a, Timings.Second b) {
    long requests = a.requests() + b.requests();
    return new Timings.Second(
        a.second(),
        requests,
        (a.p50Micros() * a.requests() + b.p50Micros() * b.requests()) / Math.max(1, requests),
        Math.max(a.p99Micros(), b.p99Micros()),
        a.production().plus(b.production()));
  }

  /** Shares its histograms, so it must be used at once. */
  public Timings timings() {
    return new Timings(
        List.copyOf(shapes.values()),
        List.copyOf(timeline.values()),
        databaseMicros,
        graphMicros,
        replayerMicros,
        readyToSent,
        behindSchedule);
  }
}
