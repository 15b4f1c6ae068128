package reprise.report;

import java.util.stream.Stream;
import reprise.plan.read.Trace;
import reprise.run.RunInfo;
import reprise.run.Slice;

/** The command that shows a first cause again, by replaying only the stretch before it. */
final class Rerun {
  /**
   * A write can go wrong unnoticed well before the commit that starts a path. This many requests
   * take a few seconds, and brought back 33 of 36 first causes (journal/slices.md).
   */
  private static final long LEAD = 1_000_000;

  private Rerun() {}

  static String command(RunInfo run, Trace trace) {
    // The path's first commit must run too: as production's rows it could not go wrong.
    long first =
        trace.fromBase()
            ? trace.transaction()
            : Math.min(trace.transaction(), trace.sourceTransaction());
    long from = Math.clamp(cutBefore(run, trace.transaction()), first - LEAD, first);
    return "reprise replay "
        + run.capture()
        + " --from "
        + from
        + " --until "
        + trace.id()
        + " --speed max"
        + (run.fault().isEmpty() ? "" : " --inject " + run.fault());
  }

  /** Where the run last had production's rows, so that nothing earlier can be to blame. */
  private static long cutBefore(RunInfo run, long request) {
    return Stream.concat(run.cuts().stream(), Stream.ofNullable(run.slice()).map(Slice::from))
        .filter(cut -> cut <= request)
        .max(Long::compare)
        .orElse(1L);
  }
}
