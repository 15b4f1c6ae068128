package reprise.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.postgres.replay.profile.Hardware;
import reprise.report.Words;
import reprise.run.Profile.Usage;
import reprise.run.RunResult.Verdict;
import reprise.trial.Measure.Standing;

/** A measured difference that can explain a slowdown. */
public record Cause(Kind kind, String what) {
  /** What it blames. */
  public enum Kind {
    PLAN,
    READS,
    PROCESSOR,
    DISK,
    UNKNOWN
  }

  /** Probes of like servers differ by less, also on a busy machine. */
  private static final double WEAKER = 1.3;

  private static final double SLOWER_DISK = 2;
  private static final double LEAST_DISK_MICROS = 200;

  static List<Cause> all(SpeedJudge.Result speed, @Nullable Hardware a, @Nullable Hardware b) {
    var causes = new ArrayList<Cause>();
    List<SpeedJudge.Statement> slower = speed.that(Standing.SLOWER);
    long replanned =
        slower.stream().filter(it -> Boolean.TRUE.equals(it.diagnosis().planChanged())).count();
    if (replanned > 0) {
      causes.add(new Cause(Kind.PLAN, count(replanned) + " another plan on the candidate."));
    }
    long reading = slower.stream().filter(Cause::readsMore).count();
    if (reading > 0) {
      causes.add(new Cause(Kind.READS, count(reading) + " to read in over twice as many buffers."));
    }
    if (a != null && b != null) {
      addHardware(causes, a, b);
    }
    if (causes.isEmpty() && speed.verdict() == Verdict.REGRESSIONS) {
      causes.add(
          new Cause(
              Kind.UNKNOWN,
              "No plan, processor or disk was seen to explain it. Look at what else differs."));
    }
    return causes;
  }

  private static String count(long statements) {
    return Words.count(statements, "slower statement has", "slower statements have");
  }

  private static boolean readsMore(SpeedJudge.Statement it) {
    Map<String, Double> a = it.diagnosis().server().a().counters();
    Map<String, Double> b = it.diagnosis().server().b().counters();
    return a.containsKey(Usage.BUFFERS_READ)
        && b.getOrDefault(Usage.BUFFERS_READ, 0.0) > 2 * a.get(Usage.BUFFERS_READ) + 0.5;
  }

  private static void addHardware(List<Cause> causes, Hardware a, Hardware b) {
    if (a.allCores() > WEAKER * b.allCores() || a.oneCore() > WEAKER * b.oneCore()) {
      causes.add(
          new Cause(
              Kind.PROCESSOR,
              String.format(
                  Locale.ROOT,
                  "The processor: the candidate has %.1f cores at work and the baseline %.1f, and"
                      + " one does %.0f%% as much. Waits, such as those for the disk, then include"
                      + " the wait for a core.",
                  b.cores(),
                  a.cores(),
                  100 * b.oneCore() / a.oneCore())));
    }
    Double flushA = a.flushMicros();
    Double flushB = b.flushMicros();
    if (flushA != null && flushB != null && flushB > SLOWER_DISK * flushA + LEAST_DISK_MICROS) {
      causes.add(
          new Cause(
              Kind.DISK,
              "The disk, or the way to it: a lone commit takes %s on the candidate, and %s on the baseline."
                  .formatted(Words.duration(flushB), Words.duration(flushA))));
    }
  }
}
