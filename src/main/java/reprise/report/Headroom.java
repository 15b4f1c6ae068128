package reprise.report;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import reprise.capture.Gap;
import reprise.run.RunResult;
import reprise.run.Slice;
import reprise.run.Timings;

/**
 * How many times production's pace a test database keeps up: the content of {@code headroom.json}.
 *
 * @param stretch the part of the capture that was replayed, or null for all of it
 * @param speed the highest that it kept, or 0 if it kept none
 * @param limit that of the slowest paced trial above that one, or {@code pace} if it kept all
 * @param trials by speed, with the one that ran flat out last
 * @param missing what the capture lacks, if it was salvaged
 */
public record Headroom(
    String capture,
    @Nullable Slice stretch,
    double speed,
    Speed.Limit limit,
    List<Trial> trials,
    List<Gap> missing) {
  /** In a shorter trial, the lateness that is allowed hides an overload of over 3%. */
  private static final double LEAST_SECONDS = 3;

  /**
   * One replay.
   *
   * @param speed 0 for flat out
   * @param seconds from its first request to its last. Flat out, its start and end count too.
   * @param lateMicros nine in ten requests were sent less late than this
   * @param latency that of all requests, in the database
   */
  public record Trial(
      String run,
      double speed,
      boolean keptUp,
      double seconds,
      long requestsPerSecond,
      long lateMicros,
      Speed.Latency latency,
      Speed.Limit limit,
      long mismatches) {
    /** An overload makes requests ever later, whereas a cold start or a checkpoint delays few. */
    private static final int ON_TIME_PERCENT = 90;

    /** Of a trial's length. That share of lateness is about the overload that causes it. */
    private static final double MOST_LATE_SHARE = 0.05;

    private static boolean isOnTime(long lateMicros, double seconds) {
      return lateMicros
          < Math.min(
              Speed.ON_TIME_MICROS,
              Math.round(Math.max(seconds, PaceSearch.SHORTEST_SECONDS) * 1e6 * MOST_LATE_SHARE));
    }

    static Trial of(EndedRun run, double productionSeconds) {
      Histogram all = Timings.histogram();
      run.timings().shapes().forEach(shape -> all.add(shape.replay()));
      long late = run.timings().behindSchedule().getValueAtPercentile(ON_TIME_PERCENT);
      RunResult result = run.result();
      double speed = run.info().speed();
      double seconds =
          speed == 0
              ? result.seconds()
              : productionSeconds / speed + (double) late / ON_TIME_PERCENT * 100 / 1e6;
      return new Trial(
          run.info().run(),
          speed,
          speed > 0 && isOnTime(late, productionSeconds / speed),
          seconds,
          Math.round((double) result.counts().requests() / Math.max(0.001, seconds)),
          late,
          Speed.Latency.of(all),
          run.limit(),
          result.counts().mismatches());
    }

    public String outcome() {
      return speed == 0 ? "" : keptUp ? "kept up" : "fell behind";
    }
  }

  public static Headroom of(
      String capture, @Nullable Slice stretch, List<Trial> trials, List<Gap> missing) {
    List<Trial> sorted =
        trials.stream()
            .sorted(
                Comparator.comparing((Trial it) -> it.speed == 0).thenComparingDouble(Trial::speed))
            .toList();
    double speed = sorted.stream().filter(Trial::keptUp).mapToDouble(Trial::speed).max().orElse(0);
    Speed.Limit limit =
        sorted.stream()
            .filter(it -> it.speed > speed)
            .map(Trial::limit)
            .findFirst()
            .orElse(Speed.Limit.PACE);
    return new Headroom(capture, stretch, speed, limit, sorted, missing);
  }

  /** As {@code --speed} takes it. */
  public static String inWords(double speed) {
    return speed == 0 ? "max" : BigDecimal.valueOf(speed).stripTrailingZeros().toPlainString();
  }

  public String headline() {
    String part =
        stretch == null
            ? "all of " + capture
            : "requests %d to %d of %s".formatted(stretch.from(), stretch.until(), capture);
    String kept =
        speed == 0
            ? "The test database kept none of the paces that were tried, on " + part + "."
            : "The test database keeps up %s times production's pace, on %s."
                .formatted(inWords(speed), part);
    return kept + Words.missing(missing);
  }

  public String explanation() {
    Trial worst = Collections.max(trials, Comparator.comparingLong(Trial::mismatches));
    return (limit == Speed.Limit.PACE
            ? "It may keep up more: a faster replay of so short a stretch would show nothing."
            : limit.sentence)
        + shortness()
        + (worst.mismatches == 0
            ? ""
            : " Some results were not production's: see `reprise report " + worst.run + "`.");
  }

  private String shortness() {
    return trials.stream()
        .filter(it -> it.keptUp && it.speed == speed && it.seconds < LEAST_SECONDS)
        .findAny()
        .map(
            it ->
                " That trial lasted only %s, which is too short to size a server: use %.0f s of a capture, with --seconds."
                    .formatted(Words.duration(it.seconds * 1e6), Math.ceil(LEAST_SECONDS * speed)))
        .orElse("");
  }

  String text() {
    String layout = "%8s  %12s  %9s  %9s  %9s  %s";
    var lines =
        new ArrayList<>(
            List.of(
                headline(),
                explanation(),
                "",
                layout.formatted("SPEED", "REQUESTS/S", "P50", "P99", "P90 LATE", "")));
    for (Trial it : trials) {
      lines.add(
          layout.formatted(
              inWords(it.speed),
              Words.count(it.requestsPerSecond),
              Words.duration((double) it.latency.p50Micros()),
              Words.duration((double) it.latency.p99Micros()),
              it.speed == 0 ? "" : Words.duration((double) it.lateMicros),
              it.outcome()));
    }
    return lines.stream().map(String::stripTrailing).collect(Collectors.joining("\n"));
  }
}
