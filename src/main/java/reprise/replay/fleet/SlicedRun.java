package reprise.replay.fleet;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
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
import reprise.plan.read.PlanRepair;
import reprise.replay.Cut;
import reprise.replay.coordinator.Replays;
import reprise.replay.protocol.RunStatus;
import reprise.run.RunInfo;
import reprise.run.RunLog;
import reprise.run.RunResult;
import reprise.run.Runs;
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
  private static final Duration LAST_WAIT = Duration.ofSeconds(20);

  /** How long the run waits while no test database answers. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A database is given up after failing so often in a row, and work on so many databases. */
  static final int FAILURES = 3;

  private final Env env;
  private final Supplier<CompletableFuture<Done>> requireReserved;
  private final Manifest capture;
  private final String name;
  private final List<Long> positions;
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
  private @Nullable Totals totals;
  private long earlierMillis;
  private long earlierRequests;
  private long originNanos;

  /** Stands still while the run is paused, so that no slice seems slow for that. */
  private long workNanos;

  private long tickNanos;
  private long answeredMillis;

  /** A test database's place in the run. */
  private static final class Seat {
    final int number;
    final Member member;

    /** The slice whose start it should hold. */
    OptionalInt next = OptionalInt.empty();

    /** The first slice to which it can skip forward, if any. */
    OptionalInt reach = OptionalInt.empty();

    /** It is given nothing else until its search, restore or try has really ended. */
    boolean busy;

    @Nullable Try latest;
    int failures;
    long restsUntil;

    Seat(Member member) {
      number = member.number();
      this.member = member;
    }
  }

  SlicedRun(
      Env env,
      Cluster cluster,
      Runs runs,
      @Nullable String reservedFor,
      Fleet.Backend backend,
      PlanRepair repair,
      Manifest capture,
      String name,
      List<Long> positions,
      int atOnce,
      Progress progress) {
    this.env = env;
    requireReserved =
        () -> reservedFor == null ? Futures.done() : runs.requireReserved(reservedFor);
    this.capture = capture;
    this.name = name;
    this.positions = positions;
    this.progress = progress;
    overseer = new Overseer(env, cluster);
    overseer.cancelled.thenRun(() -> stop("it was cancelled"));
    schedule = new Schedule(positions.size() - 1);
    for (int seat = 1; seat <= atOnce; seat++) {
      for (Cluster one : cluster.onSeat(atOnce == 1 ? 0 : seat).testDatabases()) {
        seats.add(new Seat(new Member(env, one, backend, repair, reservedFor)));
      }
    }
  }

  void stop(String why) {
    ended.complete(why);
  }

  /** Completes once the cuts are known, and each database is being restored to its first. */
  CompletableFuture<Done> prepare(SliceLedger earlier) {
    earlierMillis = earlier.elapsedMillis();
    earlier.finished().forEach(slice -> schedule.finish(positions.indexOf(slice.from())));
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
        .cuts(capture, positions)
        .thenCompose(
            found ->
                member
                    .goesOnForward(capture)
                    .thenApply(
                        forward -> {
                          schedule.inOrder = forward;
                          return found;
                        }))
        .whenComplete((_, _) -> seat.busy = false);
  }

  /** A restore that fails here is done again by the slice's try. */
  private void restoreAll() {
    List<Seat> ready =
        seats.stream().filter(seat -> !seat.busy && overseer.answers(seat.number)).toList();
    long started = now();
    for (Seat seat : ready) {
      seat.next = schedule.firstFor(ready.indexOf(seat), ready.size());
      if (seat.next.isPresent()) {
        seat.busy = true;
        seat.member
            .restore(capture, cuts.get(seat.next.getAsInt()), cuts)
            .whenComplete(
                (_, error) -> {
                  seat.busy = false;
                  if (error == null) {
                    schedule.restored(now() - started);
                  }
                  assign();
                });
      }
    }
  }

  /** Runs the slices that are left, and saves the run's result. */
  CompletableFuture<RunResult> replay(Totals claimed) {
    totals = claimed;
    earlierRequests = claimed.counts().requests();
    originNanos = env.nanoTime();
    watchClaim(claimed.log());
    assign();
    return ended
        .whenComplete((_, _) -> seats.forEach(seat -> abandon(seat)))
        .thenCompose(
            why ->
                briefly(examining)
                    .thenCompose(_ -> abandoning)
                    .thenCompose(_ -> claimed.conclude(why, elapsedMillis())))
        .thenCompose(result -> release().thenApply(_ -> result))
        // After a failure the gates may be a successor's, so they are left as they are.
        .whenComplete((_, _) -> overseer.withdraw());
  }

  private void abandon(Seat seat) {
    abandoning = abandoning.thenCombine(seat.member.abandon(), (_, done) -> done);
  }

  /** Leaves the test databases free for another run. */
  CompletableFuture<Done> release() {
    stop("");
    return mayGoOn()
        .thenCompose(own -> own ? overseer.end().thenCompose(_ -> vacate()) : Futures.done());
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
    assign();
    if (totals != null) {
      totals.noteStall(stalls.observe(now(), isWaitingAsPlanned(totals.info())));
      RunStatus status = status();
      progress.update(
          Replays.PHASE,
          status.replayed(),
          status.requests(),
          status.mismatches() + " mismatches; " + status.waitingFor());
    }
    if (!ended.isDone()) {
      env.schedule(TICK, this::tick);
    }
  }

  /** At a pace, a try knows best whether a request is due. The first restores are no stall. */
  private boolean isWaitingAsPlanned(RunInfo info) {
    Stream<Try> heard = schedule.running().stream().filter(one -> !one.silent);
    return stalls.hasBegun()
        ? info.speed() > 0 && heard.anyMatch(one -> !one.isRestoring())
        : seats.stream().anyMatch(this::isUsable);
  }

  private boolean isUsable(Seat seat) {
    return seat.failures < FAILURES && overseer.answers(seat.number);
  }

  /** Databases that hold the start of a slice choose before those that must restore. */
  private void assign() {
    if (totals == null || ended.isDone() || overseer.isPaused()) {
      return;
    }
    if (schedule.isComplete()) {
      stop("");
      return;
    }
    List<Seat> free =
        seats.stream()
            .filter(seat -> !seat.busy && isUsable(seat) && seat.restsUntil <= now())
            .toList();
    for (Seat seat : free) {
      if (seat.next.isPresent() && schedule.isWorthTaking(seat.next.getAsInt(), now())) {
        begin(seat, seat.next.getAsInt());
      }
    }
    for (Seat seat : free) {
      if (!seat.busy && seat.reach.isPresent()) {
        firstFree(seat.reach.getAsInt()).stream()
            .filter(slice -> !runsBeside(seat, slice))
            .forEach(slice -> begin(seat, slice));
      }
    }
    for (Seat seat : free) {
      if (!seat.busy) {
        (schedule.inOrder ? withRestore() : schedule.elsewhere(now()))
            .stream()
                .filter(slice -> !runsBeside(seat, slice))
                .findAny()
                .ifPresent(slice -> begin(seat, slice));
      }
    }
  }

  /** A database that is still being restored to its first slice keeps that, while it answers. */
  private OptionalInt firstFree(int from) {
    return schedule.firstFree(
        from,
        slice ->
            seats.stream().anyMatch(it -> isUsable(it) && it.next.equals(OptionalInt.of(slice))),
        now());
  }

  /** From the earliest, a database can go on to most others. */
  private OptionalInt withRestore() {
    return schedule.firstFree(0, _ -> false, now());
  }

  /** A second try on the same server would only slow the first. */
  private boolean runsBeside(Seat seat, int slice) {
    return schedule.running().stream()
        .anyMatch(one -> one.slice == slice && one.testDatabase == seat.number);
  }

  private void begin(Seat seat, int slice) {
    Totals counted = requireNonNull(totals);
    RunInfo info = counted.info().tryAt(slice, counted.log().nameTry());
    var one = new Try(slice, seat.number, positions.get(slice + 1) - positions.get(slice), now());
    long startedMillis = elapsedMillis();
    LOG.info("slice {} begins on test database {}", slice + 1, seat.number);
    schedule.begin(one);
    seat.latest = one;
    seat.busy = true;
    Futures.detach(
        env,
        seat.member
            .replay(
                capture,
                info,
                cuts,
                replayed -> {
                  one.observe(replayed, now());
                  counted.noteStall(stalls.advance(one, now()));
                })
            .handle(
                (result, error) -> {
                  seat.busy = false;
                  seat.next = OptionalInt.empty();
                  seat.reach = OptionalInt.empty();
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
    if (!schedule.inOrder) {
      seat.next = OptionalInt.of(one.slice + 1);
    } else if (result.finalState() == RunResult.FinalState.EQUAL) {
      long end = cuts.get(one.slice + 1).comparedAt();
      seat.reach =
          IntStream.range(0, positions.size()).filter(it -> positions.get(it) >= end).findFirst();
    }
    for (Try rival : schedule.running()) {
      if (rival.slice == one.slice) {
        Seat overtaken =
            seats.stream().filter(it -> rival.equals(it.latest)).findAny().orElseThrow();
        abandon(overtaken);
        // A slow database would only hold up the next slice that it took.
        overtaken.restsUntil = schedule.isSound(rival, now()) ? 0 : 3 * now() - 2 * rival.started;
        counted.countRepeat();
      }
    }
    schedule.finish(one.slice);
    schedule.replayed(one.replayingFor(now()));
    var slice =
        new SliceLedger.Finished(
            positions.get(one.slice), run, seat.number, startedMillis, elapsedMillis());
    counted.keep(slice, result).whenComplete((_, error) -> failIf(error));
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
              if (seats.stream().allMatch(it -> it.failures >= FAILURES)) {
                stop(what);
              }
            }));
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
    long requests = capture.requests();
    if (totals == null) {
      return new RunStatus(
          name,
          capture.name(),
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
        capture.name(),
        overseer.isPaused(),
        replayed,
        requests,
        totals.counts().mismatches(),
        rate,
        rate == 0 ? -1 : (requests - replayed) / rate,
        (overseer.isPaused() ? "paused; " : "")
            + totals.slices()
            + " of "
            + (positions.size() - 1)
            + " slices finished, on "
            + seats.stream().filter(this::isUsable).count()
            + " of "
            + seats.size()
            + " test databases");
  }

  private long now() {
    return workNanos / 1_000_000;
  }

  private long elapsedMillis() {
    return earlierMillis + (env.nanoTime() - originNanos) / 1_000_000;
  }
}
