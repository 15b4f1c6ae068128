package reprise.report;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import reprise.model.Failure;
import reprise.run.RunInfo;

/** Refuses to compare runs whose latencies mean different things. */
final class TimedAlike {
  private TimedAlike() {}

  static void require(List<RunInfo> runs, boolean onPostgres) {
    if (runs.stream().anyMatch(it -> it.seats() > 1)) {
      throw Failure.badInput(
          "a run whose slices shared a server tells nothing about speed: replay without --slices"
              + " auto");
    }
    alike(runs, RunInfo::asyncCommit, "with and without --async-commit");
    alike(runs, RunInfo::unordered, "with and without --unordered");
    alike(runs, RunInfo::speed, "at different speeds");
    alike(runs, it -> it.skipIdle() && it.speed() > 0, "with and without --skip-idle");
    alike(runs, RunInfo::slices, "in different numbers of slices");
    alike(runs, it -> Optional.ofNullable(it.slice()), "of different stretches");
    alike(runs, it -> it.plan().objects(), "of plans with different --objects");
    int since = onPostgres ? RunInfo.TIMED_WITHOUT_MENDING : RunInfo.TIMED_BESIDE_SEQUENCER;
    alike(runs, it -> it.timing() >= since, "of releases that time requests differently");
  }

  private static void alike(List<RunInfo> runs, Function<RunInfo, ?> trait, String kinds) {
    if (runs.stream().map(trait).distinct().count() > 1) {
      throw Failure.badInput(
          "runs %s cannot be compared: replay both sides in the same way".formatted(kinds));
    }
  }
}
