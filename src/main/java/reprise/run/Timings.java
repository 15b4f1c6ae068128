package reprise.run;

import java.util.List;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/**
 * A run's speed. Every duration is in microseconds, and the three totals are over all requests.
 *
 * @param databaseMicros spent in the test database
 * @param graphMicros spent waiting for another session's request, when otherwise ready
 * @param replayerMicros spent waiting for the replayer: for the plan to arrive, or to be sent
 * @param readyToSent from when a request could run until it was sent
 * @param behindSchedule from when the captured pace wanted it until it was sent; empty flat out
 */
public record Timings(
    List<Shape> shapes,
    List<Second> timeline,
    long databaseMicros,
    long graphMicros,
    long replayerMicros,
    Histogram readyToSent,
    Histogram behindSchedule) {
  private static final int DIGITS = 2;

  public static Timings none() {
    return new Timings(List.of(), List.of(), 0, 0, 0, histogram(), histogram());
  }

  /** Grows as needed, and is exact to one percent. */
  public static Histogram histogram() {
    return new Histogram(DIGITS);
  }

  /**
   * The latencies of all texts with one {@link StatementName}, in production and in the run.
   *
   * @param statement the first of those texts
   * @param sample empty in a run from before format 7
   */
  public record Shape(
      String statement, Histogram production, Histogram replay, RequestSample sample) {
    /** Stands for all statements that found no room. */
    public static final String OTHERS = "(other statements)";

    public Shape(String statement, Histogram production, Histogram replay) {
      this(statement, production, replay, new RequestSample());
    }

    /** Its histograms take room only for the values that occur, and are slower for it. */
    public static Shape empty(String statement) {
      return new Shape(statement, new PackedHistogram(DIGITS), new PackedHistogram(DIGITS));
    }

    public boolean isOthers() {
      return statement.equals(OTHERS);
    }

    public StatementName name() {
      return StatementName.of(statement);
    }

    public void add(Shape more) {
      production.add(more.production);
      replay.add(more.replay);
      sample.add(more.sample);
    }
  }

  /** The requests that finished in one second of the run. */
  public record Second(
      long second, long requests, long p50Micros, long p99Micros, InProduction production) {
    public Second(long second, long requests, long p50Micros, long p99Micros) {
      this(second, requests, p50Micros, p99Micros, InProduction.UNKNOWN);
    }

    Second with(InProduction other) {
      return new Second(second, requests, p50Micros, p99Micros, other);
    }
  }

  /**
   * How production ran about the same requests.
   *
   * @param spanMicros the part of the capture's time in which they came
   */
  public record InProduction(long requests, long spanMicros, long p50Micros, long p99Micros) {
    public static final InProduction UNKNOWN = new InProduction(0, 0, 0, 0);

    /** It has the mean of their medians, and their worst p99. */
    public InProduction plus(InProduction other) {
      long both = requests + other.requests;
      return new InProduction(
          both,
          spanMicros + other.spanMicros,
          (p50Micros * requests + other.p50Micros * other.requests) / Math.max(1, both),
          Math.max(p99Micros, other.p99Micros));
    }
  }
}
