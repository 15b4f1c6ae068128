package reprise.replay.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.plan.read.PlanRepair;
import reprise.replay.Cut;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Replays;
import reprise.replay.coordinator.SliceListener;
import reprise.replay.protocol.RunStatus;
import reprise.run.Finding;
import reprise.run.RunInfo;
import reprise.run.RunLog;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.run.SliceLedger;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;

/** Hands one run's slices to the test databases until each has a try that counts. */
final class SlicedRun {
  private static final Logger LOG = LoggerFactory.getLogger(SlicedRun.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration CLAIM_CHECK = Duration.ofSeconds(1);
  private static final Duration CATCH_UP_REST = Duration.ofSeconds(10);
  private static final Duration LAST_WAIT = Duration.ofSeconds(20);

  /** How long the run waits while no test database answers. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A database is given up after failing so often in a row, and work on so many databases. */
  static final int FAILURES = 3;

  /** An idle database of a run that follows catches up once it is so many requests behind. */
  private static final long FAR_BEHIND = 200_000;

  private final Env env;
  private final Supplier<CompletableFuture<Done>> requireReserved;
  private final Manifest stored;
  private final @Nullable Frontier frontier;
  private final String name;
  private final int mostTries;
  private final Progress progress;
  private final Overseer overseer;
  private final Schedule schedule;
  private final List<Seat> seats = new ArrayList<>();
  private final Map<Integer, Set<Integer>> failedOn = new HashMap<>();
  private final Set<Integer> refusing = new HashSet<>();

  /** Completes with why the run ends early, or with nothing once every slice is finished. */
  private final CompletableFuture<String> ended = new CompletableFuture<>();

  private final Stalls stalls = new Stalls();

  /** Completes once the findings are saved of every try that has been given up. */
  private CompletableFuture<Done> abandoning = Futures.done();

  /** Completes once each failed try's server is back and has been asked why, or is given up. */
  private CompletableFuture<Done> examining = Futures.done();

  private List<Cut> cuts = List.of();

  /** The cuts of each slice that was added while the run followed its capture. */
  private final Map<Integer, List<Cut>> laterCuts = new HashMap<>();

  private boolean isAllCut;
  private boolean lostACut;
  private @Nullable Totals totals;
  private long earlierMillis;
  private long earlierRequests;
  private long originNanos;

  /** Stands still while the run is paused, so that no slice seems slow for that. */
  private long workNanos;

  private long tickNanos;
  private long answeredMillis;

  /**
   * How a run is cut.
   *
   * @param positions where each slice begins, and then where the last ends
   * @param seats on each server
   * @param frontier gives the further cuts of a run that follows its capture
   * @param mostTries how many may run at once
   */
  record Layout(
      Manifest capture,
      List<Long> positions,
      int seats,
      @Nullable Frontier frontier,
      int mostTries) {
    Layout(Manifest capture, List<Long> positions, int seats) {
      this(capture, positions, seats, null, Integer.MAX_VALUE);
    }
  }

  SlicedRun(
      Env env,
      Cluster cluster,
      Runs runs,
      @Nullable String reservedFor,
      Fleet.Backend backend,
      PlanRepair repair,
      String name,
      Layout layout,
      Progress progress) {
    this.env = env;
    requireReserved =
        () -> reservedFor == null ? Futures.done() : runs.requireReserved(reservedFor);
    stored = layout.capture;
    frontier = layout.frontier;
    isAllCut = frontier == null;
    mostTries = layout.mostTries;
    this.name = name;
    this.progress = progress;
    overseer = new Overseer(env, cluster);
    overseer.cancelled.thenRun(() -> stop("it was cancelled"));
    schedule = new Schedule(layout.positions);
    int atOnce = layout.seats;
    for (int seat = 1; seat <= atOnce; seat++) {
      for (Cluster one : cluster.onSeat(atOnce == 1 ? 0 : seat).testDatabases()) {
        seats.add(new Seat(one.testDatabase(), new Member(env, one, backend, repair, reservedFor)));
      }
    }
  }

  /** Whether it has stopped because a later segment forbids one of its cuts. */
  boolean hasLostACut() {
    return lostACut;
  }

  private Manifest capture() {
    return frontier == null ? stored : frontier.capture();
  }

  /** The slice's two cuts, and any others at which a database may stand. */
  private List<Cut> cutsOf(int slice) {
    return laterCuts.getOrDefault(slice, cuts);
  }

  private Cut cutOf(int slice, long position) {
    return cutsOf(slice).stream().filter(it -> it.position() == position).findAny().orElseThrow();
  }

  void stop(String why) {
    ended.complete(why);
  }

  /** Completes once the cuts are known, and each database is being restored to its first. */
  CompletableFuture<Done> prepare(SliceLedger earlier) {
    earlierMillis = earlier.elapsedMillis();
    earlier
        .finished()
        .forEach(slice -> schedule.finish(schedule.positions().indexOf(slice.from())));
    tickNanos = env.nanoTime();
    tick();
    List<Member> members = seats.stream().map(seat -> seat.member).toList();
    var search = new CutSearch(env, members, overseer, this::findCutsOn);
    ended.whenComplete((_, _) -> search.found.complete(List.of()));
    overseer.start(this::status).thenRun(search::run);
    return search
        .found
        .exceptionallyCompose(
            error -> {
              if (!Failure.is(Failure.Kind.FAILED, error)) {
                return CompletableFuture.failedFuture(error);
              }
              // Cuts that fail their check make the verdict inconclusive.
              stop(Failure.describe(error));
              return CompletableFuture.completedFuture(List.of());
            })
        .thenApply(
            known -> {
              cuts = known;
              if (!ended.isDone()) {
                for (int slice = 0; slice < schedule.slices(); slice++) {
                  schedule.endAt(slice, cuts.get(slice + 1));
                }
                restoreAll();
              }
              return Done.DONE;
            });
  }

  /** One that wakes after another has found them goes on with its search, and so is busy. */
  private CompletableFuture<List<Cut>> findCutsOn(Member member) {
    Seat seat = seats.stream().filter(it -> it.member.equals(member)).findAny().orElseThrow();
    seat.busy = true;
    return member
        .cuts(capture(), schedule.positions())
        .thenCompose(
            found ->
                member
                    .goesOnForward(capture())
                    .thenApply(
                        forward -> {
                          schedule.inOrder = forward || frontier != null;
                          return found;
                        }))
        .whenComplete((_, _) -> seat.busy = false);
  }

  /** A restore that fails here is done again by the slice's try. */
  private void restoreAll() {
    List<Seat> ready =
        seats.stream().filter(seat -> !seat.busy && overseer.answers(seat.number)).toList();
    for (Seat seat : ready) {
      seat.next = schedule.firstFor(ready.indexOf(seat), ready.size());
      if (seat.next.isPresent()) {
        restore(seat, cuts.get(seat.next.getAsInt()), cuts);
      } else {
        catchUp(seat);
      }
    }
  }

  private void restore(Seat seat, Cut cut, List<Cut> known) {
    seat.setOut(cut.position(), cut.position(), now());
    seat.member
        .restore(capture(), cut, known)
        .whenComplete(
            (_, error) -> {
              seat.busy = false;
              if (error != null) {
                LOG.info(
                    "test database {} is not restored: {}", seat.number, Failure.describe(error));
                seat.reach = Seat.NOWHERE;
                seat.catchesUpFrom = now() + CATCH_UP_REST.toMillis();
              } else if (seat.loadsAnew) {
                long loading = schedule.inOrder ? (long) (seat.loadingOver * Turns.LOAD_MILLIS) : 0;
                schedule.restored(Math.max(0, now() - seat.loadingSince - loading));
              }
              assign();
            });
  }

  /**
   * Keeps an idle database ready for the next slice of a capture that records. It stays behind the
   * unfinished ones, so that it can take any of them over.
   */
  private void catchUp(Seat seat) {
    int slice = schedule.unfinished().stream().findFirst().orElse(schedule.slices());
    long position = schedule.from(slice);
    if (!isAllCut
        && seat.catchesUpFrom <= now()
        && (seat.reach == Seat.NOWHERE || seat.reach < position - FAR_BEHIND)) {
      Cut cut = cutOf(Math.min(slice, schedule.slices() - 1), position);
      restore(seat, cut, List.of(cut));
    }
  }

  /** Takes in what is published, and cuts a slice from it whenever a database has nothing to do. */
  private void follow(Frontier source, Totals counted) {
    Futures.repeat(
            () ->
                source
                    .advance()
                    .thenCompose(grown -> grown ? checkCuts(source) : Futures.done())
                    .thenCompose(_ -> cutMore(source, counted))
                    .exceptionallyCompose(
                        error ->
                            Failure.is(Failure.Kind.UNREACHABLE, error)
                                ? completedFuture(false)
                                : failedFuture(error))
                    .thenCompose(
                        added -> Futures.sleep(env, added ? Duration.ZERO : source.pause()))
                    .thenApply(_ -> !ended.isDone() && !isAllCut))
        .whenComplete((_, error) -> failIf(error));
  }

  private CompletableFuture<Done> checkCuts(Frontier source) {
    List<Long> positions = schedule.positions();
    return Futures.retry(
            env, PATIENCE, () -> source.slicer.stillAllowed(source.capture(), positions))
        .thenApply(
            allowed -> {
              if (!ended.isDone() && !allowed.equals(positions)) {
                lostACut = true;
                stop("a later request forbids one of its cuts");
              }
              return Done.DONE;
            })
        .exceptionally(
            error -> {
              failIf(error);
              return Done.DONE;
            });
  }

  /** Tells whether it has added a slice. */
  private CompletableFuture<Boolean> cutMore(Frontier source, Totals counted) {
    boolean whole = source.isWhole();
    List<Seat> usable = seats.stream().filter(this::isUsable).toList();
    if (ended.isDone()
        || !(whole || (usable.stream().anyMatch(this::isFree) && !overseer.isPaused()))) {
      return completedFuture(false);
    }
    var positions = new ArrayList<>(schedule.positions());
    int first = schedule.slices();
    var found = new TreeMap<Integer, List<Cut>>();
    return source
        .cutsAfter(positions.getLast(), Math.clamp(usable.size(), 1, mostTries))
        .thenCompose(
            more -> {
              positions.addAll(more);
              return Futures.forEach(
                  IntStream.range(first, first + more.size()).boxed().toList(),
                  8,
                  slice ->
                      source
                          .slicer
                          .cutsOf(
                              source.capture(),
                              new Slice(positions.get(slice), positions.get(slice + 1) - 1))
                          .thenAccept(its -> found.put(slice, its)));
            })
        .thenCompose(
            _ -> found.isEmpty() || ended.isDone() ? Futures.done() : counted.cutAt(positions))
        .thenApply(
            _ -> {
              laterCuts.putAll(found);
              found.forEach((slice, its) -> schedule.endAt(slice, its.get(1)));
              isAllCut = whole;
              assign();
              return !found.isEmpty();
            });
  }

  /** The slices that ran while the capture recorded did not know what its stop has found. */
  private CompletableFuture<String> weigh(String why, Totals counted) {
    Frontier source = frontier;
    if (source == null) {
      return completedFuture(why);
    } else if (!why.isEmpty()) {
      return source.requireStanding().thenApply(_ -> why);
    }
    var doubts = new CompletableFuture<TestDatabase.FinalState>();
    if (counted.hasRegressions()) {
      doubtCuts(
          seats.stream()
              .filter(this::isUsable)
              .sorted(Comparator.comparing(it -> it.busy))
              .limit(FAILURES)
              .toList(),
          doubts);
    } else {
      doubts.complete(new TestDatabase.FinalState(TableDigests.NONE, 0));
    }
    return doubts
        .thenCompose(it -> counted.weigh(source.capture(), it))
        .thenCompose(_ -> source.planStored())
        .handle(
            (_, error) ->
                error == null
                    ? ""
                    : "its cuts could not be checked: " + Failure.expect(error).getMessage());
  }

  private void doubtCuts(List<Seat> able, CompletableFuture<TestDatabase.FinalState> doubts) {
    if (able.isEmpty()) {
      doubts.completeExceptionally(Failure.failed("no test database answers"));
      return;
    }
    able.getFirst()
        .member
        .doubtCuts(capture(), name)
        .whenComplete(
            (found, error) -> {
              if (error == null) {
                doubts.complete(found);
              } else if (able.size() == 1) {
                doubts.completeExceptionally(error);
              } else {
                doubtCuts(able.subList(1, able.size()), doubts);
              }
            });
  }

  /** Runs the slices that are left, and saves the run's result. */
  CompletableFuture<RunResult> replay(Totals claimed) {
    totals = claimed;
    earlierRequests = claimed.counts().requests();
    originNanos = env.nanoTime();
    watchClaim(claimed.log());
    assign();
    if (frontier != null) {
      follow(frontier, claimed);
    }
    return ended
        .whenComplete((_, _) -> seats.forEach(seat -> abandon(seat)))
        .thenCompose(
            why ->
                briefly(examining)
                    .thenCompose(_ -> abandoning)
                    .thenCompose(_ -> weigh(why, claimed))
                    .thenCompose(stopped -> claimed.conclude(stopped, elapsedMillis())))
        .thenCompose(result -> release().thenApply(_ -> result))
        // After a failure the gates may be a successor's, so they are left as they are.
        .whenComplete(
            (_, _) -> {
              overseer.withdraw();
              seats.forEach(seat -> seat.member.close());
            });
  }

  private void abandon(Seat seat) {
    abandoning = abandoning.thenCombine(seat.member.abandon(), (_, done) -> done);
  }

  /** Leaves the test databases free for another run. */
  CompletableFuture<Done> release() {
    stop("");
    return mayGoOn()
        .thenCompose(own -> own ? overseer.end().thenCompose(_ -> vacate()) : Futures.done())
        .whenComplete((_, _) -> seats.forEach(seat -> seat.member.close()));
  }

  /** What a server that is away keeps, {@code reprise clean} drops. */
  private CompletableFuture<Done> vacate() {
    return briefly(
        Futures.all(seats.stream().map(seat -> seat.member.vacate()).toList())
            .handle((_, _) -> Done.DONE));
  }

  /** The run's end does not wait long for a server that may stay away. */
  private CompletableFuture<Done> briefly(CompletableFuture<Done> work) {
    return work.isDone() ? work : work.applyToEither(Futures.sleep(env, LAST_WAIT), done -> done);
  }

  /** Stops the run if another has taken the test databases, whose gates are then left alone. */
  private CompletableFuture<Boolean> mayGoOn() {
    return requireReserved
        .get()
        .handle(
            (_, error) -> {
              if (error == null || !Failure.is(Failure.Kind.REFUSED, error)) {
                return true;
              }
              overseer.withdraw();
              stop(Failure.describe(error));
              return false;
            });
  }

  private void watchClaim(RunLog log) {
    Futures.repeat(
            () ->
                Futures.sleep(env, CLAIM_CHECK)
                    .thenCompose(_ -> log.checkCurrent())
                    .thenCompose(_ -> mayGoOn())
                    .thenApply(_ -> !ended.isDone()))
        .whenComplete((_, error) -> failIf(error));
  }

  private void failIf(@Nullable Throwable error) {
    if (error != null) {
      ended.completeExceptionally(error);
    }
  }

  private void tick() {
    long nanos = env.nanoTime();
    workNanos += overseer.isPaused() ? 0 : nanos - tickNanos;
    tickNanos = nanos;
    if (seats.stream().anyMatch(this::isUsable)) {
      answeredMillis = now();
    } else if (now() - answeredMillis > PATIENCE.toMillis()) {
      stop("no test database answers");
    }
    schedule.running().forEach(one -> one.silent = !overseer.answers(one.testDatabase));
    abandonOvertaken();
    assign();
    if (totals != null) {
      totals.noteStall(stalls.observe(now(), isWaitingAsPlanned(totals.info())));
      RunStatus status = status();
      progress.update(
          Replays.PHASE,
          status.replayed(),
          isAllCut ? status.requests() : 0,
          status.mismatches()
              + (isAllCut ? " mismatches; " : " mismatches, all provisional; ")
              + status.waitingFor());
    }
    if (!ended.isDone()) {
      env.schedule(TICK, this::tick);
    }
  }

  /** At a pace, a try knows best whether a request is due. The first restores are no stall. */
  private boolean isWaitingAsPlanned(RunInfo info) {
    Stream<Try> heard = schedule.running().stream().filter(one -> !one.silent);
    // The wait for a segment is no stall, and nor is the preparation of its slice.
    if (frontier != null
        && schedule.running().stream().allMatch(it -> it.isRestoring() && !it.silent)
        && seats.stream().anyMatch(this::isUsable)) {
      return true;
    }
    return stalls.hasBegun()
        ? info.speed() > 0 && heard.anyMatch(one -> !one.isRestoring())
        : seats.stream().anyMatch(this::isUsable);
  }

  private boolean isUsable(Seat seat) {
    return seat.failures < FAILURES && overseer.answers(seat.number);
  }

  private boolean isFree(Seat seat) {
    return !seat.busy && isUsable(seat) && seat.restsUntil <= now() && hasRoomForATry();
  }

  private boolean hasRoomForATry() {
    return schedule.running().stream().filter(it -> !it.silent).count() < mostTries;
  }

  /** Databases that hold the start of a slice choose before those that must restore. */
  private void assign() {
    if (totals == null || ended.isDone() || overseer.isPaused()) {
      return;
    }
    if (isAllCut && schedule.isComplete()) {
      stop("");
      return;
    }
    List<Seat> free = seats.stream().filter(this::isFree).toList();
    if (schedule.inOrder) {
      free.stream().filter(this::isFree).forEach(this::takeTurn);
      return;
    }
    for (Seat seat : free) {
      if (seat.next.isPresent() && schedule.isWorthTaking(seat.next.getAsInt(), now())) {
        begin(seat, seat.next.getAsInt());
      }
    }
    for (Seat seat : free) {
      if (!seat.busy) {
        schedule.elsewhere(now()).stream()
            .filter(slice -> !runsBeside(seat, slice))
            .findAny()
            .ifPresent(slice -> begin(seat, slice));
      }
    }
  }

  private void takeTurn(Seat seat) {
    List<Integer> open = schedule.unfinished();
    if (frontier != null && frontier.holdsLastSlice() && isAllCut && open.size() > 1) {
      open = open.stream().filter(it -> it < schedule.slices() - 1).toList();
    }
    List<Seat> able = seats.stream().filter(it -> isUsable(it) && it.restsUntil <= now()).toList();
    new Turns(schedule, able, now())
        .choose(seat, open)
        .ifPresentOrElse(slice -> begin(seat, slice), () -> catchUp(seat));
  }

  /** A second try on the same server would only slow the first. */
  private boolean runsBeside(Seat seat, int slice) {
    return schedule.running().stream()
        .anyMatch(one -> one.slice == slice && one.testDatabase == seat.number);
  }

  private void begin(Seat seat, int slice) {
    Totals counted = requireNonNull(totals);
    RunInfo whole = counted.info();
    Frontier source = frontier;
    RunInfo info =
        (source == null ? whole : whole.again(whole.run(), whole.started(), source.plan()))
            .tryAt(slice, counted.log().nameTry());
    var one = new Try(slice, seat.number, schedule.length(slice), now());
    var listener =
        new SliceListener() {
          @Override
          public void reached(long position) {
            one.pass(Math.min(position + 1, schedule.end(slice)) - schedule.from(slice), now());
          }

          @Override
          public void found(List<Finding> mismatches) {
            if (source != null && !source.isWhole()) {
              source.findings.tell(mismatches);
            }
          }
        };
    long startedMillis = elapsedMillis();
    LOG.info("slice {} begins on test database {}", slice + 1, seat.number);
    schedule.begin(one);
    seat.latest = one;
    seat.setOut(schedule.from(slice), schedule.end(slice), now());
    Futures.detach(
        env,
        seat.member
            .replay(
                capture(),
                info,
                cutsOf(slice),
                replayed -> {
                  one.observe(replayed, now());
                  counted.noteStall(stalls.advance(one, now()));
                },
                listener)
            .handle(
                (result, error) -> {
                  seat.busy = false;
                  seat.next = OptionalInt.empty();
                  if (error != null || result.finalState() != RunResult.FinalState.EQUAL) {
                    seat.reach = Seat.NOWHERE;
                  }
                  schedule.end(one);
                  if (ended.isDone() || schedule.isFinished(slice)) {
                    return Done.DONE;
                  }
                  if (error == null && result.finished()) {
                    keep(seat, one, result, info.run(), startedMillis);
                  } else if (error != null
                      && Failure.is(Failure.Kind.REFUSED, error)
                      && refusing.add(seat.number)
                      && isRefusedEverywhere()) {
                    ended.completeExceptionally(error);
                  } else {
                    failed(seat, one, error == null ? result.reason() : Failure.describe(error));
                  }
                  assign();
                  return Done.DONE;
                }));
  }

  /** Whether each server has turned a slice down, before any request ran. */
  boolean isRefusedEverywhere() {
    return earlierMillis == 0
        && !stalls.hasBegun()
        && requireNonNull(totals).slices() == 0
        && seats.stream().allMatch(it -> refusing.contains(it.number));
  }

  private void keep(Seat seat, Try one, RunResult result, String run, long startedMillis) {
    Totals counted = requireNonNull(totals);
    LOG.info(
        "slice {} is finished on test database {}: {} s of replay, after {} ms",
        one.slice + 1,
        seat.number,
        result.seconds(),
        now() - one.started - one.replayingFor(now()));
    seat.failures = 0;
    seat.next = OptionalInt.of(one.slice + 1);

    schedule.running().stream()
        .filter(it -> it.slice == one.slice)
        .forEach(_ -> counted.countRepeat());
    schedule.finish(one.slice);
    abandonOvertaken();
    schedule.replayed(one, now());
    var slice =
        new SliceLedger.Finished(
            schedule.from(one.slice), run, seat.number, startedMillis, elapsedMillis());
    counted.keep(slice, result).whenComplete((_, error) -> failIf(error));
  }

  private void abandonOvertaken() {
    for (Seat seat : seats) {
      Try lost = seat.latest;
      if (lost == null
          || ended.isDone()
          || lost.abandoned
          || !schedule.isFinished(lost.slice)
          || !schedule.running().contains(lost)
          || (schedule.inOrder && new Turns(schedule, seats, now()).isWorthFinishing(lost))) {
        continue;
      }
      lost.abandoned = true;
      abandon(seat);
      // A slow database would only hold up the next slice that it took.
      seat.restsUntil = schedule.isSound(lost, now()) ? 0 : 3 * now() - 2 * lost.started;
    }
  }

  private void failed(Seat seat, Try one, String why) {
    String what =
        "slice " + (one.slice + 1) + " failed on test database " + seat.number + ": " + why;
    LOG.warn("{}", what);
    requireNonNull(totals).countRepeat();
    seat.restsUntil = now() + 1000L * ++seat.failures;
    Set<Integer> databases = failedOn.computeIfAbsent(one.slice, _ -> new HashSet<>());
    if (overseer.answers(seat.number)) {
      databases.add(seat.number);
    }
    if (databases.size() >= FAILURES) {
      stop(what);
    }
    awaitReturn(seat, what);
  }

  /** One crash must not use up the tries of a server that takes a while to recover. */
  private void awaitReturn(Seat seat, String what) {
    seat.busy = true;
    CompletableFuture<Boolean> returned =
        seat.member
            .returnsWithin(PATIENCE)
            .thenCompose(back -> (back ? examine(seat) : Futures.done()).thenApply(_ -> back));
    examining = examining.thenCombine(returned, (_, _) -> Done.DONE);
    Futures.detach(
        env,
        returned.thenAccept(
            back -> {
              seat.busy = false;
              seat.failures = back ? seat.failures : FAILURES;
              if (!back && frontier != null) {
                takeBackOnReturn(seat);
              }
              if (seats.stream().allMatch(it -> it.failures >= FAILURES)) {
                stop(what);
              }
            }));
  }

  /** A run that follows lasts long enough for a machine to be replaced. */
  private void takeBackOnReturn(Seat seat) {
    Futures.detach(
        env,
        Futures.repeat(
                () ->
                    seat.member.returnsWithin(PATIENCE).thenApply(back -> !back && !ended.isDone()))
            .thenCompose(_ -> ended.isDone() ? Futures.done() : examine(seat))
            .thenRun(() -> seat.failures = 0));
  }

  /** A server that cannot tell has been lost again, or replaced. */
  private CompletableFuture<Done> examine(Seat seat) {
    return seat.member
        .remarkOnFailure()
        .exceptionally(
            error -> {
              LOG.warn("the failed slice's database cannot be read: {}", Failure.describe(error));
              return Optional.empty();
            })
        .thenApply(
            found -> {
              found.ifPresent(requireNonNull(totals)::remark);
              return Done.DONE;
            });
  }

  private RunStatus status() {
    long requests = capture().requests();
    if (totals == null) {
      return new RunStatus(
          name,
          stored.name(),
          overseer.isPaused(),
          0,
          requests,
          0,
          0,
          -1,
          "planning, and restoring the test databases");
    }
    var underWay = new HashMap<Integer, Long>();
    schedule.running().stream()
        .filter(one -> !schedule.isFinished(one.slice))
        .forEach(one -> underWay.merge(one.slice, one.replayed(), Math::max));
    long replayed =
        totals.counts().requests() + underWay.values().stream().mapToLong(Long::longValue).sum();
    long rate = (replayed - earlierRequests) * 1000 / Math.max(1, elapsedMillis() - earlierMillis);
    return new RunStatus(
        name,
        stored.name(),
        overseer.isPaused(),
        replayed,
        requests,
        totals.counts().mismatches(),
        rate,
        rate == 0 ? -1 : (requests - replayed) / rate,
        (overseer.isPaused() ? "paused; " : "")
            + lag()
            + totals.slices()
            + " of "
            + schedule.slices()
            + " slices finished, on "
            + seats.stream().filter(this::isUsable).count()
            + " of "
            + seats.size()
            + " test databases"
            + (frontier == null ? "" : frontier.held()));
  }

  /** That of the oldest slice that is not finished. */
  private String lag() {
    if (frontier == null || isAllCut) {
      return "";
    }
    long position =
        schedule.unfinished().stream()
            .findFirst()
            .map(
                slice ->
                    schedule.from(slice)
                        + schedule.running().stream()
                            .filter(it -> it.slice == slice)
                            .mapToLong(Try::progress)
                            .max()
                            .orElse(0))
            .orElse(schedule.from(schedule.slices()));
    return Math.max(0, env.wallMicros() / 1000 - frontier.timeOf(position).toEpochMilli()) / 1000
        + " s behind production; ";
  }

  private long now() {
    return workNanos / 1_000_000;
  }

  private long elapsedMillis() {
    return earlierMillis + (env.nanoTime() - originNanos) / 1_000_000;
  }
}
