package reprise.replay.gate;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Page;
import reprise.plan.format.StatementCache;
import reprise.plan.format.Step;
import reprise.replay.protocol.GateControl.Oldest;
import reprise.replay.protocol.GateExchange;
import reprise.replay.protocol.PageQueue;
import reprise.run.Mark;
import reprise.runtime.Env;

/**
 * One lane in a gateway: takes pages in, lets their steps into the scheduler, and keeps results.
 */
final class HeldLane {
  /** The most unfinished steps. The oldest is always among them, so the bound cannot deadlock. */
  static final int WINDOW = 64;

  private final Scheduler scheduler;
  private final LaneResults results;
  private final Mark start;
  private final PageQueue pages;
  private final PageBudget.Lane budget;
  private final ArrayDeque<HeldStep> unreported = new ArrayDeque<>();
  private int unfinished;
  private long epoch;
  private long horizon;
  private long writeHorizon;
  private long admittedThrough;

  /** The first position of the latest large page that its agent has told of. */
  private long largeAt;

  /** Whether its agent has a large page that waits for room. */
  private boolean largeWaits;

  /**
   * Whether its last step was a growing plan's placeholder. Most such lanes have nothing to run.
   */
  private boolean atSeam;

  private long idleSince;
  private boolean refillDue;

  HeldLane(
      Env env,
      Scheduler scheduler,
      StatementCache statements,
      PageBudget.Lane budget,
      LaneResults results,
      Mark start) {
    this.budget = budget;
    this.scheduler = scheduler;
    this.results = results;
    this.start = start;
    pages = new PageQueue(statements);
    admittedThrough = start.settled();
    idleSince = env.nanoTime();
  }

  GateExchange.Answer exchange(GateExchange.Offer offer, int room) {
    if (offer.epoch() < epoch) {
      return GateExchange.Answer.FENCED;
    }
    epoch = offer.epoch();
    if (isStarved() && !atSeam && !offer.pages().isEmpty()) {
      scheduler.countStarvation(idleSince);
    }
    report();
    budget.dropBefore(
        !unreported.isEmpty()
            ? unreported.element().page
            : pages.peek() != null ? pages.headNumber() : Long.MAX_VALUE);
    largeAt = Math.max(largeAt, offer.largeAt());
    largeWaits = offer.largeAt() > 0;
    boolean needed = budget.needs(offer.largeAt());
    for (Page page : offer.pages()) {
      if (page.number() > pages.lastNumber()) {
        if (!budget.tryAdd(page, isStarved(), needed)) {
          break;
        }
        pages.add(page);
        needed = false;
        largeWaits = false;
      }
    }
    admit();
    return new GateExchange.Answer(
        false,
        pages.lastNumber(),
        needed ? GateExchange.Answer.NEEDED : budget.room(isStarved()),
        results.from(offer.fromPage(), offer.fromByte(), room));
  }

  void extendHorizon(long ofAll, long ofWrites) {
    if (ofAll > horizon || ofWrites > writeHorizon) {
      horizon = Math.max(horizon, ofAll);
      writeHorizon = Math.max(writeHorizon, ofWrites);
      admit();
    }
  }

  void release(Mark saved) {
    results.dropBefore(saved.page());
  }

  /** Returns whether the lane now needs a {@link #refill}, and did not before. */
  boolean finished(HeldStep held, @Nullable Outcome outcome, long now) {
    held.finished = true;
    held.outcome = outcome;
    unfinished--;
    idleSince = now;
    if (unfinished <= WINDOW / 2) {
      admit();
      return false;
    }
    boolean first = !refillDue;
    refillDue = true;
    return first;
  }

  void refill() {
    refillDue = false;
    admit();
  }

  /** True if it has run every step that it has, and its agent owes it more. */
  boolean isStarved() {
    return unfinished == 0 && pages.peek() == null && !pages.isComplete();
  }

  /** Whether it is starved for want of room, and so may stay that until earlier steps have run. */
  boolean awaitsLargePage() {
    return isStarved() && largeWaits;
  }

  /** The position of its first unfinished step, or the least that this can be. */
  long oldestPosition() {
    Step step = oldestStep();
    return step != null
        ? step.position()
        : pages.isComplete() ? Long.MAX_VALUE : Math.max(admittedThrough + 1, largeAt);
  }

  Oldest oldest() {
    Step step = oldestStep();
    if (step == null) {
      return new Oldest(oldestPosition(), 0, "its agent");
    }
    long startMicros = step.work() == null ? 0 : step.work().startMicros();
    return new Oldest(
        step.position(),
        startMicros,
        unreported.isEmpty() ? "the next checkpoint" : scheduler.describeWait(step.session()));
  }

  private @Nullable Step oldestStep() {
    report();
    return unreported.isEmpty() ? pages.peek() : unreported.element().step;
  }

  private void admit() {
    for (Step step; unfinished < WINDOW && (step = pages.peek()) != null && mayStart(step); ) {
      var held = new HeldStep(step, this, pages.headNumber(), step.position() <= start.compared());
      pages.advance();
      unreported.add(held);
      if (step.position() <= start.settled()) {
        held.finished = true;
      } else {
        admittedThrough = step.position();
        atSeam = step.session() == Step.PLACEHOLDERS;
        unfinished++;
        scheduler.admit(held);
      }
    }
    report();
  }

  /** An open transaction's reads go on, since its snapshot may not outlast the writes between. */
  private boolean mayStart(Step step) {
    Step.Work work = step.work();
    return step.position() <= horizon
        && (step.position() <= writeHorizon
            || (work != null && work.kind() == Request.Kind.READ && !work.opens()));
  }

  private void report() {
    while (!unreported.isEmpty() && unreported.element().finished) {
      results.add(unreported.remove());
    }
  }
}
