package reprise.replay.gate;

import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.plan.format.Step;

/** A step between its lane's page and its lane's results. */
final class HeldStep {
  final Step step;
  final HeldLane lane;
  final long page;

  /** True if an earlier attempt judged it, so that it runs only to rebuild an open transaction. */
  final boolean judged;

  boolean finished;
  @Nullable Outcome outcome;

  HeldStep(Step step, HeldLane lane, long page, boolean judged) {
    this.step = step;
    this.lane = lane;
    this.page = page;
    this.judged = judged;
  }
}
