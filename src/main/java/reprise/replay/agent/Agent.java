package reprise.replay.agent;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.format.Page;
import reprise.plan.format.PlanIndex;
import reprise.plan.read.Plans;
import reprise.replay.protocol.LatencyCounts;
import reprise.replay.protocol.Poll;
import reprise.replay.protocol.SampledRequests;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.HeapShare;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Feeds lanes to one test database and judges their results. An agent node has one for each. */
public final class Agent {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

  /**
   * Lanes are let go when their coordinator is silent for this long. It can hand them out again.
   */
  private static final Duration ABANDONED = Duration.ofSeconds(10);

  private final Env env;
  private final Vault vault;
  private final Plans plans;
  private final PageRoom room;
  private final Map<String, GatewayFeeder> gateways = new TreeMap<>();
  private final ShapeNames shapes = new ShapeNames();
  private Map<Integer, LaneFeed> lanes = new TreeMap<>();
  private String run = "";

  /** Completes at the run's next poll that admits more of a growing plan. */
  private CompletableFuture<Done> grown = new CompletableFuture<>();

  private @Nullable Poll admitted;
  private long epoch;
  private long lastPoll;
  private long judged;

  private Agent(Env env, Cluster cluster, Vault vault, PageRoom room) {
    this.env = env;
    this.room = room;
    this.vault = vault;
    plans = new Plans(env, cluster, vault);
    for (Node gateway : cluster.gates()) {
      gateways.put(gateway.name(), new GatewayFeeder(env, gateway));
    }
  }

  /** Adds its handler to {@code control}. */
  public static CompletableFuture<Done> start(Env env, Cluster cluster, RpcServer control) {
    Vault vault = Vaults.connect(env, cluster);
    var room = new PageRoom(HeapShare.AGENT_PAGES.of(env));
    var agents = new LinkedHashMap<List<Integer>, Agent>();
    control.answer(
        Poll.METHOD,
        poll ->
            agents
                .computeIfAbsent(
                    List.of(poll.testDatabase(), poll.seat()),
                    _ -> new Agent(env, cluster.onTestDatabase(poll.testDatabase()), vault, room))
                .poll(poll));
    env.metrics()
        .counter(
            "judged_requests",
            "Replayed requests that this agent compared.",
            () -> agents.values().stream().mapToLong(agent -> agent.judged).sum());
    env.metrics()
        .gauge(
            "lanes",
            "Lanes that this agent holds.",
            () -> agents.values().stream().mapToLong(agent -> agent.lanes.size()).sum());
    Futures.every(env, ABANDONED, () -> agents.values().forEach(Agent::dropIfAbandoned));
    return Futures.done();
  }

  private Poll.Answer poll(Poll poll) {
    if (!poll.run().equals(run)) {
      hold(new TreeMap<>());
      run = poll.run();
      admitted = null;
      grown = new CompletableFuture<>();
    } else if (poll.epoch() <= epoch) {
      throw Failure.refused("a later poll has overtaken this one");
    }
    epoch = poll.epoch();
    lastPoll = env.nanoTime();
    if (admitted == null || poll.lastChunk() > admitted.lastChunk()) {
      admitted = poll;
      CompletableFuture<Done> waiting = grown;
      grown = new CompletableFuture<>();
      waiting.complete(Done.DONE);
    }
    var leased = new TreeMap<Integer, LaneFeed>();
    for (Poll.Lease lease : poll.lanes()) {
      LaneFeed feed = lanes.get(lease.lane());
      leased.put(
          lease.lane(), feed != null && feed.epoch() == lease.epoch() ? feed : take(poll, lease));
    }
    hold(leased);
    var latencies = new LatencyCounts();
    var sampled = new SampledRequests();
    List<Poll.LaneNews> news =
        poll.lanes().stream()
            .map(lease -> requireNonNull(leased.get(lease.lane())).takeNews(latencies, sampled))
            .toList();
    judged += news.stream().mapToLong(lane -> lane.counts().requests()).sum();
    boolean recordersSilent = vault.isOutOfReach();
    boolean cutOff =
        leased.values().stream().anyMatch(feed -> feed.isCutOff(recordersSilent))
            || gateways.values().stream().anyMatch(GatewayFeeder::isOverdue);
    boolean planLost = leased.values().stream().anyMatch(LaneFeed::isPageLost);
    return new Poll.Answer(
        news, shapes.takeUnsent(), latencies.encode(), sampled.encode(), cutOff, planLost);
  }

  private LaneFeed take(Poll poll, Poll.Lease lease) {
    GatewayFeeder gateway = gateways.get(lease.gateway());
    if (gateway == null) {
      throw Failure.failed(
          "an agent's cluster.toml lacks " + lease.gateway() + ": restart the agents");
    }
    // New leases may follow an answer that was lost, and the names in it.
    shapes.forgetSent();
    var judge = new LaneJudge(lease.mark(), shapes, poll.keepFindings());
    var feed =
        new LaneFeed(
            env,
            poll.attempt(),
            lease,
            (number, needed, maxBytes) -> page(poll, lease.lane(), number, needed, maxBytes),
            new LanePages(shapes, room),
            judge,
            gateway::hurry);
    gateway.add(feed);
    return feed;
  }

  private CompletableFuture<Optional<Page>> page(
      Poll poll, int lane, long number, boolean needed, int maxBytes) {
    if (poll.plan().growing()) {
      return grownPage(lane, number, maxBytes);
    }
    return plans
        .index(poll.plan())
        .thenCompose(
            index ->
                needed || index.pageFrom(lane, number) < PlanIndex.firstPageOf(poll.lastChunk() + 1)
                    ? plans.page(poll.plan(), lane, number, maxBytes).thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  /** It waits for a page that has not been admitted yet. */
  private CompletableFuture<Optional<Page>> grownPage(int lane, long number, int maxBytes) {
    Poll poll = requireNonNull(admitted);
    CompletableFuture<Done> later = grown;
    return plans
        .pageSoFar(poll.plan(), poll.lastChunk(), lane, number, maxBytes)
        .thenCompose(
            page ->
                page.isPresent()
                    ? CompletableFuture.completedFuture(page)
                    : later.thenCompose(_ -> grownPage(lane, number, maxBytes)));
  }

  private void hold(Map<Integer, LaneFeed> leased) {
    if (leased.size() != lanes.size()) {
      LOG.info("holding {} lanes of run {}", leased.size(), run);
    }
    lanes.forEach(
        (lane, feed) -> {
          if (!feed.equals(leased.get(lane))) {
            feed.close();
          }
        });
    lanes = leased;
  }

  private void dropIfAbandoned() {
    if (env.nanoTime() - lastPoll > ABANDONED.toNanos()) {
      hold(new TreeMap<>());
    }
  }
}
