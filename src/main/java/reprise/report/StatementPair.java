package reprise.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import reprise.report.Comparison.Measure;
import reprise.run.StatementName;
import reprise.run.Timings;

/** One statement on both sides of a comparison. */
record StatementPair(String statement, Latencies a, Latencies b) {
  private static final Pattern COMMIT = Pattern.compile("(?i)\\s*(commit|end)\\b");

  /** Those that ran on both sides. The requests of a side's runs are pooled. */
  static List<StatementPair> all(List<List<Timings.Shape>> a, List<List<Timings.Shape>> b) {
    Map<StatementName, Timings.Shape> inB = pooled(b);
    return pooled(a).entrySet().stream()
        .filter(it -> inB.containsKey(it.getKey()))
        .map(
            it ->
                new StatementPair(
                    it.getValue().statement(),
                    Latencies.of(it.getValue().replay()),
                    Latencies.of(Objects.requireNonNull(inB.get(it.getKey())).replay())))
        .toList();
  }

  private static Map<StatementName, Timings.Shape> pooled(List<List<Timings.Shape>> runs) {
    var pooled = new LinkedHashMap<StatementName, Timings.Shape>();
    runs.stream()
        .flatMap(List::stream)
        .filter(it -> it.replay().getTotalCount() > 0 && !it.isOthers())
        .forEach(
            it ->
                pooled
                    .computeIfAbsent(it.name(), _ -> Timings.Shape.empty(it.statement()))
                    .add(it));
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
