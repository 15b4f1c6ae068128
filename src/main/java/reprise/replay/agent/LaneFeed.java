package reprise.replay.agent;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.format.Page;
import reprise.plan.format.StepOutline;
import reprise.replay.protocol.GateExchange;
import reprise.replay.protocol.LatencyCounts;
import reprise.replay.protocol.Poll;
import reprise.replay.protocol.SampledRequests;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** One lane in an agent: fetches its pages ahead, and lines the gateway's results up with them. */
final class LaneFeed {
  private static final int MIN_PAGES_AHEAD = 3;
  private static final int MAX_PAGES_AHEAD = 64;
  private static final int MIN_BYTES_AHEAD = 32 << 10;
  private static final int UNWEIGHED_BYTES = (int) Page.USUAL_WEIGHT + 1;
  private static final int BUSY_STEPS = Page.MAX_STEPS / 4;
  private static final Duration FETCH_PAUSE = Duration.ofMillis(500);
  private static final Duration FETCH_PATIENCE = Duration.ofMillis(300);

  /** Where a lane's pages come from. */
  interface Source {
    /** The first from that number on. Empty if it lies past a slice's end and is not needed yet. */
    CompletableFuture<Optional<Page>> page(long number, boolean needed, int maxBytes);
  }

  final long attempt;
  final long takenNanos;

  private final Env env;
  private final Poll.Lease lease;
  private final Source source;
  private final LanePages pages;
  private final LaneJudge judge;
  private final Runnable onPage;

  /** The gateway's last page. None is offered before the gateway has told it. */
  private long gatewayHas = Long.MAX_VALUE;

  private long resultPage;
  private int resultByte;
  private @Nullable Failure failure;
  private boolean fetching;
  private boolean pastSlice;
  private long askedNanos;
  private boolean vaultAway;
  private boolean pageLost;
  private boolean gatewayAway;
  private long gatewayRoom;

  /** The large page that the latest offer told of, and the latest that the gateway needed. */
  private long toldAt;

  private long neededAt;
  private boolean closed;

  LaneFeed(
      Env env,
      long attempt,
      Poll.Lease lease,
      Source source,
      LanePages pages,
      LaneJudge judge,
      Runnable onPage) {
    this.env = env;
    this.attempt = attempt;
    this.lease = lease;
    this.source = source;
    this.pages = pages;
    this.judge = judge;
    this.onPage = onPage;
    takenNanos = env.nanoTime();
    resultPage = lease.mark().page();
    fetch();
  }

  long epoch() {
    return lease.epoch();
  }

  boolean isClosed() {
    return closed;
  }

  /** False until it has a page to line results up with, and while its news wait for a poll. */
  boolean wantsExchange() {
    return (pages.head() != null || pages.putOff() != null) && !judge.isBackedUp();
  }

  boolean hasUnsentPages() {
    return gatewayHas == Long.MAX_VALUE || !fitting(1).isEmpty();
  }

  /** A page that has only just been asked for may yet show that the recorders are back. */
  boolean isCutOff(boolean recordersSilent) {
    boolean overdue = fetching && env.nanoTime() - askedNanos > FETCH_PATIENCE.toNanos();
    return vaultAway || gatewayAway || closed || (overdue && recordersSilent);
  }

  boolean isPageLost() {
    return pageLost;
  }

  void missedGateway() {
    gatewayAway = true;
  }

  /** Offers the pages that the gateway lacks, until they pass {@code room} bytes. */
  GateExchange.Offer offer(int room) {
    toldAt = pages.largeAfter(gatewayHas == Long.MAX_VALUE ? -1 : gatewayHas);
    return new GateExchange.Offer(
        lease.lane(), lease.epoch(), resultPage, resultByte, toldAt, fitting(room));
  }

  private List<Page> fitting(int room) {
    if (pages.lastNumber() <= gatewayHas) {
      return List.of();
    }
    var unsent = new ArrayList<Page>();
    long weight = 0;
    for (Page page : pages.all()) {
      if (page.number() > gatewayHas) {
        weight += page.weight();
        boolean needed = unsent.isEmpty() && isNeeded(pages.largeAfter(gatewayHas));
        if (room <= 0 || (weight > gatewayRoom && !needed)) {
          break;
        }
        unsent.add(page);
        room -= page.bytes().length;
      }
    }
    return unsent;
  }

  private boolean isNeeded(long largeAt) {
    return largeAt > 0 && largeAt <= neededAt;
  }

  /** Returns whether the lane has gone so far since the last trade that it may soon run dry. */
  boolean accept(GateExchange.Answer answer) {
    if (answer.fenced() || closed) {
      close();
      return false;
    }
    gatewayAway = false;
    gatewayHas = answer.lastPage();
    gatewayRoom = Math.max(0, answer.room());
    boolean needed = answer.room() == GateExchange.Answer.NEEDED;
    neededAt = needed ? toldAt : neededAt;
    int taken = 0;
    int pagesBegun = 0;
    for (GateExchange.Results results : answer.results()) {
      // After a takeover the gateway can be ahead of the pages fetched so far.
      if (pages.head() == null) {
        break;
      }
      if (pages.headNumber() != results.page()) {
        // The gateway has dropped results that a later holder of the lane has reported.
        close();
        break;
      }
      pagesBegun += results.page() == resultPage ? 0 : 1;
      resultByte = (results.page() == resultPage ? resultByte : 0) + results.bytes().length;
      resultPage = results.page();
      for (var in = new ByteReader(results.bytes()); in.hasMore(); taken++) {
        judge.judge(requireNonNull(pages.head()), GateExchange.readResult(in));
        pages.advance();
        moveOn();
      }
    }
    fetch();
    boolean heldBack = pages.lastNumber() > gatewayHas || pages.putOff() != null;
    return taken > BUSY_STEPS
        || pagesBegun >= MIN_PAGES_AHEAD - 1
        || needed
        || (heldBack && taken > 0);
  }

  /** Throws if the lane cannot go on under any agent. */
  Poll.LaneNews takeNews(LatencyCounts timed, SampledRequests sampled) {
    if (failure != null) {
      throw failure;
    }
    return judge.takeNews(timed, sampled);
  }

  void close() {
    closed = true;
    pages.close();
  }

  private void moveOn() {
    StepOutline<StatementText> next = pages.head();
    LanePages.Large putOff = pages.putOff();
    if (next != null) {
      judge.arriveAt(next.position(), pages.headNumber());
    } else if (putOff != null) {
      judge.arriveAt(putOff.position(), putOff.number());
    } else if (pages.isComplete()) {
      judge.arriveAtEnd();
    }
  }

  private void fetch() {
    if (fetching || closed || pages.isComplete() || isFarEnoughAhead()) {
      return;
    }
    LanePages.Large putOff = pages.putOff();
    if (!pages.makeRoom(putOff != null && isNeeded(putOff.position()))) {
      return;
    }
    fetching = true;
    Futures.detach(
        env,
        putOff != null ? askForAll() : ask(UNWEIGHED_BYTES).handleAsync(this::fetchedStart, env));
  }

  private CompletableFuture<Optional<Page>> ask(int maxBytes) {
    askedNanos = env.nanoTime();
    return source.page(Math.max(lease.mark().page(), pages.lastNumber() + 1), pastSlice, maxBytes);
  }

  private CompletableFuture<Done> askForAll() {
    return closed ? Futures.done() : ask(Integer.MAX_VALUE).handleAsync(this::fetched, env);
  }

  /** Only a whole page tells its weight, and the heap may not hold each lane's at once. */
  private Done fetchedStart(Optional<Page> page, @Nullable Throwable error) {
    if (error != null || page.isEmpty() || page.get().bytes().length < UNWEIGHED_BYTES) {
      return fetched(page, error);
    }
    Futures.detach(env, pages.inTurn(this::askForAll));
    return Done.DONE;
  }

  private Done fetched(Optional<Page> page, @Nullable Throwable error) {
    fetching = false;
    vaultAway = error != null && Failure.is(Failure.Kind.UNREACHABLE, error);
    pageLost = error != null && Failure.is(Failure.Kind.REFUSED, error);
    if (closed) {
      return Done.DONE;
    } else if (error == null) {
      pastSlice |= page.isEmpty();
      page.ifPresent(pages::add);
      moveOn();
      onPage.run();
      fetch();
    } else if (vaultAway || pageLost) {
      env.schedule(FETCH_PAUSE, this::fetch);
    } else {
      failure = Failure.failed(Failure.describe(error));
    }
    return Done.DONE;
  }

  private boolean isFarEnoughAhead() {
    if (pastSlice) {
      return pages.head() != null;
    }
    return pages.count() >= MAX_PAGES_AHEAD
        || (pages.count() >= MIN_PAGES_AHEAD && pages.bytes() >= MIN_BYTES_AHEAD);
  }
}
