package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.plan.format.Chunks;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanIndex;
import reprise.plan.format.Step;
import reprise.replay.protocol.Poll;
import reprise.run.Checkpoint;
import reprise.run.Counts;
import reprise.run.Finding;
import reprise.run.Mark;
import reprise.run.RunLog;
import reprise.run.Slice;
import reprise.run.Timings;
import reprise.run.Undecidable;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * What the coordinator knows of its run. Marks, counts and findings change and are saved as one.
 */
final class RunLedger {
  private static final int UNSAVED_BYTES = 32 << 20;
  private static final long TIMINGS_INTERVAL_MILLIS = 30_000;

  /** More statements are saved less often, so that they take no more room in the vault. */
  private static final int SHAPES_AN_INTERVAL = 4000;

  final RunTally tally;

  private final Env env;
  private final RunLog log;
  private final Intake intake;
  private final SliceListener listener;
  private final List<Mark> marks;
  private final UndecidableTally undecidable;
  private final long originNanos;
  private List<Finding> findings = new ArrayList<>();
  private long findingBytes;
  private Counts counts;
  private String attempt;
  private List<String> gateways;
  private long longestStallMs;
  private int takeovers;
  private int attempts;
  private @Nullable List<String> differingAtCut;
  private long attemptBeganMillis;
  private long epochs;
  private long reached;
  private long timingsSavedMillis;
  private Checkpoint saved;
  private CompletableFuture<Done> saving = Futures.done();

  RunLedger(Job job, Checkpoint from, Timings timings) {
    env = job.env();
    log = job.log();
    intake = job.intake();
    listener = job.listener();
    saved = from;
    marks = new ArrayList<>(from.marks());
    tally = new RunTally(timings);
    undecidable = new UndecidableTally(from.undecidable().groups(), job.accepted());
    Checkpoint.Standing standing = from.standing();
    counts = standing.counts();
    attempt = standing.attempt();
    gateways = standing.gateways();
    longestStallMs = standing.longestStallMs();
    takeovers = standing.takeovers();
    attempts = standing.attempts();
    differingAtCut = standing.differingAtCut();
    reached = standing.reached();
    timingsSavedMillis = standing.elapsedMillis();
    originNanos = env.nanoTime() - standing.elapsedMillis() * 1_000_000;
  }

  /** Where a run stands before its first attempt. */
  static CompletableFuture<Checkpoint> origin(Job job) {
    Slice slice = job.info().slice();
    return slice == null
        ? CompletableFuture.completedFuture(origin(job.lanes().stream(), Mark.START))
        : origin(job, slice.from());
  }

  static CompletableFuture<Checkpoint> origin(Job job, long cut) {
    Plan plan = job.info().plan();
    long page = PlanIndex.firstPageOf(Chunks.of(plan).holding(cut));
    if (plan.growing()) {
      return completedFuture(origin(job.lanes().stream(), new Mark(page, cut - 1, cut - 1)));
    }
    return Futures.retry(job.env(), Job.PATIENCE, () -> job.repair().plans().index(plan))
        .thenApply(
            index ->
                origin(
                    plan.lanes().stream().filter(lane -> index.pageFrom(lane, page) >= 0),
                    new Mark(page, cut - 1, cut - 1)));
  }

  private static Checkpoint origin(Stream<Integer> lanesWithSteps, Mark start) {
    var marks = new ArrayList<>(Collections.nCopies(Step.LANES, Mark.END));
    lanesWithSteps.forEach(lane -> marks.set(lane, start));
    return new Checkpoint(
        new Checkpoint.Standing("", List.of(), Counts.ZERO, 0, 0, 0, 0, null, 0L),
        marks,
        List.of(),
        Undecidable.NONE);
  }

  /** Above every epoch that this coordinator, or an earlier one, has used. */
  long nextEpoch() {
    return log.term() << 32 | ++epochs;
  }

  void beginAttempt(String name, List<String> itsGateways) {
    attempt = name;
    gateways = itsGateways;
    attempts++;
    attemptBeganMillis = elapsedMillis();
  }

  /**
   * Gives the attempt up, and has the lanes start from a cut. What they have judged stays judged.
   */
  void rewind(List<Mark> atCut) {
    gateways = List.of();
    for (int lane = 0; lane < marks.size(); lane++) {
      Mark start = atCut.get(lane);
      long judged = Math.min(marks.get(lane).compared(), Mark.END.compared() - 1);
      marks.set(lane, new Mark(start.page(), start.settled(), Math.max(start.compared(), judged)));
    }
  }

  void withdrawAttempt() {
    attempt = "";
    gateways = List.of();
    attempts--;
  }

  void add(int lane, Poll.LaneNews news) {
    marks.set(lane, news.mark());
    counts = counts.plus(news.counts());
    findings.addAll(news.findings());
    findingBytes += news.findings().stream().mapToLong(RunLedger::bytes).sum();
    for (Poll.Undecided one : news.undecided()) {
      if (undecidable.add(one.group(), one.finding())) {
        findingBytes += bytes(one.finding());
      }
    }
  }

  /** For a request that no agent will judge. */
  void addMismatch(Finding finding, boolean isRead) {
    counts = counts.plus(new Counts(1, isRead ? 1 : 0, isRead ? 1 : 0, 0, 1, 0, 0));
    findings.add(finding);
  }

  private static long bytes(Finding finding) {
    return finding.actual().sample().length + 32L;
  }

  void noteCut(List<String> differing) {
    differingAtCut = differing;
  }

  void noteDurable(long timestamp) {
    reached = Math.max(reached, timestamp);
  }

  void countTakeover() {
    takeovers++;
  }

  void noteStall(long millis) {
    longestStallMs = Math.max(longestStallMs, millis);
  }

  Mark mark(int lane) {
    return marks.get(lane);
  }

  boolean isFinished(int lane) {
    return marks.get(lane).equals(Mark.END);
  }

  /** Every request up to this position has been judged. */
  long compared() {
    return Mark.leastCompared(marks);
  }

  /** Every transaction of the run that began up to this position has ended. */
  long settled() {
    return Mark.leastSettled(marks);
  }

  /** True while so many findings are unsaved that no more should be collected. */
  boolean isBackedUp() {
    return findingBytes > UNSAVED_BYTES;
  }

  long elapsedMillis() {
    return (env.nanoTime() - originNanos) / 1_000_000;
  }

  /** An attempt starts, and is seen to end, through a chain of polls. A young one polls sooner. */
  Duration pause(Duration usual) {
    return Duration.ofMillis(
        Math.clamp(
            (elapsedMillis() - attemptBeganMillis) / 40, usual.toMillis() / 8, usual.toMillis()));
  }

  Checkpoint.Standing standing() {
    return new Checkpoint.Standing(
        attempt,
        gateways,
        counts,
        elapsedMillis(),
        longestStallMs,
        takeovers,
        attempts,
        differingAtCut,
        reached);
  }

  /** The last checkpoint that the vault has confirmed. */
  Checkpoint saved() {
    return saved;
  }

  /** Completes once all that is known now has been saved. After one failure, every call fails. */
  CompletableFuture<Done> save() {
    saving = saving.thenCompose(_ -> saveNow());
    return saving;
  }

  /** The same for its mismatches and differing tables. It takes no time if there are none. */
  CompletableFuture<Done> saveDifferences() {
    Checkpoint.Standing last = saved.standing();
    return counts.mismatches() > last.counts().mismatches()
            || !Objects.equals(differingAtCut, last.differingAtCut())
        ? save()
        : Futures.done();
  }

  CompletableFuture<Done> saveTimings() {
    return log.save(tally.timings());
  }

  private CompletableFuture<Done> saveNow() {
    var checkpoint = new Checkpoint(standing(), List.copyOf(marks), findings, undecidable.take());
    findings = new ArrayList<>();
    findingBytes = 0;
    long interval = TIMINGS_INTERVAL_MILLIS * (1 + tally.shapes() / SHAPES_AN_INTERVAL);
    boolean due = elapsedMillis() - timingsSavedMillis > interval;
    timingsSavedMillis = due ? elapsedMillis() : timingsSavedMillis;
    return log.save(checkpoint, tally.takeSamples(), due ? tally.timings() : null)
        .thenApply(
            _ -> {
              saved = checkpoint;
              intake.tell(checkpoint.findings());
              listener.found(checkpoint.findings());
              return Done.DONE;
            });
  }
}
