package reprise.postgres.proxy;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Uncertainty.Cause;
import reprise.gateway.Seat;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Heard;
import reprise.postgres.raw.Hints;
import reprise.postgres.raw.Snapshot;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** One worker's part in one capture: what its sessions' taps share, and their latest records. */
final class Recording {
  private static final Duration HAND_OVER = Duration.ofMillis(20);
  private static final Duration LAST_REPLIES = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(5);

  /** Ten seconds' worth. */
  private static final int MAX_BATCHES_UNTAKEN = 500;

  /** What all of a gateway's workers have in common. */
  record Shared(
      Control.Survey survey,
      ServerClock clock,
      Seat seat,
      PlainNames plainNames,
      Positions positions,
      Pooler pooler,
      PileUp pileUp) {
    Shared(Control.Survey survey, ServerClock clock, Seat seat) {
      this(
          survey,
          clock,
          seat,
          new PlainNames(survey.hazards().columns().keySet()),
          new Positions(survey.hazards().sequences().positions()),
          new Pooler(),
          new PileUp());
    }
  }

  final Env env;
  final ServerClock clock;
  final Seat seat;
  final Hints hints;
  final Shapes shapes;
  final Heard heard;
  final PlainNames plainNames;
  final Positions positions;
  final Pooler pooler;
  final Hazards hazards;
  final Exposures exposures;
  final Description.Reader descriptions = new Description.Reader();
  final CommitRate commits = new CommitRate();
  Set<Integer> advisoryLockers = Set.of();

  /** The hashes of the recorded statements that were prepared before the capture. */
  final LongOpenHashSet earlierStatements = new LongOpenHashSet();

  /** Whether the capture's first snapshot is still to come. */
  boolean early = true;

  /** What {@link Hazards#PLANNED} gave last, or 0 if it cannot be asked. */
  long planned;

  private final RawWriter.Feed feed;
  private final Veto veto;
  private final PileUp pileUp;
  private final Set<Diary> diaries = new LinkedHashSet<>();
  private final ArrayDeque<CompletableFuture<Done>> untaken = new ArrayDeque<>();
  private List<Exchange> batch = new ArrayList<>();
  private boolean ending;
  private boolean closed;

  Recording(Env env, Shared shared, RawWriter.Feed feed, Worker.Commons commons) {
    this.env = env;
    exposures = commons.exposures();
    veto = commons.veto();
    pileUp = shared.pileUp;
    this.feed = feed;
    clock = shared.clock;
    seat = shared.seat;
    heard = new Heard(Long.toHexString(env.random().nextLong()), this::store);
    hints = shared.survey.hints();
    shapes = new Shapes(shared.survey);
    plainNames = shared.plainNames;
    positions = shared.positions;
    pooler = shared.pooler;
    hazards = shared.survey.hazards();
    planned = hazards.planned();
    keepHandingOver();
  }

  void open(Set<Integer> lockers) {
    early = false;
    advisoryLockers = lockers;
  }

  /** No later than the server's clock reads now. */
  long now() {
    return clock.at(env.nanoTime());
  }

  /** Takes a probe's answer. {@code floor} is as for {@link ServerClock#observe}. */
  void observe(Snapshot snapshot, long floor) {
    commits.observe(snapshot);
    if (pileUp.isDeepenedBy(snapshot) && veto.cause() == null) {
      gap(Cause.OVERFLOW, PileUp.CAUSE);
      Futures.detach(env, veto.announce(PileUp.CAUSE));
    }
    long reading = snapshot.clock();
    long answered = env.nanoTime();
    clock.jumpTo(reading, answered).ifPresent(jump -> store(jump.key(), new ByteWriter()));
    if (!clock.observe(reading, floor, answered)) {
      gap(Cause.DISORDER, Control.SET_BACK);
    }
  }

  void join(Diary diary) {
    diaries.add(diary);
  }

  void leave(Diary diary) {
    diaries.remove(diary);
  }

  /** The record must not change afterwards. */
  void append(Exchange exchange) {
    if (!closed) {
      batch.add(exchange);
    }
  }

  /** Stores a blob, such as a piece of a COPY's data, which must not change afterwards. */
  void store(String key, ByteWriter piece) {
    if (!closed) {
      feed.store(key, piece);
    }
  }

  /** For something that a client did, and that cannot be recorded. */
  void gap(String cause) {
    gap(Cause.UNRECORDABLE, cause);
  }

  private void gap(Cause code, String cause) {
    if (!closed) {
      feed.gap(code, cause);
    }
  }

  /** Keeps nothing from now on. */
  void discard() {
    closed = true;
  }

  /** Whether it is waiting for its last replies. */
  boolean isEnding() {
    return ending && !closed;
  }

  /** Waits a little for the replies that are due. Completes once the stream has all records. */
  CompletableFuture<Done> end() {
    ending = true;
    long deadline = env.nanoTime() + LAST_REPLIES.toNanos();
    return Futures.repeat(
            () ->
                Futures.sleep(env, POLL)
                    .thenApply(_ -> !diaries.isEmpty() && env.nanoTime() - deadline < 0))
        .thenCompose(
            _ -> {
              diaries.forEach(Diary::cutOff);
              heard.flush();
              closed = true;
              return feed.append(batch, horizon());
            });
  }

  /** An idle worker does so too, since the stream's horizon waits for every worker's. */
  private void keepHandingOver() {
    if (!closed) {
      handOver();
      env.schedule(HAND_OVER, this::keepHandingOver);
    }
  }

  private long horizon() {
    long horizon = now();
    for (Diary diary : diaries) {
      horizon = Math.min(horizon, diary.busySince());
    }
    return horizon;
  }

  private void handOver() {
    untaken.removeIf(CompletableFuture::isDone);
    if (untaken.size() < MAX_BATCHES_UNTAKEN) {
      untaken.add(feed.append(batch, horizon()));
    } else if (!batch.isEmpty()) {
      gap(Cause.OVERFLOW, "requests were dropped because the gateway's main loop stood still");
    }
    batch = new ArrayList<>(batch.size());
  }
}
