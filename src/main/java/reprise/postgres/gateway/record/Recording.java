package reprise.postgres.gateway.record;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty.Cause;
import reprise.gateway.Seat;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.postgres.gateway.probe.AddedLatency;
import reprise.postgres.gateway.probe.HotResults;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.probe.PileUp;
import reprise.postgres.gateway.probe.Pooler;
import reprise.postgres.gateway.probe.ProbeVeto;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.probe.ReplicaProgress;
import reprise.postgres.gateway.probe.Samples;
import reprise.postgres.gateway.probe.SequencePositions;
import reprise.postgres.gateway.probe.ServerClock;
import reprise.postgres.gateway.redact.PasswordExposures;
import reprise.postgres.gateway.statement.ReadAnalyst;
import reprise.postgres.gateway.statement.ResultDescription;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.wire.MemoryBudget;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.postgres.raw.ReceivedNotifications;
import reprise.postgres.raw.Snapshot;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Metrics;

/**
 * One worker's part in one capture: what its sessions' recorders share, and their latest records.
 */
public final class Recording implements Probes.Observer {
  private static final Duration HAND_OVER = Duration.ofMillis(20);
  private static final Duration LAST_REPLIES = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(5);

  /** Ten seconds' worth. */
  private static final int MAX_BATCHES_UNTAKEN = 500;

  /** After a gap, this many sessions may be greeted at once, and one more at each hand-over. */
  private static final int GREETINGS_AT_ONCE = 32;

  /** A worker that has recorded fewer has no query analysed. */
  private static final int BUSY_STATEMENTS = PassiveRead.ALWAYS ? 0 : 2000;

  /** What all of a gateway's workers have in common. */
  public record Shared(
      GatewayControl.Survey survey,
      ServerClock clock,
      Seat seat,
      SequencePositions positions,
      Pooler pooler,
      PileUp pileUp,
      AddedLatency latency,
      HotResults hotResults,
      Samples samples,
      @Nullable ReadAnalyst analyst) {
    public Shared(GatewayControl.Survey survey, ServerClock clock, Seat seat) {
      this(survey, clock, seat, null);
    }

    /** With no {@code analyst}, every read keeps its probes. */
    public Shared(
        GatewayControl.Survey survey, ServerClock clock, Seat seat, @Nullable ReadAnalyst analyst) {
      this(
          survey,
          clock,
          seat,
          new SequencePositions(survey.hazards().sequences().positions()),
          new Pooler(),
          new PileUp(),
          new AddedLatency(survey.mostAddedMicros()),
          new HotResults(),
          new Samples(),
          analyst);
    }
  }

  public final Env env;
  public final ServerClock clock;
  public final Seat seat;
  public final Hints hints;
  public final StatementShapes shapes;
  public final ReceivedNotifications heard;

  /** Null unless its gateway stands in front of a replica. */
  final @Nullable ReplicaProgress replica;

  final SequencePositions positions;
  final HotResults hotResults;
  final Samples samples;
  final LongAdder unprobedReads;
  public final Pooler pooler;
  public final Hazards hazards;
  public final PasswordExposures exposures;
  final ResultDescription.Reader descriptions = new ResultDescription.Reader();

  Set<Integer> advisoryLockers = Set.of();

  /** The hashes of the recorded statements that were prepared before the capture. */
  final LongOpenHashSet earlierStatements = new LongOpenHashSet();

  /** Whether the capture's first snapshot is still to come. */
  public boolean early = true;

  /** What {@link Hazards#PLANNED} gave last, or 0 if it cannot be asked. */
  long planned;

  private final RawWriter.Feed feed;
  private final ProbeVeto veto;
  private final PileUp pileUp;
  private final AddedLatency latency;
  private final AddedLatency.Totals totals;
  private final Set<SessionLog> diaries = new LinkedHashSet<>();
  private final ArrayDeque<CompletableFuture<Done>> untaken = new ArrayDeque<>();
  private final Outbox outbox = new Outbox();
  private final @Nullable ReadAnalyst analyst;
  private long statements;

  /** The latest horizon that it has given. */
  private long promised;

  private final Map<Loss, Long> lasting = new LinkedHashMap<>();
  private AddedLatency.Tally tally = new AddedLatency.Tally();
  private int untimedProbes = AddedLatency.PROBES_A_SAMPLE;
  private int greetings = GREETINGS_AT_ONCE;
  private boolean ending;
  private boolean closed;

  public Recording(
      Env env, Shared shared, RawWriter.Feed feed, ProbeVeto veto, PasswordExposures exposures) {
    this.env = env;
    this.exposures = exposures;
    this.veto = veto;
    pileUp = shared.pileUp;
    latency = shared.latency;
    totals = AddedLatency.Totals.of(env.metrics());
    this.feed = feed;
    replica = feed.replica();
    clock = shared.clock;
    seat = shared.seat;
    heard = new ReceivedNotifications(Long.toHexString(env.random().nextLong()), this::store);
    hints = shared.survey.hints();
    shapes = new StatementShapes(shared.survey);

    positions = shared.positions;
    hotResults = shared.hotResults;
    samples = shared.samples;
    unprobedReads = unprobedReads(env.metrics());
    analyst = shared.analyst;
    pooler = shared.pooler;
    hazards = shared.survey.hazards();
    planned = hazards.planned();
    keepHandingOver();
  }

  public void open(Set<Integer> lockers) {
    early = false;
    advisoryLockers = lockers;
  }

  @Override
  public long now() {
    return clock.at(env.nanoTime());
  }

  @Override
  public long earliestServerTime() {
    return clock.earliest(env.nanoTime());
  }

  @Override
  public void observe(Snapshot snapshot, long floor) {
    if (pileUp.isDeepenedBy(snapshot)) {
      brake(PileUp.LOSS);
    }
    long reading = snapshot.clock();
    long answered = env.nanoTime();
    clock.jumpTo(reading, answered).ifPresent(jump -> store(jump.key(), new ByteWriter()));
    if (!clock.observe(reading, floor, answered)) {
      gap(new Loss(Cause.DISORDER, GatewayControl.SET_BACK));
    }
  }

  /** By chance, so that no rhythm of the clients' keeps a kind of probe from being timed. */
  @Override
  public boolean timesThisProbe() {
    if (early || --untimedProbes > 0) {
      return false;
    }
    int mean = AddedLatency.PROBES_A_SAMPLE;
    untimedProbes = mean / 2 + env.random().nextInt(mean + 1);
    return true;
  }

  @Override
  public void probeTook(long micros) {
    tally.probeTook(micros);
  }

  /** For one that the client would not have had without the recording. */
  void furtherTripTook(long micros) {
    tally.furtherTripTook(micros);
  }

  @Nullable ReadAnalyst analystIfBusy() {
    return early || statements < BUSY_STATEMENTS ? null : analyst;
  }

  /** Whether a record may still say that its transaction began at this time. */
  boolean mayBeginAt(long time) {
    return time >= promised;
  }

  public static LongAdder unprobedReads(Metrics metrics) {
    return metrics.events("gateway_unprobed_reads", "Reads that were recorded with no probe");
  }

  private void brake(Loss why) {
    if (veto.inForce() == null) {
      gap(why);
      Futures.detach(env, veto.announcePause(why));
    }
  }

  void join(SessionLog sessionLog) {
    diaries.add(sessionLog);
  }

  void leave(SessionLog sessionLog) {
    diaries.remove(sessionLog);
  }

  /** The record must not change afterwards. */
  void append(Exchange exchange) {
    if (!closed) {
      outbox.add(exchange, exchange.is(Exchange.Flag.PASSIVE) ? env.nanoTime() : 0);
      outbox.note(samples.latest());
      if (exchange.type == Exchange.Type.STATEMENT) {
        statements++;
        tally.statement();
      }
    }
  }

  /** Stores a blob, such as a piece of a COPY's data, which must not change afterwards. */
  void store(String key, ByteWriter piece) {
    if (!closed && !feed.store(key, piece)) {
      // The loss concerns only the sessions whose greetings come before it.
      handOver(true);
      feed.dropped("a COPY's data was dropped because two recorders did not confirm it in time");
    }
  }

  MemoryBudget roomForCopies() {
    return feed.roomForCopies();
  }

  public void gap(Loss loss) {
    gapSince(loss, now());
  }

  /** {@code since} is by the server's clock. */
  void gapSince(Loss loss, long since) {
    if (!closed) {
      feed.gap(loss, since);
    }
  }

  /** As {@link #gapSince}, and cheap enough for every request. */
  public void prolong(Loss loss, long since) {
    lasting.merge(loss, since, Math::min);
  }

  /** Completes, on any loop, once its large records so far have been handed over and encoded. */
  public CompletableFuture<Done> encoded() {
    return Futures.sleep(env, HAND_OVER).thenCompose(_ -> feed.encoded());
  }

  /** How often its stream has dropped records. */
  int drops() {
    return feed.drops();
  }

  /** Whether one more session may be asked for its state after a gap, which costs the server. */
  public boolean takeGreeting() {
    boolean left = greetings > 0;
    greetings -= left ? 1 : 0;
    return left;
  }

  /** Keeps nothing from now on. */
  public void discard() {
    closed = true;
  }

  /** Whether it is waiting for its last replies. */
  public boolean isEnding() {
    return ending && !closed;
  }

  /**
   * Waits a little for the replies that are due, and for work that may yet {@link #prolong} a gap.
   * Completes once the stream has all records.
   */
  public CompletableFuture<Done> end(CompletableFuture<Done> checks) {
    ending = true;
    long deadline = env.nanoTime() + LAST_REPLIES.toNanos();
    return Futures.repeat(
            () ->
                Futures.sleep(env, POLL)
                    .thenApply(_ -> !diaries.isEmpty() && env.nanoTime() - deadline < 0))
        .thenCompose(_ -> checks)
        .thenCompose(
            _ -> {
              diaries.forEach(SessionLog::cutOff);
              heard.flush();
              pooler.sharedSince().ifPresent(since -> prolong(Pooler.SHARES, since));
              lasting.forEach(this::gapSince);
              closed = true;
              closeBatch();
              var taken = new ArrayList<CompletableFuture<Done>>();
              outbox.drain(env.nanoTime(), true, batch -> taken.add(send(batch)));
              return taken.getLast();
            });
  }

  /** An idle worker does so too, since the stream's horizon waits for every worker's. */
  private void keepHandingOver() {
    if (!closed) {
      long added = early || ending ? 0 : latency.take(tally, env.nanoTime(), totals);
      tally = new AddedLatency.Tally();
      if (added > 0) {
        brake(latency.lossFor(added));
      }
      handOver(false);
      env.schedule(HAND_OVER, this::keepHandingOver);
    }
  }

  private void closeBatch() {
    long now = now();
    long horizon = earliestStart(now);
    long pastReaders = horizon;
    for (SessionLog sessionLog : diaries) {
      horizon = Math.min(horizon, sessionLog.busySince());
      pastReaders = Math.min(pastReaders, sessionLog.unsplitSince(now));
    }
    promised = Math.max(promised, pastReaders);
    outbox.note(samples.latest());
    outbox.close(horizon, pastReaders, env.nanoTime());
  }

  /** That of a transaction which is yet to be sent. A passive read begins at its sample. */
  private long earliestStart(long now) {
    Samples.Sample sample = samples.latest();
    return sample == null
            || closed
            || analystIfBusy() == null
            || env.nanoTime() - sample.sentNanos() > PassiveRead.OLDEST_NANOS
        ? now
        : Math.min(now, Math.max(promised, sample.start()));
  }

  private CompletableFuture<Done> send(Outbox.Batch batch) {
    return feed.append(batch.records, batch.horizon, batch.pastReaders);
  }

  /** See {@link GatewayControl.Flush}. */
  long readersBefore() {
    return feed.readersBefore();
  }

  private void handOver(boolean all) {
    diaries.forEach(SessionLog::setAsideIfDue);
    greetings = Math.min(greetings + 1, GREETINGS_AT_ONCE);
    lasting.forEach(this::gapSince);
    lasting.clear();
    untaken.removeIf(CompletableFuture::isDone);
    closeBatch();
    outbox.drain(env.nanoTime(), all, this::sendOrDrop);
  }

  private void sendOrDrop(Outbox.Batch batch) {
    if (untaken.size() < MAX_BATCHES_UNTAKEN) {
      untaken.add(send(batch));
    } else if (!batch.records.isEmpty()) {
      feed.dropped("requests were dropped because the gateway's main loop stood still");
    }
  }
}
