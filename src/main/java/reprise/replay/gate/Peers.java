package reprise.replay.gate;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.plan.Step;
import reprise.replay.protocol.GateControl;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/**
 * Shares progress with the attempt's other gateways. Notices go out once a loop turn and may be
 * lost, so each gateway also keeps asking about the sessions that it waits for.
 */
final class Peers {
  /** Pairs of (session, position), and the wall time at which the first had finished. */
  record Notices(String attempt, long wallMicros, byte[] pairs) {}

  record Question(String attempt, long[] sessions) {}

  static final Method<Notices, Done> NOTICES =
      Method.of(
          "gate.notices",
          new Codec<>(
              (notices, out) ->
                  out.string(notices.attempt).int64(notices.wallMicros).bytes(notices.pairs),
              in -> new Notices(in.string(), in.int64(), in.bytes())));

  static final Method<Notices, Done> WANT = Method.of("trial.want", NOTICES.request());

  private static final Codec<long[]> LONGS =
      new Codec<>(
          (values, out) -> {
            out.varint(values.length);
            Arrays.stream(values).forEach(out::signed);
          },
          in -> LongStream.generate(in::signed).limit(in.count()).toArray());

  /** Answers with each session's position. */
  static final Method<Question, long[]> ASK =
      Method.of(
          "gate.ask",
          new Codec<>(
              (question, out) -> out.string(question.attempt).value(question.sessions, LONGS),
              in -> new Question(in.string(), in.value(LONGS))),
          LONGS);

  private static final Duration ASK_INTERVAL = Duration.ofMillis(200);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);
  private static final int SILENT_AFTER_MISSES = 3;

  /** Wall clocks only time a notice's way. One that seems to have taken longer met a bad clock. */
  private static final long LONGEST_BELIEVED_MICROS = 10_000_000;

  final SessionProgress permits;

  private final int self;
  private final List<RpcClient> agents;
  private final List<Outbox> steps;
  private final List<Outbox> wants;
  private final List<Outbox> answers;
  private final int[] gatewayOfLane = new int[Step.LANES];
  private final LongOpenHashSet asked = new LongOpenHashSet();
  private final Env env;
  private final String attempt;
  private final SessionProgress progress;
  private final List<Peer> peers;
  private final ByteWriter unsent = new ByteWriter();
  private long firstUnsentMicros;
  private boolean closed;

  private final class Peer {
    final String name;
    final RpcClient client;
    int misses;

    Peer(Node node) {
      name = node.name();
      client = new RpcClient(env, node.control());
    }

    void askSoon() {
      env.schedule(ASK_INTERVAL, this::ask);
    }

    private void ask() {
      if (closed) {
        return;
      }
      long[] sessions = progress.awaitedSessions();
      Futures.detach(
          env,
          client
              .call(ASK, new Question(attempt, sessions), ASK_TIMEOUT)
              .handle(
                  (positions, error) -> {
                    misses = error == null ? 0 : misses + 1;
                    for (int i = 0; error == null && i < sessions.length; i++) {
                      progress.advance(sessions[i], positions[i], 0);
                    }
                    askSoon();
                    return Done.DONE;
                  }));
    }
  }

  Peers(Env env, Cluster cluster, GateControl.Join join, SessionProgress progress) {
    this.env = env;
    this.progress = progress;
    attempt = join.attempt();
    peers =
        cluster.nodes().stream()
            .filter(node -> join.peers().contains(node.name()))
            .map(Peer::new)
            .toList();
    peers.forEach(Peer::askSoon);
    permits = new SessionProgress(join.marks());
    List<Node> gateways = cluster.nodes(Node.Role.GATEWAY, Node.Side.TEST);
    self = (int) gateways.stream().takeWhile(node -> join.peers().contains(node.name())).count();
    agents =
        cluster.nodes(Node.Role.AGENT).stream().map(it -> new RpcClient(env, it.control())).toList();
    steps = agents.stream().map(it -> new Outbox(env, it, AgentGate.STEPS, attempt)).toList();
    wants = peers.stream().map(it -> new Outbox(env, it.client, WANT, attempt)).toList();
    answers = peers.stream().map(it -> new Outbox(env, it.client, NOTICES, attempt)).toList();
    // As the coordinator deals them: the plan's lanes in turn.
    for (int lane = 0, dealt = 0; lane < Step.LANES; lane++) {
      if (!join.marks().get(lane).equals(reprise.run.Mark.END)) {
        gatewayOfLane[lane] = dealt++ % gateways.size();
      }
    }
  }

  private int peerIndex(int gateway) {
    return gateway > self ? gateway - 1 : gateway;
  }

  /** Tells of a step well before its turn, so that this is not on the critical path. */
  void admitted(Step step) {
    long[] pairs = step.predecessors();
    if (Trial.CHOSEN == Trial.AGENT) {
      ByteWriter out = steps.get(Math.floorMod(step.session(), steps.size())).out();
      out.signed(step.session()).varint(self).varint(step.position()).varint(pairs.length);
      for (long value : pairs) {
        out.signed(value);
      }
    }
    for (int i = 0; Trial.CHOSEN == Trial.ASKED && i < pairs.length; i += 2) {
      int owner = gatewayOfLane[Step.laneOf(pairs[i])];
      if (owner != self
          && progress.of(pairs[i]) < pairs[i + 1]
          && asked.add(reprise.model.Hashes.of(pairs[i], pairs[i + 1]))) {
        wants.get(peerIndex(owner)).out().varint(self).signed(pairs[i]).varint(pairs[i + 1]);
      }
    }
    if (asked.size() > 20_000) {
      asked.clear();
    }
  }

  Done wanted(Notices wanted) {
    for (var in = new ByteReader(wanted.pairs); in.hasMore(); ) {
      Outbox asker = answers.get(peerIndex(in.smallVarint()));
      long session = in.signed();
      long position = in.varint();
      var waiter =
          new SessionProgress.Waiter() {
            @Override
            public long awaitedPosition() {
              return position;
            }

            @Override
            public void wake(long lagNanos) {
              asker.out().signed(session).varint(progress.of(session));
            }
          };
      if (progress.of(session) >= position) {
        waiter.wake(0);
      } else {
        progress.await(session, waiter);
      }
    }
    return Done.DONE;
  }

  Done permit(Notices permitted) {
    for (var in = new ByteReader(permitted.pairs); in.hasMore(); ) {
      permits.advance(in.signed(), in.varint(), 0);
    }
    return Done.DONE;
  }

  void announce(long session, long position) {
    if (Trial.CHOSEN == Trial.ASKED) {
      return;
    }
    if (unsent.size() == 0) {
      firstUnsentMicros = env.wallMicros();
      env.execute(this::flush);
    }
    unsent.signed(session).varint(position);
  }

  Done hear(Notices notices) {
    long micros = env.wallMicros() - notices.wallMicros;
    long lagNanos = micros < 0 || micros > LONGEST_BELIEVED_MICROS ? 0 : micros * 1000;
    for (var in = new ByteReader(notices.pairs); in.hasMore(); ) {
      progress.advance(in.signed(), in.varint(), lagNanos);
    }
    return Done.DONE;
  }

  long[] answer(Question question) {
    return Arrays.stream(question.sessions).map(progress::of).toArray();
  }

  List<String> silent() {
    return peers.stream()
        .filter(peer -> peer.misses >= SILENT_AFTER_MISSES)
        .map(peer -> peer.name)
        .toList();
  }

  void close() {
    closed = true;
    peers.forEach(peer -> peer.client.close());
  }

  private void flush() {
    if (Trial.CHOSEN == Trial.RELAYED) {
      unsent.int8(self);
    }
    var notices = new Notices(attempt, firstUnsentMicros, unsent.toArray());
    unsent.truncate(0);
    if (Trial.CHOSEN == Trial.RELAYED) {
      agents.get(self % agents.size()).tell(AgentGate.RELAY, notices);
      return;
    } else if (Trial.CHOSEN == Trial.AGENT) {
      agents.forEach(agent -> agent.tell(NOTICES, notices));
      return;
    }
    for (Peer peer : peers) {
      if (!closed && peer.misses == 0 && peer.client.writable()) {
        peer.client.tell(NOTICES, notices);
      }
    }
  }
}
