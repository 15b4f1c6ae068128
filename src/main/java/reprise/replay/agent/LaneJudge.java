package reprise.replay.agent;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.replay.protocol.Poll;
import reprise.run.Counts;
import reprise.run.Finding;
import reprise.run.Mark;
import reprise.run.StatementName;
import reprise.run.Undecidable;

/** Compares a lane's results with production's, in lane order, and keeps the lane's mark. */
final class LaneJudge {
  private static final int BACKLOG_BYTES = 256 << 10;

  private final ShapeNames shapes;
  private final boolean keepFindings;

  /** For each session with a transaction open, the place just before it began. Oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Place> open = new Long2ObjectLinkedOpenHashMap<>();

  private final ByteWriter latencies = new ByteWriter(0);
  private List<Finding> findings = new ArrayList<>();
  private List<Poll.Undecided> undecided = new ArrayList<>();
  private int findingBytes;
  private Counts counts = Counts.ZERO;

  /** Just before the first step that has no result yet. */
  private Place reached;

  private long compared;

  /** Every step above {@code position} lies in {@code page} or later. */
  private record Place(long page, long position) {}

  LaneJudge(Mark start, ShapeNames shapes, boolean keepFindings) {
    this.shapes = shapes;
    this.keepFindings = keepFindings;
    reached = new Place(start.page(), start.settled());
    compared = start.compared();
  }

  /** Notes that every step before this one has its result. */
  void arriveAt(Step step, long page) {
    long before = step.position() - 1;
    if (before > reached.position) {
      reached = new Place(page, before);
      compared = Math.max(compared, before);
    }
  }

  void arriveAtEnd() {
    open.clear();
    reached = new Place(Mark.END.page(), Mark.END.settled());
    compared = Mark.END.compared();
  }

  /** Takes the result of the step that it last arrived at. */
  void judge(Step step, @Nullable Outcome actual) {
    Step.Work work = step.work();
    if (work == null
        || step.position() <= reached.position
        || (actual != null && actual.isElsewhere())) {
      return;
    }
    if (work.closes() || work.lastOfSession()) {
      open.remove(step.session());
    } else if (work.opens()) {
      open.putIfAbsent(step.session(), reached);
    }
    if (step.position() > compared) {
      compared = step.position();
      if (work.kind() != Request.Kind.AUXILIARY) {
        count(step, work, requireNonNull(actual));
      }
    }
  }

  /** True while so much waits for the coordinator that no more should be judged. */
  boolean isBackedUp() {
    return findingBytes + latencies.size() > BACKLOG_BYTES;
  }

  Poll.LaneNews takeNews() {
    Place settled = open.isEmpty() ? reached : open.get(open.firstLongKey());
    var news =
        new Poll.LaneNews(
            new Mark(settled.page, settled.position, compared),
            counts,
            findings,
            undecided,
            latencies.toArray());
    counts = Counts.ZERO;
    findings = new ArrayList<>();
    undecided = new ArrayList<>();
    findingBytes = 0;
    latencies.truncate(0);
    return news;
  }

  private void count(Step step, Step.Work work, Outcome actual) {
    Outcome expected = work.expected();
    long read = work.kind() == Request.Kind.READ ? 1 : 0;
    if (work.check() == Request.Check.INTERRUPTED && !actual.isUndecided() && !actual.isRefusal()) {
      counts = counts.plus(new Counts(1, read, 0, 0, 0, 0, 1));
      return;
    }
    long shape = shapes.hashOf(work.call().statement().text());
    latencies.int64(shape).varint(expected.micros()).varint(actual.micros());
    boolean matches = actual.sameResultAs(expected);
    if (!matches && actual.isUndecided()) {
      counts = counts.plus(new Counts(1, read, 0, 0, 0, 1, 0));
      if (keepFindings) {
        StatementName name = shapes.nameOf(work.call().statement().text());
        long group = Undecidable.Group.keyOf(name, expected, actual.answered());
        undecided.add(new Poll.Undecided(group, finding(step, actual.answered())));
      }
    } else if (matches) {
      counts = counts.plus(new Counts(1, read, read, 1, 0, 0, 0));
    } else {
      counts = counts.plus(new Counts(1, read, read, 0, 1, 0, 0));
      if (keepFindings) {
        findings.add(finding(step, actual));
      }
    }
  }

  private Finding finding(Step step, Outcome actual) {
    findingBytes += actual.sample().length;
    return new Finding(step.position(), step.session(), actual);
  }
}
