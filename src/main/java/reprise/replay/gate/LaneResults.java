package reprise.replay.gate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reprise.model.ByteWriter;
import reprise.model.Outcome;
import reprise.plan.format.Step;
import reprise.replay.protocol.GateExchange;

/**
 * A lane's results, kept until a saved mark has passed them, so that no agent takes one with it.
 */
final class LaneResults {
  private static final byte[] NO_SAMPLE = {};

  private final SampleBudget budget;
  private final ArrayDeque<PageResults> pages = new ArrayDeque<>();

  /** Bounds the rows that one gate keeps. Past it, a mismatch keeps its count and digest. */
  static final class SampleBudget {

    private long bytesLeft;

    SampleBudget(long bytes) {
      bytesLeft = bytes;
    }
  }

  private static final class PageResults {
    final long number;
    final ByteWriter entries = new ByteWriter(1024);
    long sampleBytes;

    PageResults(long number) {
      this.number = number;
    }
  }

  LaneResults(SampleBudget budget) {
    this.budget = budget;
  }

  void add(HeldStep held) {
    PageResults page = pages.peekLast();
    if (page == null || page.number != held.page) {
      page = new PageResults(held.page);
      pages.add(page);
    }
    Outcome outcome = held.outcome;
    Step.Work work = held.step.work();
    if (outcome != null && work != null && outcome.sample().length > 0) {
      if (outcome.sameResultAs(work.expected()) || budget.bytesLeft <= 0) {
        outcome =
            new Outcome(
                outcome.sqlState(),
                outcome.rowCount(),
                outcome.digest(),
                NO_SAMPLE,
                outcome.micros());
      }
      page.sampleBytes += outcome.sample().length;
      budget.bytesLeft -= outcome.sample().length;
    }
    GateExchange.writeResult(outcome, page.entries);
  }

  /** The results from a place on, in whole entries, until they pass {@code room} bytes. */
  List<GateExchange.Results> from(long fromPage, int fromByte, int room) {
    var found = new ArrayList<GateExchange.Results>();
    for (PageResults page : pages) {
      int start = page.number == fromPage ? fromByte : 0;
      if (room > 0 && page.number >= fromPage && start < page.entries.size()) {
        found.add(
            new GateExchange.Results(
                page.number, Arrays.copyOfRange(page.entries.array(), start, page.entries.size())));
        room -= page.entries.size() - start;
      }
    }
    return found;
  }

  void dropBefore(long number) {
    while (!pages.isEmpty() && pages.element().number < number) {
      budget.bytesLeft += pages.remove().sampleBytes;
    }
  }
}
