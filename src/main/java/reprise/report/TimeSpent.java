package reprise.report;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import reprise.plan.read.PathDescription.Hop;
import reprise.run.StatementName;
import reprise.run.Timings;

/**
 * Where a run's time went, beside the least that it could take. Seconds and means are those of one
 * test database. A statement's best latency is its 1st percentile in the run.
 *
 * @param replayingSeconds without the time in which slices were loaded
 * @param inDatabase the mean number of requests there while it replayed, like the next two
 * @param workSeconds all requests at their best latencies, which the server's cores share
 * @param chainSeconds the critical path at the run's latencies, or 0 if that is unknown
 * @param bestChainSeconds the same at the best latencies
 * @param requests when they had run
 * @param slices null unless the run has finished one
 */
public record TimeSpent(
    double replayingSeconds,
    double inDatabase,
    double onGraph,
    double inReplayer,
    double workSeconds,
    double chainSeconds,
    double bestChainSeconds,
    Marks requests,
    @Nullable SliceTimes slices) {
  private static final int BEST_PERCENTILE = 1;

  /**
   * @param pathSteps how many steps of the critical path the run has replayed
   * @param hops a sample of those, which may be empty
   */
  static TimeSpent of(
      Timings timings,
      double seconds,
      long requests,
      double pathSteps,
      List<Hop> hops,
      List<SliceTimes.Times> slices) {
    long servers = Math.max(1, slices.stream().map(it -> it.testDatabase()).distinct().count());
    double serverMicros =
        Math.max(
            1,
            1e6
                * (slices.isEmpty()
                    ? seconds
                    : slices.stream().mapToDouble(SliceTimes.Times::replaying).sum()));
    double workMicros =
        timings.shapes().stream()
            .mapToDouble(shape -> shape.replay().getTotalCount() * best(shape.replay()))
            .sum();
    var path = new Path(timings, hops);
    double all = (double) Math.max(1, requests);
    double step = path.meanStep(Histogram::getMean, timings.databaseMicros() / all);
    double bestStep = path.meanStep(TimeSpent::best, workMicros / all);
    return new TimeSpent(
        serverMicros / 1e6 / servers,
        timings.databaseMicros() / serverMicros,
        timings.graphMicros() / serverMicros,
        timings.replayerMicros() / serverMicros,
        workMicros / 1e6 / servers,
        pathSteps * step / 1e6 / servers,
        pathSteps * bestStep / 1e6 / servers,
        Marks.of(timings.timeline(), it -> it.second() + 1.0, Timings.Second::requests),
        slices.isEmpty() ? null : SliceTimes.of(slices));
  }

  private static double best(Histogram micros) {
    return (double) micros.getValueAtPercentile(BEST_PERCENTILE);
  }

  /** A path's statements are seldom the run's typical ones, so each counts with its own latency. */
  private static final class Path {
    private final Map<StatementName, Histogram> latencies = new HashMap<>();
    private final List<StatementName> names;

    Path(Timings timings, List<Hop> hops) {
      names = hops.stream().map(hop -> StatementName.of(hop.statement())).toList();
      timings.shapes().forEach(shape -> latencies.put(shape.name(), shape.replay()));
    }

    double meanStep(ToDoubleFunction<Histogram> micros, double untimed) {
      return names.stream()
          .map(latencies::get)
          .mapToDouble(timed -> timed == null ? untimed : micros.applyAsDouble(timed))
          .average()
          .orElse(untimed);
    }
  }

  /** How many requests waited for what. */
  public String waitsText() {
    return String.format(
        Locale.ROOT,
        "In %s of replaying, an average of %.1f requests were in the database, %.1f waited on the"
            + " graph and %.1f in the replayer%s.",
        Words.duration(replayingSeconds * 1e6),
        inDatabase,
        onGraph,
        inReplayer,
        slices == null ? "" : ", on each test database");
  }

  /** The least time, or nothing if the path is unknown. */
  public String leastText() {
    return bestChainSeconds == 0
        ? ""
        : ("The longest chain of requests took about %s. At its statements' best latencies it would"
                + " take %s, and all requests %s, which the server's cores share.")
            .formatted(
                Words.duration(chainSeconds * 1e6),
                Words.duration(bestChainSeconds * 1e6),
                Words.duration(workSeconds * 1e6));
  }
}
