package reprise.replay.gate;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.replay.protocol.GateControl;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/**
 * Shares one loop's progress with the attempt's other gates. Notices go out once a loop turn. They
 * may be lost, so it also keeps asking about the sessions that the loop waits for.
 */
final class GatePeers {
  /** Pairs of (session, rank), and the wall time at which the first had finished. */
  record Notices(long attempt, long wallMicros, byte[] pairs) {
    void tell(SessionProgress progress, Env env) {
      long micros = env.wallMicros() - wallMicros;
      long lagNanos = micros < 0 || micros > LONGEST_BELIEVED_MICROS ? 0 : micros * 1000;
      long nanos = env.nanoTime() - lagNanos;
      for (var in = new ByteReader(pairs); in.hasMore(); ) {
        progress.hear(in.signed(), in.varint(), nanos);
      }
    }
  }

  record Question(long attempt, long[] sessions) {}

  static final Method<Notices, Done> NOTICES =
      Method.of(
          "gate.notices",
          new Codec<>(
              (notices, out) ->
                  out.int64(notices.attempt).int64(notices.wallMicros).bytes(notices.pairs),
              in -> new Notices(in.int64(), in.int64(), in.bytes())));

  private static final Codec<long[]> LONGS =
      new Codec<>(
          (values, out) -> {
            out.varint(values.length);
            Arrays.stream(values).forEach(out::signed);
          },
          in -> LongStream.generate(in::signed).limit(in.count()).toArray());

  /** Answers with each session's rank. */
  static final Method<Question, long[]> ASK =
      Method.of(
          "gate.ask",
          new Codec<>(
              (question, out) -> out.int64(question.attempt).value(question.sessions, LONGS),
              in -> new Question(in.int64(), in.value(LONGS))),
          LONGS);

  private static final Duration ASK_INTERVAL = Duration.ofMillis(200);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);
  private static final int SILENT_AFTER_MISSES = 3;

  /** Wall clocks only time a notice's way. One that seems to have taken longer met a bad clock. */
  private static final long LONGEST_BELIEVED_MICROS = 10_000_000;

  private final Env env;
  private final long attempt;
  private final SessionProgress progress;
  private final List<Peer> peers;
  private final Waiters waiters;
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
      long[] sessions = waiters.awaitedSessions();
      Futures.detach(
          env,
          client
              .call(ASK, new Question(attempt, sessions), ASK_TIMEOUT)
              .handle(
                  (ranks, error) -> {
                    misses = error == null ? 0 : misses + 1;
                    for (int i = 0; error == null && i < sessions.length; i++) {
                      progress.hear(sessions[i], ranks[i], env.nanoTime());
                    }
                    askSoon();
                    return Done.DONE;
                  }));
    }
  }

  GatePeers(
      Env env, Cluster cluster, GateControl.Join join, SessionProgress progress, Waiters waiters) {
    this.waiters = waiters;
    this.env = env;
    this.progress = progress;
    attempt = GateControl.idOf(join.attempt());
    peers =
        cluster.nodes().stream()
            .filter(node -> join.peers().contains(node.name()))
            .map(Peer::new)
            .toList();
    peers.forEach(Peer::askSoon);
  }

  void announce(long session, long rank) {
    if (peers.isEmpty()) {
      return;
    } else if (unsent.size() == 0) {
      firstUnsentMicros = env.wallMicros();
      env.execute(this::flush);
    }
    unsent.signed(session).varint(rank);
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

  void flush() {
    if (unsent.size() == 0) {
      return;
    }
    var notices = new Notices(attempt, firstUnsentMicros, unsent.toArray());
    unsent.truncate(0);
    for (Peer peer : peers) {
      if (!closed && peer.misses == 0 && peer.client.writable()) {
        peer.client.tell(NOTICES, notices);
      }
    }
  }
}
