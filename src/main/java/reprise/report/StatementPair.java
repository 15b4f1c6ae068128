package reprise.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import reprise.run.RequestSample;
import reprise.run.StatementName;
import reprise.run.Timings;

/**
 * One statement on both sides of a comparison.
 *
 * @param timed some of its requests, each with its latency on both sides
 * @param inOneRun how many requests a run has
 */
record StatementPair(
    StatementName name,
    String statement,
    Latencies a,
    Latencies b,
    List<Timed> timed,
    double inOneRun) {
  private static final Pattern COMMIT = Pattern.compile("(?i)\\s*(commit|end)\\b");
  private static final int LEAST_DRAWN = 10;
  private static final int MOST_DRAWN = 20_000;

  /** In microseconds. {@code request} is 0 if the two are not of the same request. */
  record Timed(long request, double a, double b) {}

  /** Those that ran on both sides. The requests of a side's runs are pooled. */
  static List<StatementPair> all(
      List<List<Timings.Shape>> a, List<List<Timings.Shape>> b, boolean sameCapture) {
    Map<StatementName, List<Timings.Shape>> inB = byName(b);
    int most =
        Math.clamp(RequestSample.MOST_OF_A_RUN / Math.max(1, inB.size()), LEAST_DRAWN, MOST_DRAWN);
    var pairs = new ArrayList<StatementPair>();
    byName(a)
        .forEach(
            (name, ofA) -> {
              List<Timings.Shape> ofB = inB.get(name);
              if (ofB != null) {
                Histogram allOfA = pooled(ofA);
                Histogram allOfB = pooled(ofB);
                List<Timed> same = sameCapture ? sameRequests(ofA, ofB) : List.of();
                pairs.add(
                    new StatementPair(
                        name,
                        ofA.getFirst().statement(),
                        Latencies.of(allOfA),
                        Latencies.of(allOfB),
                        same.isEmpty() ? anyRequests(allOfA, allOfB, most) : same,
                        Math.min(
                            (double) allOfA.getTotalCount() / a.size(),
                            (double) allOfB.getTotalCount() / b.size())));
              }
            });
    return pairs;
  }

  private static Map<StatementName, List<Timings.Shape>> byName(List<List<Timings.Shape>> runs) {
    return runs.stream()
        .flatMap(List::stream)
        .filter(it -> it.replay().getTotalCount() > 0 && !it.isOthers())
        .collect(
            Collectors.groupingBy(Timings.Shape::name, LinkedHashMap::new, Collectors.toList()));
  }

  private static Histogram pooled(List<Timings.Shape> runs) {
    Histogram all = Timings.histogram();
    runs.forEach(it -> all.add(it.replay()));
    return all;
  }

  private static List<Timed> sameRequests(List<Timings.Shape> a, List<Timings.Shape> b) {
    var timed = new ArrayList<Timed>();
    for (int run = 0; run < Math.max(a.size(), b.size()); run++) {
      RequestSample ofA = a.get(run % a.size()).sample();
      RequestSample ofB = b.get(run % b.size()).sample();
      LongStream.of(ofA.requests())
          .filter(ofB::has)
          .forEach(
              it -> timed.add(new Timed(it, (double) ofA.micros(it), (double) ofB.micros(it))));
    }
    return timed;
  }

  /** Runs that share no sample are paired by rank. */
  private static List<Timed> anyRequests(Histogram a, Histogram b, int most) {
    int count = (int) Math.min(most, Math.min(a.getTotalCount(), b.getTotalCount()));
    double[] ofA = quantiles(a, count);
    double[] ofB = quantiles(b, count);
    return IntStream.range(0, count).mapToObj(i -> new Timed(0, ofA[i], ofB[i])).toList();
  }

  private static double[] quantiles(Histogram micros, int count) {
    double[] quantiles = new double[count];
    double step = (double) micros.getTotalCount() / count;
    int at = 0;
    for (var bucket : micros.recordedValues()) {
      while (at < count && (at + 0.5) * step < (double) bucket.getTotalCountToThisValue()) {
        quantiles[at++] = (double) micros.medianEquivalentValue(bucket.getValueIteratedTo());
      }
    }
    return quantiles;
  }

  /** Those that are of the same request. */
  List<Timed> sampled() {
    return timed.stream().filter(it -> it.request > 0).toList();
  }

  /** The logarithm of B over A, in the median, the tail or the total. */
  double shift(Comparison.Measure measure) {
    return Math.log(
        switch (measure) {
          case TYPICAL, UPPER -> b.median() / a.median();
          case TAIL -> b.tail() / a.tail();
          case TOTAL -> b.mean() / a.mean();
        });
  }

  long requests() {
    return Math.min(a.count(), b.count());
  }

  boolean isCommit() {
    return COMMIT.matcher(statement).lookingAt();
  }
}
