package reprise.replay.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.read.PlanRepair;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.Poll;
import reprise.run.RunInfo;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/** Spreads an attempt's lanes over the agents that answer, and collects what they find. */
final class AgentPool {
  private static final Logger LOG = LoggerFactory.getLogger(AgentPool.class);
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration CROWDED_PATIENCE = Duration.ofSeconds(5);
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final Duration LONG_STALL = Duration.ofMillis(1200);
  private static final Duration LATE = Duration.ofMillis(300);
  private static final int LONGEST_REST_SECONDS = 32;

  /** Completes with what ends the run, if an agent meets such a thing. */
  final CompletableFuture<String> failed = new CompletableFuture<>();

  private final Env env;
  private final Cluster cluster;
  private final RunInfo info;
  private final Intake intake;
  private final RunLedger ledger;
  private final Confirmations confirmations;
  private final Quarantine quarantine;
  private final PlanRepair repair;
  private final Map<Integer, String> gatewayOfLane;
  private final long attempt;
  private final boolean recovering;
  private final List<Member> members;
  private final ArrayDeque<Integer> unheld = new ArrayDeque<>();
  private CompletableFuture<Done> repairing = Futures.done();
  private int yetToAnswer;

  /** Many agents in trouble at once are a sign of overload, and moving their lanes adds to it. */
  private boolean crowded;

  private boolean closed;

  private final class Member {
    final String name;
    final boolean spare;
    final RpcClient client;

    /** The epoch of each lane that it holds. */
    final TreeMap<Integer, Long> epochs = new TreeMap<>();

    /** When the poll that is under way was sent. */
    @Nullable Long polledNanos;

    /** Since when it has said that it is cut off, and kept its lanes. */
    @Nullable Long cutOffNanos;

    boolean tried;
    boolean answering;

    /** One that is cut off but answers would take lanes and stall them, so it rests ever longer. */
    int restSeconds;

    long restsUntil = env.nanoTime();

    Member(Node node, boolean spare) {
      this.spare = spare;
      name = node.name();
      client = new RpcClient(env, node.control());
    }

    boolean isTroubled() {
      return (answering || !tried) && (cutOffNanos != null || isOlder(polledNanos, LATE));
    }

    boolean isResting() {
      return restsUntil - env.nanoTime() > 0;
    }
  }

  AgentPool(Job job, RunLedger ledger, Confirmations confirmations, Quarantine quarantine) {
    this.quarantine = quarantine;
    env = job.env();
    cluster = job.cluster();
    info = job.info();
    intake = job.intake();
    repair = job.repair();
    this.ledger = ledger;
    this.confirmations = confirmations;
    gatewayOfLane = job.gatewayOfLane(ledger);
    attempt = GateControl.idOf(ledger.standing().attempt());
    recovering = ledger.standing().attempts() > 1;
    AgentShare share =
        info.slice() == null ? AgentShare.all(job.cluster()) : AgentShare.of(job.cluster());
    members =
        Stream.concat(
                share.own().stream().map(node -> new Member(node, false)),
                share.spares().stream().map(node -> new Member(node, true)))
            .toList();
    yetToAnswer = share.own().size();
    unheld.addAll(gatewayOfLane.keySet());
    members.forEach(this::poll);
  }

  /** True if there are lanes, and no agent to hold them. */
  boolean isDeserted() {
    return yetToAnswer == 0 && !unheld.isEmpty();
  }

  /**
   * Gives up the polls that are overdue. Two outages in a row would each get the whole patience, so
   * little is left of it once the run has stalled for longer than one.
   */
  void supervise(Duration stall) {
    crowded =
        members.stream().filter(Member::isTroubled).count() > Math.max(2, members.size() / 10);
    Duration patience = stall.compareTo(LONG_STALL) > 0 ? LATE : PATIENCE;
    for (Member member : members) {
      // No lane is dealt out until each has answered, and one may have been lost with the gate.
      Duration own =
          !member.tried && recovering ? LATE : member.epochs.isEmpty() ? PATIENCE : patience;
      if (!crowded && isOlder(member.polledNanos, own)) {
        member.client.close();
      }
    }
  }

  private boolean isOlder(@Nullable Long nanos, Duration than) {
    return nanos != null && env.nanoTime() - nanos > than.toNanos();
  }

  /** Takes the lanes back. Nothing reaches the ledger after this. */
  void close() {
    closed = true;
    for (Member member : members) {
      member.epochs.clear();
      member
          .client
          .call(Poll.METHOD, nextPoll(member), PATIENCE)
          .whenComplete((_, _) -> member.client.close());
    }
  }

  private Poll nextPoll(Member member) {
    var leases = new ArrayList<Poll.Lease>();
    member.epochs.forEach(
        (lane, epoch) ->
            leases.add(
                new Poll.Lease(
                    lane, epoch, requireNonNull(gatewayOfLane.get(lane)), ledger.mark(lane))));
    return new Poll(
        cluster.testDatabase(),
        cluster.seat(),
        info.run(),
        ledger.nextEpoch(),
        attempt,
        intake.plan(),
        intake.lastChunk(),
        !info.unordered(),
        leases);
  }

  private void poll(Member member) {
    if (closed) {
      return;
    }
    if (ledger.isBackedUp()) {
      env.schedule(INTERVAL, () -> poll(member));
      return;
    }
    Poll poll = nextPoll(member);
    member.polledNanos = env.nanoTime();
    Futures.detach(
        env,
        member
            .client
            .call(Poll.METHOD, poll, CROWDED_PATIENCE)
            .whenComplete((_, _) -> member.polledNanos = null)
            .thenCompose(answer -> confirmed(poll, answer))
            .handle((answer, error) -> answered(member, poll, answer, error)));
  }

  private CompletableFuture<Poll.Answer> confirmed(Poll poll, Poll.Answer answer) {
    boolean moved =
        IntStream.range(0, poll.lanes().size())
            .anyMatch(i -> !answer.lanes().get(i).mark().equals(poll.lanes().get(i).mark()));
    return (moved ? confirmations.next() : Futures.done())
        .thenCompose(_ -> quarantine.clear(answer))
        .thenApply(_ -> answer);
  }

  private Done answered(Member member, Poll poll, Poll.Answer answer, @Nullable Throwable error) {
    if (closed) {
      return Done.DONE;
    }
    member.answering = error == null;
    if (!member.tried) {
      member.tried = true;
      yetToAnswer -= member.spare ? 0 : 1;
    }
    if (error == null) {
      record(member, poll, answer);
    } else if (Failure.is(Failure.Kind.FAILED, error)) {
      failed.complete(Failure.describe(error));
    } else {
      takeLanes(member, "it does not answer (" + Failure.describe(error) + ")");
    }
    if (yetToAnswer == 0) {
      balance(member);
    }
    env.schedule(ledger.pause(INTERVAL), () -> poll(member));
    return Done.DONE;
  }

  private void record(Member member, Poll poll, Poll.Answer answer) {
    answer.shapes().forEach(ledger.tally::addShape);
    ledger.tally.addLatencies(answer.latencies());
    ledger.tally.addRequests(answer.sampled());
    for (int i = 0; i < poll.lanes().size(); i++) {
      int lane = poll.lanes().get(i).lane();
      ledger.add(lane, answer.lanes().get(i));
      if (ledger.isFinished(lane)) {
        member.epochs.remove(lane);
      }
    }
    if (answer.planLost() && repairing.isDone()) {
      repairing =
          repair
              .takeComplaint(info.plan())
              .exceptionally(
                  error -> {
                    failed.complete(Failure.describe(error));
                    return Done.DONE;
                  });
    }
    member.cutOffNanos =
        answer.cutOff() ? requireNonNullElse(member.cutOffNanos, env.nanoTime()) : null;
    if (answer.cutOff() && (!crowded || isOlder(member.cutOffNanos, CROWDED_PATIENCE))) {
      member.restSeconds = Math.clamp(member.restSeconds * 2L, 1, LONGEST_REST_SECONDS);
      member.restsUntil = env.nanoTime() + Duration.ofSeconds(member.restSeconds).toNanos();
      takeLanes(member, "it cannot reach a gateway or the recorders");
    }
  }

  private void takeLanes(Member member, String why) {
    member.cutOffNanos = null;
    if (!member.epochs.isEmpty()) {
      LOG.info("moving {} lanes from {}: {}", member.epochs.size(), member.name, why);
      ledger.countTakeover();
      unheld.addAll(member.epochs.keySet());
      member.epochs.clear();
    }
  }

  /**
   * Lanes leave an agent only between its polls, so that every answer follows on from the marks.
   */
  private void balance(Member betweenPolls) {
    while (!unheld.isEmpty()) {
      Member taker = leastBusy();
      if (taker == null) {
        return;
      }
      taker.epochs.put(unheld.remove(), ledger.nextEpoch());
    }
    while (!betweenPolls.epochs.isEmpty()) {
      Member taker = leastBusy();
      if (taker == null || taker.isResting() || !shouldPass(betweenPolls, taker)) {
        return;
      }
      taker.epochs.put(betweenPolls.epochs.pollLastEntry().getKey(), ledger.nextEpoch());
    }
  }

  private static boolean shouldPass(Member giver, Member taker) {
    return giver.spare == taker.spare
        ? giver.epochs.size() > taker.epochs.size() * 3 / 2 + 2
        : giver.spare;
  }

  /** When a gateway is lost all agents rest, and the lanes must still be spread over them. */
  private @Nullable Member leastBusy() {
    return members.stream()
        .filter(member -> member.answering)
        .min(
            Comparator.comparing(Member::isResting)
                .thenComparing(member -> member.spare)
                .thenComparingInt(member -> member.epochs.size()))
        .orElse(null);
  }
}
