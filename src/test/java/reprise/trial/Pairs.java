package reprise.trial;

import java.util.List;
import java.util.function.Supplier;
import reprise.report.Comparison;
import reprise.report.Diagnosis;
import reprise.report.RunPair;
import reprise.report.ServerUsage;
import reprise.report.Speed;
import reprise.run.Profile.Usage;
import reprise.run.RunResult.Verdict;

/** Pairs of runs made from their shifts alone. */
final class Pairs {
  private static final ServerUsage USAGE = new ServerUsage(Usage.NONE, Usage.NONE);
  private static final Diagnosis NO_DIAGNOSIS =
      new Diagnosis(null, null, List.of(), null, null, null, null, null, null, USAGE, List.of());

  private Pairs() {}

  static RunPair.Statement statement(
      String name, long count, long micros, double typical, double total) {
    var latency = new Speed.Latency(count, micros, micros, micros, micros, count * micros);
    return new RunPair.Statement(name, name, latency, latency, typical, total, NO_DIAGNOSIS);
  }

  static RunPair of(double typical, double total, double duration, List<RunPair.Statement> all) {
    return new RunPair(
        side(100), side(100 * Math.exp(duration)), List.of(), USAGE, typical, total, 0, all);
  }

  private static Comparison.Side side(double seconds) {
    return new Comparison.Side(
        "run", null, 1, "c", "", Verdict.CONSISTENT, 0, 0, seconds, Speed.Limit.PACE, List.of());
  }

  /** A trial that allows 10%, and has time for that many pairs. */
  static SpeedJudge.Result trial(int mostPairs, Supplier<RunPair> next) {
    var judge = new SpeedJudge(10);
    SpeedJudge.Result result;
    do {
      judge.add(next.get());
      judge.add(next.get());
      result = judge.result();
    } while (result.verdict() == Verdict.INCONCLUSIVE && judge.pairs() < mostPairs);
    return result;
  }
}
