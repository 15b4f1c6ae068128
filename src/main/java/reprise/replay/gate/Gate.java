package reprise.replay.gate;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.ReplayedChanges;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.ReplayBackend;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.GateControl.Beat;
import reprise.replay.protocol.GateControl.Claim;
import reprise.replay.protocol.GateControl.Holding;
import reprise.replay.protocol.GateControl.Join;
import reprise.replay.protocol.GateControl.Report;
import reprise.replay.protocol.GateExchange;
import reprise.replay.protocol.Oversight;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** A node's door for replays. It holds one attempt on each {@link GateSeat}. */
public final class Gate {
  private static final Logger LOG = LoggerFactory.getLogger(Gate.class);

  private final Env env;
  private final Cluster cluster;
  private final ReplayBackend backend;
  private final Map<Env, Vault> vaults = new ConcurrentHashMap<>();
  private final Steering steering;
  private final Map<Integer, GateSeat> seats = new ConcurrentSkipListMap<>();
  private final LongAdder replayed = new LongAdder();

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
        .answer(GateControl.INQUIRE, _ -> gate.inquire())
        .answer(GateControl.WISH, gate.steering::wish)
        .answer(Oversight.METHOD, gate.steering::oversee)
        .on(GateExchange.METHOD, exchange -> gate.attempt(exchange.attempt()).exchange(exchange))
        .answer(GatePeers.NOTICES, notices -> gate.attempt(notices.attempt()).hear(notices))
        .answer(GatePeers.ASK, question -> gate.attempt(question.attempt()).answer(question));
    env.metrics()
        .counter(
            "replayed_requests",
            "Requests that replays ran through this node.",
            gate.replayed::sum);
    env.metrics()
        .gauge("replay_page_bytes", "The plan's pages that the gate holds.", gate::pageBytes);
  }

  private long pageBytes() {
    return attempts().mapToLong(HeldAttempt::pageBytes).sum();
  }

  private Stream<HeldAttempt> attempts() {
    return seats.values().stream().flatMap(seat -> Stream.ofNullable(seat.held));
  }

  private GateSeat seat(int number) {
    return seats.computeIfAbsent(number, GateSeat::new);
  }

  private Holding fence(Claim newer) {
    obeyIfOfItsRun(newer);
    return holding(seat(newer.seat()));
  }

  private Holding inquire() {
    return holding(
        seats.values().stream()
            .filter(it -> !it.attemptName().isEmpty())
            .findFirst()
            .orElseGet(() -> seat(0)));
  }

  private CompletableFuture<Done> join(Join join) {
    GateSeat seat = seat(join.claim().seat());
    obey(seat, join.claim());
    if (join.number() > seat.attemptNumber) {
      LOG.info(
          "joining attempt {} of run {} with {} lanes",
          join.number(),
          seat.claim.run(),
          join.lanes().size());
      dropAttempt(seat);
      seat.attemptNumber = join.number();
      List<Env> loops = loopsOf(seat, join);
      var frontier = new Frontier(loops.size());
      Env first = loops.getFirst();
      CommittedRows rows =
          join.slice() == null ? null : new CommittedRows(first, vaultOf(first), join.capture());
      seat.held =
          new HeldAttempt(
              env,
              loops,
              cluster,
              loop -> sessions(join, loop, frontier, rows),
              frontier,
              join,
              replayed::increment);
    }
    HeldAttempt held = seat.held;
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

  /** Slices that run side by side get a loop each, so that no step waits for another thread. */
  private List<Env> loopsOf(GateSeat seat, Join join) {
    int count = seat.claim.seat() == 0 ? backend.loopsFor(join.parallelism()) : 1;
    while (seat.loops.size() < count) {
      seat.loops.add(env.fork("replay"));
    }
    return count == 0 ? List.of(env) : List.copyOf(seat.loops.subList(0, count));
  }

  private CompletableFuture<Report> beat(Beat beat) {
    obeyIfOfItsRun(beat.claim());
    return attempt(beat.attempt()).beat(beat, steering.beat(beat.status()));
  }

  private Done leave(Claim leaving) {
    if (obeyIfOfItsRun(leaving)) {
      dropAttempt(seat(leaving.seat()));
    }
    return Done.DONE;
  }

  private boolean obeyIfOfItsRun(Claim next) {
    GateSeat seat = seat(next.seat());
    boolean same = next.run().equals(seat.claim.run());
    if (same) {
      obey(seat, next);
    }
    return same;
  }

  private void obey(GateSeat seat, Claim next) {
    if (seat.obey(next)) {
      steering.forgetWish();
    }
  }

  private Holding holding(GateSeat seat) {
    List<Claim> claims = seats.values().stream().map(it -> it.claim).toList();
    return new Holding(
        seat.claim, seat.attemptName(), steering.status(), backend.canJoin(), claims);
  }

  private HeldAttempt attempt(long id) {
    for (GateSeat seat : seats.values()) {
      HeldAttempt held = seat.held;
      if (held != null && held.id == id) {
        return held;
      }
    }
    throw Failure.refused("the node has lost the run's sessions");
  }

  private void dropAttempt(GateSeat seat) {
    seat.dropAttempt();
    steering.forgetStatus();
  }
}
