package reprise.replay.gate;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import reprise.model.ByteReader;
import reprise.model.Done;
import reprise.plan.Step;
import reprise.replay.gate.Peers.Notices;
import reprise.run.Mark;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

/** An agent's part in a {@link Trial}. */
public final class AgentGate {
  static final Method<Notices, Done> STEPS = Method.of("trial.steps", Peers.NOTICES.request());
  static final Method<Notices, Done> PERMITS = Method.of("trial.permits", Peers.NOTICES.request());
  static final Method<Notices, Done> RELAY = Method.of("trial.relay", Peers.NOTICES.request());

  private final Env env;
  private final List<RpcClient> gateways;
  private final Long2ObjectOpenHashMap<Session> sessions = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Session> woken = new ArrayDeque<>();
  private SessionProgress progress = fresh();
  private List<Outbox> permits = List.of();
  private String attempt = "";

  private final class Session implements SessionProgress.Waiter {
    final ArrayDeque<Step> steps = new ArrayDeque<>();
    int gateway;
    int unmet;
    long permitted;
    long awaited;

    @Override
    public long awaitedPosition() {
      return awaited;
    }

    @Override
    public void wake(long lagNanos) {
      woken.add(this);
    }

    boolean waitsFor(long session, long position) {
      if (progress.of(session) >= position) {
        return false;
      }
      awaited = position;
      progress.await(session, this);
      return true;
    }

    void advance() {
      for (Step step; (step = steps.peek()) != null; steps.remove(), unmet = 0) {
        if (waitsFor(step.session(), permitted)) {
          return;
        }
        for (; unmet < step.predecessors().length; unmet += 2) {
          if (waitsFor(step.predecessors()[unmet], step.predecessors()[unmet + 1])) {
            return;
          }
        }
        permitted = step.position();
        permits.get(gateway).out().signed(step.session()).varint(permitted);
      }
    }
  }

  private AgentGate(Env env, Cluster cluster) {
    this.env = env;
    gateways =
        cluster.nodes(Node.Role.GATEWAY, Node.Side.TEST).stream()
            .map(node -> new RpcClient(env, node.control()))
            .toList();
  }

  public static void start(Env env, Cluster cluster, RpcServer control) {
    var gate = new AgentGate(env, cluster);
    control.answer(STEPS, gate::hold).answer(Peers.NOTICES, gate::hear).answer(RELAY, gate::relay);
  }

  private static SessionProgress fresh() {
    return new SessionProgress(Collections.nCopies(Step.LANES, Mark.START));
  }

  private ByteReader open(Notices notices) {
    if (!attempt.equals(notices.attempt())) {
      attempt = notices.attempt();
      progress = fresh();
      sessions.clear();
      permits = gateways.stream().map(it -> new Outbox(env, it, PERMITS, attempt)).toList();
    }
    return new ByteReader(notices.pairs());
  }

  private Done hold(Notices steps) {
    for (ByteReader in = open(steps); in.hasMore(); ) {
      long id = in.signed();
      Session session = sessions.computeIfAbsent(id, _ -> new Session());
      session.gateway = in.smallVarint();
      long position = in.varint();
      long[] predecessors = new long[in.count()];
      for (int i = 0; i < predecessors.length; i++) {
        predecessors[i] = in.signed();
      }
      session.steps.add(new Step(position, id, predecessors, null));
      if (session.steps.size() == 1) {
        session.advance();
      }
    }
    return Done.DONE;
  }

  private Done hear(Notices notices) {
    for (ByteReader in = open(notices); in.hasMore(); ) {
      progress.advance(in.signed(), in.varint(), 0);
    }
    while (!woken.isEmpty()) {
      woken.remove().advance();
    }
    return Done.DONE;
  }

  /** The last byte names the sender. */
  private Done relay(Notices sent) {
    int end = sent.pairs().length - 1;
    var notices =
        new Notices(sent.attempt(), sent.wallMicros(), new ByteReader(sent.pairs()).raw(end));
    for (int i = 0; i < gateways.size(); i++) {
      if (i != sent.pairs()[end]) {
        gateways.get(i).tell(Peers.NOTICES, notices);
      }
    }
    return Done.DONE;
  }
}
