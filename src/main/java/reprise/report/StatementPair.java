package reprise.report;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import reprise.report.Comparison.Change;
import reprise.run.Course;
import reprise.run.Timings;

/**
 * One statement in each run of both sides of a comparison.
 *
 * @param waitedOnly whether its instant requests are left out
 */
record StatementPair(
    String statement,
    List<Timings.Shape> a,
    List<Timings.Shape> b,
    Typical before,
    Typical after,
    boolean waitedOnly) {
  /** What is this much faster does another kind of work, such as no I/O. */
  private static final double FAR_FASTER = Math.log(2.5);

  private static final double INSTANT_LEVEL = Math.log(Course.INSTANT_MICROS);
  private static final double LEAST_INSTANT = 0.02;

  /** Instant requests that changed by this much are the news, and stay in. */
  private static final double INSTANT_CHANGE = Math.log(2);

  private static final Pattern COMMIT = Pattern.compile("(?i)\\s*(commit|end)\\b");
  private static final Pattern OPERATION =
      Pattern.compile(
          "(?i)\\b(select|insert|update|delete|merge|join|between|like|order|group|distinct)\\b");

  /**
   * A statement that is answered from memory at some times and waits at others is judged by the
   * requests that waited. The instant ones do not follow the drift of those that wait. Both sides
   * leave out the same share, so that a cache that stops working still shows.
   */
  static StatementPair of(String statement, List<Timings.Shape> a, List<Timings.Shape> b) {
    double instant =
        Stream.concat(a.stream(), b.stream())
                .mapToDouble(run -> run.replay().getPercentileAtOrBelowValue(Course.INSTANT_MICROS))
                .reduce(100, Math::min)
            / 100;
    if (instant >= Typical.INSTANT_UP_TO) {
      return new StatementPair(statement, a, b, Typical.ofInstant(a), Typical.ofInstant(b), false);
    } else if (instant > LEAST_INSTANT) {
      double instantBefore = Typical.of(a, 0, instant).log();
      double instantAfter = Typical.of(b, 0, instant).log();
      var waited =
          new StatementPair(
              statement, a, b, Typical.of(a, instant, 1), Typical.of(b, instant, 1), true);
      if (Math.abs(instantAfter - instantBefore) < INSTANT_CHANGE
          && Math.min(instantBefore, instantAfter) < waited.level() - FAR_FASTER) {
        return waited;
      }
    }
    return new StatementPair(statement, a, b, Typical.of(a, 0, 1), Typical.of(b, 0, 1), false);
  }

  double level() {
    return Math.min(before.log(), after.log());
  }

  double shift() {
    return after.log() - before.log();
  }

  /** NaN if it did not run in that stretch of every run. */
  double shiftIn(int stretch) {
    ToDoubleFunction<Timings.Shape> meanLog =
        run -> waitedOnly ? run.course().meanLogOfWaited(stretch) : run.course().meanLog(stretch);
    return b.stream().mapToDouble(meanLog).sum() / b.size()
        - a.stream().mapToDouble(meanLog).sum() / a.size();
  }

  double error() {
    return Math.hypot(before.error(), after.error());
  }

  boolean isUnlike(double medianLevel) {
    return isCommit()
        || (medianLevel > INSTANT_LEVEL ? level() < medianLevel - FAR_FASTER : !isInstant());
  }

  boolean isInstant() {
    return level() <= INSTANT_LEVEL;
  }

  long requests() {
    return a.getFirst().replay().getTotalCount();
  }

  boolean isCommit() {
    return COMMIT.matcher(statement).lookingAt();
  }

  /** Statements with the same operations run much the same code in the database. */
  Set<String> operations() {
    return OPERATION
        .matcher(statement)
        .results()
        .map(word -> word.group().toLowerCase(Locale.ROOT))
        .collect(Collectors.toSet());
  }

  Change asChange(double change, double noise, UnaryOperator<String> shapeText) {
    Speed.Latency inA = pooled(a);
    return new Change(
        shapeText.apply(statement),
        Math.exp(change),
        Math.exp(noise),
        Math.round(Math.expm1(change) * (double) inA.totalMicros() / a.size()),
        inA,
        pooled(b));
  }

  private static Speed.Latency pooled(List<Timings.Shape> runs) {
    Histogram all = Timings.histogram();
    runs.forEach(run -> all.add(run.replay()));
    return Speed.Latency.of(all);
  }
}
