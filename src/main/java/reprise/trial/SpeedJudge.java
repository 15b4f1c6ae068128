package reprise.trial;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.report.Diagnosis;
import reprise.report.RunPair;
import reprise.report.Speed;
import reprise.run.RunResult.Verdict;
import reprise.trial.Measure.Finding;
import reprise.trial.Measure.Standing;

/** Takes pairs of runs, and says whether the candidate is slower than is allowed. */
public final class SpeedJudge {
  /** A statement must be proved if a run has this many of it, or spends this share on it. */
  private static final int FREQUENT = 50;

  private static final double COSTLY = 0.05;

  /** The required measures' part of the false alarms. The others can only show large changes. */
  private static final double FOR_REQUIRED = 0.8;

  /**
   * @param typical of the most frequent statements together
   * @param total all requests' time in the database
   * @param duration that of a run
   * @param statements the slower and open ones first, and then by their time on the baseline
   * @param unnamedRequests those that are left out, since a run had too many statements
   */
  public record Result(
      Verdict verdict,
      int pairs,
      Finding typical,
      Finding total,
      Finding duration,
      List<Statement> statements,
      long unnamedRequests) {
    public Map<String, Finding> wholeRun() {
      var named = new LinkedHashMap<String, Finding>();
      named.put("The typical latency", typical);
      named.put("The time in the database", total);
      named.put("The length of a run", duration);
      return named;
    }

    public List<Statement> that(Standing standing) {
      return statements.stream().filter(it -> it.worst().standing() == standing).toList();
    }
  }

  /** The latencies and the diagnosis are those of the last pair. */
  public record Statement(
      String name,
      String statement,
      Speed.Latency baseline,
      Speed.Latency candidate,
      Finding typical,
      Finding total,
      Diagnosis diagnosis) {
    /** The typical latency, unless only the total time speaks against the statement. */
    public Finding worst() {
      return isTotalWorst() ? total : typical;
    }

    public String worstMeasure() {
      return isTotalWorst() ? "total" : "typical";
    }

    private boolean isTotalWorst() {
      return total.standing().compareTo(typical.standing()) < 0
          && total.standing() != Standing.UNPROVED;
    }
  }

  /** The shares are each measure's part of the false alarms. */
  private record Rule(double limit, double requiredShare, double otherShare) {
    Finding judge(Measure measure, boolean required) {
      return measure.judge(limit, required, required ? requiredShare : otherShare);
    }
  }

  private static final class Timed {
    final Measure typical = new Measure();
    final Measure total = new Measure();
    RunPair.Statement last;
    double baselineMicros;

    Timed(RunPair.Statement first) {
      last = first;
    }

    boolean isRequired(double allMicros) {
      return last.a().count() >= FREQUENT || baselineMicros >= COSTLY * allMicros;
    }

    Statement judge(Rule rule, double allMicros) {
      return new Statement(
          last.name(),
          last.text(),
          last.a(),
          last.b(),
          rule.judge(typical, isRequired(allMicros)),
          rule.judge(total, false),
          last.diagnosis());
    }
  }

  private final double limit;
  private final Measure typical = new Measure();
  private final Measure total = new Measure();
  private final Measure duration = new Measure();
  private final Map<String, Timed> statements = new LinkedHashMap<>();
  private @Nullable RunPair last;
  private int pairs;

  public SpeedJudge(double allowedPercent) {
    limit = Math.log1p(allowedPercent / 100);
  }

  /** The baseline is its A. */
  public void add(RunPair pair) {
    pairs++;
    last = pair;
    typical.add(pair.typical());
    total.add(pair.total());
    duration.add(Math.log((pair.b().seconds() + 0.001) / (pair.a().seconds() + 0.001)));
    for (RunPair.Statement it : pair.statements()) {
      Timed timed = statements.computeIfAbsent(it.name(), _ -> new Timed(it));
      timed.last = it;
      timed.typical.add(it.typical());
      timed.total.add(it.total());
      timed.baselineMicros += (double) (it.a().p50Micros() * it.a().count());
    }
  }

  public int pairs() {
    return pairs;
  }

  public @Nullable RunPair last() {
    return last;
  }

  /** It takes a pair or more. Its chances hold only if it is asked after even numbers of them. */
  public Result result() {
    double allMicros = statements.values().stream().mapToDouble(it -> it.baselineMicros).sum();
    long required = 1 + statements.values().stream().filter(it -> it.isRequired(allMicros)).count();
    var rule =
        new Rule(
            limit,
            FOR_REQUIRED / (double) required,
            (1 - FOR_REQUIRED) / (double) (3 + 2L * statements.size() - required));
    List<Statement> judged =
        statements.values().stream()
            .sorted(Comparator.comparingDouble(it -> -it.baselineMicros))
            .map(it -> it.judge(rule, allMicros))
            .sorted(
                Comparator.comparing((Statement it) -> it.worst().standing() != Standing.SLOWER)
                    .thenComparing(it -> it.worst().standing() != Standing.OPEN))
            .toList();
    List<Finding> whole =
        List.of(rule.judge(typical, true), rule.judge(total, false), rule.judge(duration, false));
    List<Standing> all =
        Stream.concat(whole.stream(), judged.stream().map(Statement::worst))
            .map(Finding::standing)
            .toList();
    long unnamed = requireNonNull(last).unnamedRequests();
    Verdict verdict =
        all.contains(Standing.SLOWER)
            ? Verdict.REGRESSIONS
            : all.contains(Standing.OPEN) || judged.isEmpty() || unnamed > 0
                ? Verdict.INCONCLUSIVE
                : Verdict.CONSISTENT;
    return new Result(verdict, pairs, whole.get(0), whole.get(1), whole.get(2), judged, unnamed);
  }
}
