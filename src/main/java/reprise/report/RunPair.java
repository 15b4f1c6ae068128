package reprise.report;

import java.util.List;
import reprise.report.Comparison.Measure;
import reprise.run.Environment;
import reprise.run.Profile;

/**
 * How B's latencies differ from A's in one run of each, measured and not judged. A shift is the
 * logarithm of B over A. It holds no captured values.
 *
 * @param typical the shift that the most frequent statements share
 * @param total that of all requests' time in the database
 * @param unnamedRequests those that are left out, since a run had too many statements
 */
public record RunPair(
    Comparison.Side a,
    Comparison.Side b,
    List<Environment.Difference> differences,
    ServerUsage server,
    double typical,
    double total,
    long unnamedRequests,
    List<Statement> statements) {
  /** A total that has grown this much more than the typical latency is due to a few requests. */
  private static final double DUE_TO_FEW = Math.log(1.5);

  /** One that ran in both. */
  public record Statement(
      String name,
      String text,
      Speed.Latency a,
      Speed.Latency b,
      double typical,
      double total,
      Diagnosis diagnosis) {}

  static RunPair of(EndedRun a, EndedRun b, List<Environment.Difference> differences) {
    List<StatementPair> pairs =
        StatementPair.all(List.of(a.timings().shapes()), List.of(b.timings().shapes()), true);
    List<Shift> shifts = Shift.all(pairs);
    return new RunPair(
        a.side(1),
        b.side(1),
        differences,
        new ServerUsage(a.profile().whole(), b.profile().whole()),
        Yardstick.of(shifts).drift(Measure.TYPICAL),
        Math.log(
            (1.0 + pairs.stream().mapToLong(it -> it.b().summary().totalMicros()).sum())
                / (1.0 + pairs.stream().mapToLong(it -> it.a().summary().totalMicros()).sum())),
        a.unnamedRequests() + b.unnamedRequests(),
        shifts.stream()
            .filter(it -> it.measure == Measure.TYPICAL)
            .map(it -> statement(it, a.profile(), b.profile()))
            .toList());
  }

  private static Statement statement(Shift shift, Profile ofA, Profile ofB) {
    var decoder = new Decoder(false);
    StatementPair pair = shift.pair;
    double total = pair.shift(Measure.TOTAL);
    return new Statement(
        pair.name().toString(),
        decoder.label(pair.statement()),
        pair.a().summary(),
        pair.b().summary(),
        shift.whole,
        total,
        Diagnosis.of(
            pair,
            total - shift.whole > DUE_TO_FEW,
            ofA.of(pair.name()),
            ofB.of(pair.name()),
            decoder));
  }
}
