package reprise.trial;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import reprise.report.RunPair;

/**
 * A statement that the timed stretch lacks, by the one pair of whole runs.
 *
 * @param ratio of its total time on the candidate to that on the baseline
 * @param suspect whether it was so much slower that the stretch cannot give a go
 */
public record Untimed(String statement, double ratio, boolean suspect) {
  /** One pair shows no smaller change, and a stall of this length befalls any statement. */
  private static final double LEAST_RATIO = 2;

  private static final long LEAST_MICROS = 100_000;

  /** The suspects come first. */
  public static List<Untimed> all(RunPair whole, SpeedJudge.Result timed, double allowedPercent) {
    Set<String> names =
        timed.statements().stream().map(SpeedJudge.Statement::name).collect(Collectors.toSet());
    double limit = Math.max(LEAST_RATIO, 1 + allowedPercent / 100);
    return whole.statements().stream()
        .filter(it -> !names.contains(it.name()))
        .map(it -> of(it, limit))
        .sorted(
            Comparator.comparing(Untimed::suspect).thenComparingDouble(Untimed::ratio).reversed())
        .toList();
  }

  private static Untimed of(RunPair.Statement it, double limit) {
    double ratio = Math.exp(it.total());
    long lost = it.b().totalMicros() - it.a().totalMicros();
    return new Untimed(it.text(), ratio, ratio > limit && lost > LEAST_MICROS);
  }
}
