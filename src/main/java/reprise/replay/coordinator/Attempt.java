package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.RowChanges;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.GateControl.Beat;
import reprise.replay.protocol.GateControl.Broken;
import reprise.replay.protocol.GateControl.Oldest;
import reprise.replay.protocol.GateControl.Report;
import reprise.replay.protocol.GateControl.Wish;
import reprise.replay.protocol.GateTimes;
import reprise.run.Checkpoint;
import reprise.run.Mark;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Drives an attempt that its gateways have joined, until it is complete, lost or stopped. */
final class Attempt {
  private static final Duration BEAT_INTERVAL = Duration.ofMillis(50);
  private static final Duration BEAT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(500);

  /** How far past the last checkpoint requests may run. It bounds what gateways and store keep. */
  static final long RUN_AHEAD = 4_000_000;

  /** Where a new attempt is possible, a gateway whose port is closed is given up after this. */
  private static final Duration DEAD_PATIENCE = Duration.ofMillis(1500);

  /** And a silent one after this. It may only be busy, as when hundreds of agents call at once. */
  private static final Duration SILENT_PATIENCE = Duration.ofSeconds(10);

  private static final Duration SPREAD_OF_A_CRASH = Duration.ofMillis(500);

  /** What the database keeps for each request that may be repeated. */
  private static final int TICKET_BYTES = 8;

  private final Job job;
  private final Env env;
  private final RunLedger ledger;
  private final Pacer pacer;
  private final Watch watch;
  private final String name;
  private final long id;
  private final long comparedAtStart;
  private final List<Heartbeat> links;
  private final AgentPool agents;
  private final Confirmations confirmations;
  private final Quarantine quarantine;
  private final WriteHorizon writes;
  private final CrashSuspects suspects;
  private final @Nullable SliceEnd sliceEnd;
  private final CompletableFuture<Ending> ended = new CompletableFuture<>();
  private long agentsSeenNanos;
  private long forgotten;

  /** The heartbeat with one gateway. */
  private static final class Heartbeat {
    final String gateway;
    @Nullable Report report;
    @Nullable Checkpoint told;
    long healthyNanos;
    int misses;

    /** The latest misses that were no timeouts. One alone can be a connection that was given up. */
    int refusals;

    Heartbeat(String gateway, long now) {
      this.gateway = gateway;
      healthyNanos = now;
    }
  }

  Attempt(
      Job job,
      RunLedger ledger,
      Pacer pacer,
      Watch watch,
      RowChanges changes,
      CrashSuspects suspects) {
    this.suspects = suspects;
    this.job = job;
    this.ledger = ledger;
    this.pacer = pacer;
    this.watch = watch;
    env = job.env();
    name = ledger.standing().attempt();
    id = GateControl.idOf(name);
    comparedAtStart = ledger.saved().compared();
    agentsSeenNanos = env.nanoTime();
    links =
        ledger.standing().gateways().stream()
            .map(gateway -> new Heartbeat(gateway, env.nanoTime()))
            .toList();
    sliceEnd = job.end();
    writes = new WriteHorizon(job, changes);
    confirmations = new Confirmations(job, ledger, name);
    confirmations.refused.thenAccept(error -> ended.complete(Ending.Lost.by(error)));
    boolean runsAgainAfterALoss =
        job.restoresAfterALoss()
            || (job.cluster().usesPostgres() && job.info().triesASlice() && sliceEnd != null);
    quarantine =
        new Quarantine(env, runsAgainAfterALoss ? ledger.standing().gateways() : List.of());
    agents = new AgentPool(job, ledger, confirmations, quarantine);
  }

  CompletableFuture<Ending> run() {
    agents.failed.thenAccept(why -> ended.complete(new Ending.Stopped(why, true)));
    job.interrupted()
        .thenRun(() -> ended.complete(new Ending.Stopped("its command was stopped", true)));
    keepUp(() -> ledger.pause(BEAT_INTERVAL), () -> writes.advance(earliestUnfinished()));
    links.forEach(link -> keepUp(() -> ledger.pause(BEAT_INTERVAL), () -> beat(link)));
    keepUp(() -> ledger.pause(BEAT_INTERVAL), this::supervise);
    keepUp(() -> CHECKPOINT_INTERVAL, ledger::save);
    keepUp(() -> ledger.pause(BEAT_INTERVAL), this::tellDatabase);
    if (!job.intake().isWhole()) {
      keepUp(job.intake()::pause, () -> job.intake().advance(name, ledger.standing().gateways()));
    }
    if (sliceEnd != null) {
      keepUp(
          () -> ledger.pause(BEAT_INTERVAL),
          () -> sliceEnd.compareIfReached(job, ledger, pacer, confirmations));
    }
    return ended
        .thenCompose(this::askWhatWasLost)
        .whenComplete((_, _) -> agents.close())
        .thenCompose(this::holdIfStopped);
  }

  /** Repeats a chore until the attempt ends. Its failure ends the attempt. */
  private void keepUp(Supplier<Duration> interval, Supplier<CompletableFuture<Done>> chore) {
    Futures.repeat(
            () ->
                chore
                    .get()
                    .thenCompose(_ -> Futures.sleep(env, interval.get()))
                    .thenApply(_ -> !ended.isDone()))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                ended.completeExceptionally(error);
              }
            });
  }

  private CompletableFuture<Done> beat(Heartbeat link) {
    Checkpoint saved = ledger.saved();
    long horizon =
        Math.min(
            Math.min(
                Math.min(job.until(), job.intake().horizon()),
                suspects.horizon(earliestUnfinished())),
            Math.min(saved.compared(), Long.MAX_VALUE - RUN_AHEAD) + RUN_AHEAD);
    var beat =
        new Beat(
            job.claim(),
            id,
            pacer.pace(),
            sliceEnd == null ? horizon : Math.min(horizon, sliceEnd.horizon(ledger)),
            writes.position(),
            saved.equals(link.told) ? List.of() : saved.marks(),
            watch.status());
    long sent = env.nanoTime();
    return job.gateways()
        .call(link.gateway, GateControl.BEAT, beat, BEAT_TIMEOUT)
        .handle(
            (report, error) -> {
              if (error == null) {
                link.told = saved;
                quarantine.hear(link.gateway, sent, report);
                heard(link, report);
              } else {
                missed(link, error, env.nanoTime() - sent >= BEAT_TIMEOUT.toNanos());
              }
              return Done.DONE;
            });
  }

  /** A repeated transaction begins before the judged requests end, so the gates are asked. */
  private long earliestUnfinished() {
    long least = Math.min(ledger.settled(), Long.MAX_VALUE - 1) + 1;
    return links.stream()
        .mapToLong(
            link -> link.report == null ? least : Math.max(least, link.report.oldest().position()))
        .min()
        .orElse(least);
  }

  private void heard(Heartbeat link, Report report) {
    link.report = report;
    link.misses = 0;
    link.refusals = 0;
    addTimes(report);
    List<String> unreached =
        Stream.concat(report.silentPeers().stream(), report.outOfReach().stream()).toList();
    Broken broken = report.broken();
    if (broken != null && !broken.cutOff() && !job.database().canRepeat()) {
      ended.complete(new Ending.CutShort(broken.why()));
    } else if (broken != null) {
      ended.complete(
          new Ending.Lost(
              link.gateway + ": " + broken.why(),
              broken.cause(),
              broken.cutOff() ? List.of(link.gateway) : List.of(),
              List.of()));
    } else if (unreached.isEmpty()) {
      link.healthyNanos = env.nanoTime();
    } else if (isOutOfPatience(link, SILENT_PATIENCE)) {
      giveUp(link.gateway + " cannot reach " + String.join(", ", unreached), report.silentPeers());
    }
    Wish wish = report.wish();
    if (wish == Wish.CANCEL) {
      ended.complete(new Ending.Stopped("it was cancelled", false));
    } else if (wish != null) {
      pacer.pause(wish == Wish.PAUSE);
    }
  }

  private void missed(Heartbeat link, Throwable error, boolean timedOut) {
    if (Failure.is(Failure.Kind.REFUSED, error)) {
      ended.complete(new Ending.Lost(link.gateway + " has lost the run's sessions", List.of()));
    } else if (!Failure.is(Failure.Kind.UNREACHABLE, error)) {
      ended.completeExceptionally(error);
    } else {
      link.refusals = timedOut ? 0 : link.refusals + 1;
      if (job.restoresAfterALoss()
          && link.refusals > 1
          && env.nanoTime() - link.healthyNanos > SILENT_PATIENCE.toNanos()) {
        ended.complete(new Ending.Lost(link.gateway + " does not answer", List.of(link.gateway)));
      } else if (++link.misses > 1
          && isOutOfPatience(link, link.refusals > 1 ? DEAD_PATIENCE : SILENT_PATIENCE)) {
        giveUp(link.gateway + " does not answer", List.of(link.gateway));
      }
    }
  }

  /** Silence does not show that sessions are lost, so those that cannot be made again are kept. */
  private void giveUp(String why, List<String> gateways) {
    ended.complete(
        job.database().canRepeat()
            ? new Ending.Lost(why, gateways)
            : new Ending.Stopped(why, true));
  }

  private void addTimes(Report report) {
    ledger.tally.add(GateTimes.CODEC.decode(report.times()), ledger.elapsedMillis());
  }

  private boolean isOutOfPatience(Heartbeat link, Duration ifRepeatable) {
    return env.nanoTime() - link.healthyNanos
        > (job.database().canRepeat() ? ifRepeatable : Job.PATIENCE).toNanos();
  }

  private CompletableFuture<Done> supervise() {
    List<Report> reports = links.stream().flatMap(link -> Stream.ofNullable(link.report)).toList();
    if (reports.size() == links.size()) {
      pacer.observe(
          reports.stream().mapToLong(Report::nextDueMicros).min().orElseThrow(),
          reports.stream().anyMatch(Report::starved),
          reports.stream().anyMatch(report -> report.running() > 0));
      Oldest oldest =
          reports.stream()
              .map(Report::oldest)
              .min(Comparator.comparingLong(Oldest::position))
              .orElseThrow();
      // The wait for a segment is no stall, and makes no request late.
      if (oldest.position() > job.intake().horizon()
          && reports.stream().allMatch(report -> report.nextDueMicros() == Long.MAX_VALUE)) {
        pacer.hold();
      }
      watch.observe(oldest);
    }
    agents.supervise(watch.stall());
    if (!agents.isDeserted()) {
      agentsSeenNanos = env.nanoTime();
    }
    long compared = ledger.compared();
    if (sliceEnd == null ? compared == Mark.END.compared() : hasPassed(sliceEnd)) {
      ended.complete(new Ending.Complete());
    } else if (compared >= job.until() && job.until() < job.intake().plan().requests()) {
      ended.complete(new Ending.Stopped("it reached request " + job.until(), true));
    } else if (env.nanoTime() - agentsSeenNanos > Job.PATIENCE.toNanos()) {
      ended.complete(new Ending.Stopped("no agent answers", true));
    }
    return Futures.done();
  }

  /** An attempt from a cut must also have repeated the requests that were judged before. */
  private boolean hasPassed(SliceEnd end) {
    boolean repeats = job.resumesAtCuts() && ledger.standing().attempts() > 1;
    return end.isPassed(ledger) && (!repeats || earliestUnfinished() >= end.cut.position());
  }

  /** Only a checkpoint that every gateway took from this coordinator counts. */
  private CompletableFuture<Done> tellDatabase() {
    long saved = Math.max(comparedAtStart, leastTold(Checkpoint::compared));
    // An idle transaction holds its lane's mark back, and gives way like any old snapshot.
    long oldestKept = leastTold(Checkpoint::compared) - writes.writeAhead() / TICKET_BYTES;
    long settled = leastTold(Checkpoint::settled);
    return forget(saved == Mark.END.compared() ? settled : Math.max(settled, oldestKept))
        .thenCompose(_ -> job.database().reportProgress(name, saved, ledger.compared()))
        .exceptionally(
            error -> {
              // A gate that was lost with the sequencer cannot say so. It reports other failures.
              if (Failure.is(Failure.Kind.REFUSED, error)) {
                ended.complete(Ending.Lost.by(error));
              }
              return Done.DONE;
            });
  }

  private long leastTold(ToLongFunction<Checkpoint> position) {
    return links.stream()
        .mapToLong(link -> link.told == null ? 0 : position.applyAsLong(link.told))
        .min()
        .orElseThrow();
  }

  private CompletableFuture<Done> forget(long settled) {
    // A rewind reads the rows as they were at the cut.
    if (settled <= forgotten
        || settled == Mark.END.settled()
        || (sliceEnd != null && sliceEnd.isReached(ledger))) {
      return Futures.done();
    }
    // A successor claims the run before it reads the checkpoints, so a later one sees this one.
    return job.log()
        .checkCurrent()
        .thenCompose(_ -> job.database().forgetBelow(name, settled + 1))
        .thenApply(_ -> Done.DONE)
        .whenComplete((_, error) -> forgotten = error == null ? settled : forgotten);
  }

  /** A crash ends every gateway's connections, and only the first has said so yet. */
  private CompletableFuture<Ending> askWhatWasLost(Ending ending) {
    if (!(ending instanceof Ending.CutShort cut) || !job.restoresAfterALoss()) {
      return completedFuture(ending);
    }
    pacer.hold();
    var beat = new Beat(job.claim(), id, pacer.pace(), 0, 0, List.of(), watch.status());
    var all = new ArrayList<Broken>();
    long sent = env.nanoTime() + SPREAD_OF_A_CRASH.toNanos();
    return Futures.sleep(env, SPREAD_OF_A_CRASH)
        .thenCompose(
            _ ->
                Futures.all(
                    links.stream()
                        .map(
                            link ->
                                job.gateways()
                                    .call(link.gateway, GateControl.BEAT, beat, BEAT_TIMEOUT)
                                    .handle(
                                        (report, silent) -> {
                                          if (silent != null) {
                                            return link.report;
                                          }
                                          quarantine.hear(link.gateway, sent, report);
                                          return report;
                                        })
                                    .thenAccept(
                                        report ->
                                            Optional.ofNullable(report)
                                                .map(Report::broken)
                                                .ifPresent(all::add)))
                        .toList()))
        .thenApply(
            _ ->
                all.stream()
                    .reduce(Broken::and)
                    .filter(Broken::sessionLost)
                    .<Ending>map(
                        it -> new Ending.Lost(cut.why(), it.cause(), List.of(), it.underWay()))
                    .orElse(cut));
  }

  /** Tells the gateways to start nothing more, and that nobody drives the run. */
  private CompletableFuture<Ending> holdIfStopped(Ending ending) {
    if (!(ending instanceof Ending.Stopped)) {
      return completedFuture(ending);
    }
    pacer.pause(true);
    var last = new Beat(job.claim(), id, pacer.pace(), 0, 0, List.of(), null);
    return Futures.all(
            links.stream()
                .map(
                    link ->
                        job.gateways()
                            .call(link.gateway, GateControl.BEAT, last)
                            .thenAccept(this::addTimes))
                .toList())
        .handle((_, _) -> ending);
  }
}
