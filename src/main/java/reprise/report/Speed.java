package reprise.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.run.Timings;

/**
 * A run's speed, in figures. Durations are in microseconds.
 *
 * @param statements ranked by the time gained or lost against production, or else by total time
 * @param replicas all statements that ran on replicas, as one, if there are any. Each of those is
 *     also among the statements, apart from its runs on the primary.
 * @param timedAlike false on the store, where only production's latencies include a gateway's hops
 * @param timeline at most {@link #MAX_POINTS} points, evenly spaced
 * @param limit what kept the run from going faster
 * @param time where the run's time went
 */
public record Speed(
    List<Shape> statements,
    @Nullable Shape replicas,
    boolean timedAlike,
    List<Point> timeline,
    long databaseMicros,
    long graphMicros,
    long replayerMicros,
    Latency readyToSent,
    Latency behindSchedule,
    Limit limit,
    TimeSpent time) {
  static final int MAX_POINTS = 600;

  /** A paced run kept its pace if 99% of its requests were less late than this. */
  static final long ON_TIME_MICROS = 100_000;

  private static final double MOST_OF_THE_RUN = 0.5;

  /** A server that is this much slower than at its best has queues, which make any chain long. */
  private static final int QUEUED_SLOWDOWN = 10;

  /**
   * A mean wait of this many times the median comes from bursts, as when a commit frees hundreds of
   * sessions. A loop that is the limit keeps the typical request waiting too.
   */
  private static final int BURSTY_MEAN = 10;

  /** A distribution of durations, in brief. */
  public record Latency(
      long count,
      long p50Micros,
      long p99Micros,
      long p999Micros,
      long maxMicros,
      long totalMicros) {
    /** False for the production side of a generated capture, whose requests took no time. */
    public boolean timed() {
      return maxMicros > 0;
    }

    public static Latency of(Histogram micros) {
      return new Latency(
          micros.getTotalCount(),
          micros.getValueAtPercentile(50),
          micros.getValueAtPercentile(99),
          micros.getValueAtPercentile(99.9),
          micros.getMaxValue(),
          Math.round(micros.getMean() * (double) micros.getTotalCount()));
    }
  }

  /** One statement shape. {@code lostMicros} is negative where the run gained time. */
  public record Shape(String statement, Latency production, Latency replay, long lostMicros) {}

  /**
   * A stretch of the run: its mean rate, the mean of its seconds' p50, and their worst p99.
   *
   * @param production the same for those requests in production, if the run has kept that
   */
  public record Point(
      long second,
      long requestsPerSecond,
      long p50Micros,
      long p99Micros,
      @Nullable Load production) {}

  /** A rate, and the latencies at it. */
  public record Load(long requestsPerSecond, long p50Micros, long p99Micros) {
    static @Nullable Load of(Timings.InProduction it) {
      return it.spanMicros() == 0
          ? null
          : new Load(
              Math.round(it.requests() * 1e6 / it.spanMicros()), it.p50Micros(), it.p99Micros());
    }
  }

  /** What bounded a run's rate. */
  public enum Limit {
    PACE("The run kept the pace that it was given."),
    GRAPH(
        "The graph was the limit: its longest chain of requests took most of the run. Lower"
            + " latency would shorten that."),
    DATABASE("The test database was the limit, with the order that the graph asks for."),
    REPLAYER(
        "The replayer was the limit: requests waited longer for it than for the test database. Do"
            + " not judge the database's throughput by this run."),
    SHARED("Several slices ran on one server at once, so this run tells nothing about speed.");

    public final String sentence;

    Limit(String sentence) {
      this.sentence = sentence;
    }

    public boolean isWarning() {
      return this == REPLAYER || this == SHARED;
    }
  }

  /** Says so if a paced run did not keep its pace. */
  public Optional<String> lateness() {
    return behindSchedule.p99Micros < ON_TIME_MICROS
        ? Optional.empty()
        : Optional.of(
            ("The run fell behind its pace: the typical request was sent %s late, and the latest"
                    + " %s. The verdict is only about answers.")
                .formatted(
                    Words.duration((double) behindSchedule.p50Micros),
                    Words.duration((double) behindSchedule.maxMicros)));
  }

  static Speed of(
      Timings timings,
      Limit limit,
      TimeSpent time,
      boolean timedAlike,
      UnaryOperator<String> shapeText) {
    return new Speed(
        timings.shapes().stream()
            .map(shape -> shape(shapeText.apply(shape.statement()), shape, timedAlike))
            .sorted(
                Comparator.comparingLong((Shape shape) -> -Math.abs(shape.lostMicros))
                    .thenComparingLong(shape -> -shape.replay.totalMicros)
                    .thenComparing(Shape::statement))
            .toList(),
        replicas(timings, timedAlike),
        timedAlike,
        thin(timings.timeline()),
        timings.databaseMicros(),
        timings.graphMicros(),
        timings.replayerMicros(),
        Latency.of(timings.readyToSent()),
        Latency.of(timings.behindSchedule()),
        limit,
        time);
  }

  private static @Nullable Shape replicas(Timings timings, boolean timedAlike) {
    var all = new Timings.Shape("", Timings.histogram(), Timings.histogram());
    for (Timings.Shape shape : timings.shapes()) {
      if (shape.statement().startsWith(Statement.ON_A_REPLICA)) {
        all.production().add(shape.production());
        all.replay().add(shape.replay());
      }
    }
    return all.replay().getTotalCount() == 0 ? null : shape("(all on replicas)", all, timedAlike);
  }

  /** Sets the replicas' latencies against the test database's. */
  public Optional<String> onReplicas() {
    return Optional.ofNullable(replicas)
        .map(
            it ->
                "On replicas: %s, with p50 %s and p99 %s there, and %s and %s in the replay."
                    .formatted(
                        Words.count(it.replay.count, "request", "requests"),
                        Words.duration((double) it.production.p50Micros),
                        Words.duration((double) it.production.p99Micros),
                        Words.duration((double) it.replay.p50Micros),
                        Words.duration((double) it.replay.p99Micros)));
  }

  static Limit limit(Timings timings, TimeSpent time) {
    Histogram behind = timings.behindSchedule();
    if (behind.getTotalCount() > 0 && behind.getValueAtPercentile(99) < ON_TIME_MICROS) {
      return Limit.PACE;
    }
    long database = timings.databaseMicros();
    if (timings.replayerMicros() > database) {
      return Limit.REPLAYER;
    }
    if (time.chainSeconds() == 0) {
      return Limit.DATABASE;
    }
    // Replies wait about as long for a busy loop as ready requests do, and pass for database time.
    Latency readyToSent = Latency.of(timings.readyToSent());
    long ready = readyToSent.totalMicros;
    boolean steadily = BURSTY_MEAN * readyToSent.p50Micros * readyToSent.count >= ready;
    if (steadily && ready > database - ready) {
      return Limit.REPLAYER;
    }
    // Sessions that seldom wait for each other form chains too, of the database's own time.
    boolean waited = timings.graphMicros() - ready > database;
    boolean queued =
        time.inDatabase() * time.replayingSeconds() > QUEUED_SLOWDOWN * time.workSeconds();
    return waited && !queued && time.chainSeconds() >= MOST_OF_THE_RUN * time.replayingSeconds()
        ? Limit.GRAPH
        : Limit.DATABASE;
  }

  private static Shape shape(String statement, Timings.Shape shape, boolean timedAlike) {
    Latency production = Latency.of(shape.production());
    Latency replay = Latency.of(shape.replay());
    long lost = timedAlike && production.timed() ? replay.totalMicros - production.totalMicros : 0;
    return new Shape(statement, production, replay, lost);
  }

  /** Seconds in which nothing finished count as zero, so that a stall shows. */
  static List<Point> thin(List<Timings.Second> seconds) {
    long end = seconds.stream().mapToLong(second -> second.second() + 1).max().orElse(0);
    long width = Math.max(1, Math.ceilDiv(end, MAX_POINTS));
    int points = (int) Math.ceilDiv(end, width);
    long[] requests = new long[points];
    long[] weightedP50 = new long[points];
    long[] p99 = new long[points];
    var production = new Timings.InProduction[points];
    Arrays.fill(production, Timings.InProduction.UNKNOWN);
    for (Timings.Second second : seconds) {
      int at = (int) (second.second() / width);
      production[at] = production[at].plus(second.production());
      requests[at] += second.requests();
      weightedP50[at] += second.p50Micros() * second.requests();
      p99[at] = Math.max(p99[at], second.p99Micros());
    }
    var timeline = new ArrayList<Point>();
    for (int at = 0; at < points; at++) {
      long rate = requests[at] / Math.min(width, end - at * width);
      timeline.add(
          new Point(
              at * width,
              rate,
              weightedP50[at] / Math.max(1, requests[at]),
              p99[at],
              Load.of(production[at])));
    }
    return timeline;
  }
}
