package reprise.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;
import reprise.report.Comparison.Measure;
import reprise.run.Timings;

/** One statement on both sides of a comparison. */
record StatementPair(String statement, Latencies a, Latencies b) {
  private static final Pattern COMMIT = Pattern.compile("(?i)\\s*(commit|end)\\b");

  /** Those that ran on both sides. The requests of a side's runs are pooled. */
  static List<StatementPair> all(List<List<Timings.Shape>> a, List<List<Timings.Shape>> b) {
    Map<String, Histogram> inB = pooled(b);
    return pooled(a).entrySet().stream()
        .filter(it -> inB.containsKey(it.getKey()))
        .map(
            it ->
                new StatementPair(
                    it.getKey(),
                    Latencies.of(it.getValue()),
                    Latencies.of(Objects.requireNonNull(inB.get(it.getKey())))))
        .toList();
  }

  private static Map<String, Histogram> pooled(List<List<Timings.Shape>> runs) {
    var pooled = new LinkedHashMap<String, Histogram>();
    runs.stream()
        .flatMap(List::stream)
        .filter(it -> it.replay().getTotalCount() > 0)
        .forEach(
            it ->
                pooled.computeIfAbsent(it.statement(), _ -> Timings.histogram()).add(it.replay()));
    return pooled;
  }

  /** The logarithm of B over A. */
  double shift(Measure measure) {
    return Math.log(
        switch (measure) {
          case TYPICAL -> b.typical().micros() / a.typical().micros();
          case UPPER -> b.upper().micros() / a.upper().micros();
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
