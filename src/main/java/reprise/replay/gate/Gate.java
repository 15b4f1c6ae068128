package reprise.replay.gate;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.ReplayedChanges;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.ReplayBackend;
import reprise.replay.protocol.Exchange;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.GateControl.Beat;
import reprise.replay.protocol.GateControl.Claim;
import reprise.replay.protocol.GateControl.Holding;
import reprise.replay.protocol.GateControl.Join;
import reprise.replay.protocol.GateControl.Report;
import reprise.replay.protocol.Oversight;
import reprise.run.RunLog;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** A node's door for replays. It holds one attempt, and knows who may drive it. */
public final class Gate {
  private static final Logger LOG = LoggerFactory.getLogger(Gate.class);

  private final Env env;
  private final Cluster cluster;
  private final ReplayBackend backend;
  private final Map<Env, Vault> vaults = new ConcurrentHashMap<>();
  private final Steering steering;
  private Claim claim = new Claim("", 0);
  private int attemptNumber;
  private @Nullable HeldAttempt held;
  private final LongAdder replayed = new LongAdder();
  private List<Env> loops = List.of();

  private Gate(Env env, Cluster cluster, ReplayBackend backend) {
    this.env = env;
    this.cluster = cluster;
    this.backend = backend;
    steering = new Steering(env);
  }

  public static void start(Env env, Cluster cluster, RpcServer control, ReplayBackend backend) {
    var gate = new Gate(env, cluster, backend);
    control
        .answer(GateControl.FENCE, gate::fence)
        .on(GateControl.JOIN, gate::join)
        .on(GateControl.BEAT, gate::beat)
        .answer(GateControl.LEAVE, gate::leave)
        .answer(GateControl.INQUIRE, _ -> gate.holding())
        .answer(GateControl.WISH, gate.steering::wish)
        .answer(Oversight.METHOD, gate.steering::oversee)
        .on(Exchange.METHOD, exchange -> gate.attempt(exchange.attempt()).exchange(exchange))
        .answer(Peers.NOTICES, notices -> gate.attempt(notices.attempt()).hear(notices))
        .answer(Peers.ASK, question -> gate.attempt(question.attempt()).answer(question));
    env.metrics()
        .counter(
            "replayed_requests",
            "Requests that replays ran through this node.",
            gate.replayed::sum);
    env.metrics()
        .gauge("replay_page_bytes", "The plan's pages that the gate holds.", gate::pageBytes);
  }

  private long pageBytes() {
    HeldAttempt attempt = held;
    return attempt == null ? 0 : attempt.pageBytes();
  }

  private Holding fence(Claim newer) {
    if (newer.run().equals(claim.run())) {
      obey(newer);
    }
    return holding();
  }

  private CompletableFuture<Done> join(Join join) {
    if (!join.claim().equals(claim)) {
      obey(join.claim());
    }
    if (join.number() > attemptNumber) {
      LOG.info(
          "joining attempt {} of run {} with {} lanes",
          join.number(),
          claim.run(),
          join.lanes().size());
      dropAttempt();
      attemptNumber = join.number();
      var frontier = new Frontier(loops().size());
      Env first = loops().getFirst();
      CommittedRows rows =
          join.slice() == null ? null : new CommittedRows(first, vaultOf(first), join.capture());
      held =
          new HeldAttempt(
              env,
              loops(),
              cluster,
              loop -> sessions(join, loop, frontier, rows),
              frontier,
              join,
              replayed::increment);
    }
    return held == null ? Futures.done() : held.joined();
  }

  private ReplayBackend.Sessions sessions(
      Join join, Env loop, Frontier frontier, @Nullable CommittedRows rows) {
    ReplayBackend.Sessions database = backend.join(join.attempt(), loop, join.asyncCommit());
    database.follow(frontier::position);
    String folder = join.changesFolder();
    return folder == null
        ? SliceSessions.around(loop, rows, database, join)
        : new KeepingSessions(database, new ReplayedChanges(loop, vaultOf(loop)).keeper(folder));
  }

  private Vault vaultOf(Env loop) {
    return vaults.computeIfAbsent(loop, _ -> Vaults.connect(loop, cluster));
  }

  /** They are started when first needed, since most nodes never hold an attempt. */
  private List<Env> loops() {
    if (loops.isEmpty()) {
      loops =
          backend.loops() == 0
              ? List.of(env)
              : IntStream.range(0, backend.loops()).mapToObj(_ -> env.fork("replay")).toList();
    }
    return loops;
  }

  private CompletableFuture<Report> beat(Beat beat) {
    if (beat.claim().run().equals(claim.run())) {
      obey(beat.claim());
    }
    return attempt(beat.attempt()).beat(beat, steering.beat(beat.status()));
  }

  private Done leave(Claim leaving) {
    if (leaving.run().equals(claim.run())) {
      obey(leaving);
      dropAttempt();
    }
    return Done.DONE;
  }

  private void obey(Claim next) {
    if (next.run().equals(claim.run()) && next.term() < claim.term()) {
      throw RunLog.takenOver(claim.run());
    }
    if (!next.equals(claim)) {
      claim = next;
      attemptNumber = 0;
      steering.forgetWish();
    }
  }

  private Holding holding() {
    String attempt = held == null || held.isBroken() ? "" : held.name;
    return new Holding(claim, attempt, steering.status(), backend.canJoin());
  }

  private HeldAttempt attempt(String name) {
    if (held == null || !held.name.equals(name)) {
      throw Failure.refused("the node no longer holds the run's sessions");
    }
    return held;
  }

  private void dropAttempt() {
    if (held != null) {
      held.close();
    }
    held = null;
    steering.forgetStatus();
  }
}
