package reprise.replay.agent;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.capture.block.Flags;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.StepOutline;
import reprise.replay.protocol.LatencyCounts;
import reprise.replay.protocol.Poll;
import reprise.replay.protocol.SampledRequests;
import reprise.run.Counts;
import reprise.run.Finding;
import reprise.run.Mark;
import reprise.run.RequestSample;
import reprise.run.Undecidable;

/** Compares a lane's results with production's, in lane order, and keeps the lane's mark. */
final class LaneJudge {
  private static final int BACKLOG_BYTES = 512 << 10;

  private final ShapeNames shapes;
  private final boolean keepFindings;

  /** For each session with a transaction open, the place just before it began. Oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Place> open = new Long2ObjectLinkedOpenHashMap<>();

  /** Three numbers a request. They stay with the lane, since its news may never be taken. */
  private final LongArrayList latencies = new LongArrayList();

  /** Likewise, for the requests that a sample may keep. */
  private final LongArrayList samples = new LongArrayList();

  private long firstStart;
  private long lastStart;
  private List<Finding> findings = new ArrayList<>();
  private List<Poll.Undecided> undecided = new ArrayList<>();
  private int findingBytes;
  private Counts unmatched = Counts.ZERO;
  private long matched;
  private long matchedReads;

  /** Just before the first step that has no result yet. */
  private long reachedPage;

  private long reached;

  private long compared;

  /** Every step above {@code position} lies in {@code page} or later. */
  private record Place(long page, long position) {}

  LaneJudge(Mark start, ShapeNames shapes, boolean keepFindings) {
    this.shapes = shapes;
    this.keepFindings = keepFindings;
    reachedPage = start.page();
    reached = start.settled();
    compared = start.compared();
  }

  /** Notes that every step before the one at this position has its result. */
  void arriveAt(long position, long page) {
    long before = position - 1;
    if (before > reached) {
      reachedPage = page;
      reached = before;
      compared = Math.max(compared, before);
    }
  }

  void arriveAtEnd() {
    open.clear();
    reachedPage = Mark.END.page();
    reached = Mark.END.settled();
    compared = Mark.END.compared();
  }

  /** Takes the result of the step that it last arrived at. */
  void judge(StepOutline<StatementText> step, @Nullable Outcome actual) {
    if (step.isJoin() || step.position() <= reached || (actual != null && actual.isElsewhere())) {
      return;
    }
    if (Flags.closes(step.flags()) || step.isLastOfSession()) {
      open.remove(step.session());
    } else if (Flags.opens(step.flags())) {
      open.putIfAbsent(step.session(), new Place(reachedPage, reached));
    }
    if (step.position() > compared) {
      compared = step.position();
      if (Flags.kind(step.flags()) != Request.Kind.AUXILIARY) {
        count(step, requireNonNull(actual));
      }
    }
  }

  /** True while so much waits for the coordinator that no more should be judged. */
  boolean isBackedUp() {
    return findingBytes + latencies.size() * Long.BYTES > BACKLOG_BYTES;
  }

  Poll.LaneNews takeNews(LatencyCounts timed, SampledRequests sampled) {
    for (int i = 0; i < samples.size(); i += 3) {
      sampled.add(samples.getLong(i), samples.getLong(i + 1), samples.getLong(i + 2));
    }
    if (!latencies.isEmpty()) {
      sampled.addStart(firstStart);
      sampled.addStart(lastStart);
    }
    for (int i = 0; i < latencies.size(); i += 3) {
      timed.add(latencies.getLong(i), latencies.getLong(i + 1), latencies.getLong(i + 2));
    }
    Place settled =
        open.isEmpty() ? new Place(reachedPage, reached) : open.get(open.firstLongKey());
    var news =
        new Poll.LaneNews(
            new Mark(settled.page, settled.position, compared),
            unmatched.plus(new Counts(matched, matchedReads, matchedReads, matched, 0, 0, 0)),
            findings,
            undecided);
    unmatched = Counts.ZERO;
    matched = 0;
    matchedReads = 0;
    findings = new ArrayList<>();
    undecided = new ArrayList<>();
    findingBytes = 0;
    latencies.clear();
    samples.clear();
    return news;
  }

  private void count(StepOutline<StatementText> step, Outcome actual) {
    Outcome expected = step.expected();
    long read = Flags.kind(step.flags()) == Request.Kind.READ ? 1 : 0;
    if (actual.isExcluded()) {
      unmatched = unmatched.plus(new Counts(1, read, 0, 0, 0, 0, 0, 1L));
      return;
    }
    if (Flags.check(step.flags()) == Request.Check.INTERRUPTED
        && !actual.isUndecided()
        && !actual.isRefusal()) {
      unmatched = unmatched.plus(new Counts(1, read, 0, 0, 0, 0, 1));
      return;
    }
    time(step, actual.micros());
    if (actual.sameResultAs(expected)) {
      matched++;
      matchedReads += read;
    } else if (actual.isUndecided()) {
      unmatched = unmatched.plus(new Counts(1, read, 0, 0, 0, 1, 0));
      if (keepFindings) {
        long group = Undecidable.Group.keyOf(step.text().name(), expected, actual.answered());
        undecided.add(new Poll.Undecided(group, finding(step, actual.answered())));
      }
    } else {
      unmatched = unmatched.plus(new Counts(1, read, read, 0, 1, 0, 0));
      if (keepFindings) {
        findings.add(finding(step, actual));
      }
    }
  }

  private void time(StepOutline<StatementText> step, long micros) {
    StatementText shape = step.text();
    long name = shapes.mention(shape);
    lastStart = step.startMicros();
    firstStart = latencies.isEmpty() ? lastStart : firstStart;
    latencies.add(name);
    latencies.add(step.expected().micros());
    latencies.add(micros);
    if (RequestSample.mayKeep(step.position(), shape.executions++)) {
      samples.add(name);
      samples.add(step.position());
      samples.add(micros);
    }
  }

  private Finding finding(StepOutline<StatementText> step, Outcome actual) {
    findingBytes += actual.sample().length;
    return new Finding(step.position(), step.session(), actual);
  }
}
