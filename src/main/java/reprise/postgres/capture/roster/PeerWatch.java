package reprise.postgres.capture.roster;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.gateway.Incarnation;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.postgres.gateway.proxy.Proxy;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

/**
 * Tells the recorders when other lives have ended, which ends their gaps. Only a port that refuses
 * connections, or has a new owner, shows that. A silent gateway may still be serving.
 */
final class PeerWatch {
  /** Answers with what this life has seen of the gateway at an address. */
  static final Method<Address, Seen> ABSENCES =
      Method.of("postgres.absences", Codec.json(Address.class), Codec.json(Seen.class));

  record Seen(List<Absences.Span> absences) {}

  private static final Duration ROUND = Enrolment.BRIEFLY.dividedBy(4);
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Env env;
  private final GatewayIncarnations lives;
  private final Proxy proxy;
  private final Supplier<List<RpcClient>> peers;
  private final Map<RpcClient, String> lastSeen = new HashMap<>();
  private final Map<Address, Absences> absences = new HashMap<>();

  PeerWatch(Env env, GatewayIncarnations lives, Proxy proxy, Supplier<List<RpcClient>> peers) {
    this.env = env;
    this.lives = lives;
    this.proxy = proxy;
    this.peers = peers;
  }

  /** {@code earlier} gives the folders of the captures that began before this life. */
  void begin(
      GatewayIncarnations.Life own, CompletableFuture<List<String>> earlier, RpcServer control) {
    control.answer(
        ABSENCES,
        peer -> new Seen(absences.getOrDefault(peer, new Absences()).soFar(env.nanoTime())));
    long began = env.wallMicros();
    Futures.detach(
        env,
        earlier
            .thenCompose(
                folders ->
                    Futures.forEach(folders, 1, folder -> markPredecessors(folder, own, began)))
            .exceptionally(_ -> Done.DONE));
    watch();
  }

  private CompletableFuture<Done> markPredecessors(
      String folder, GatewayIncarnations.Life own, long time) {
    return lives
        .current()
        .thenCompose(
            all ->
                Futures.forEach(
                    all.stream()
                        .filter(it -> it.control().equals(own.control()) && !it.equals(own))
                        .toList(),
                    4,
                    it -> lives.markGone(folder, it.name(), time)));
  }

  private void watch() {
    String folder = proxy.folder();
    List<RpcClient> watched = folder.isEmpty() ? List.of() : peers.get();
    lastSeen.keySet().retainAll(watched);
    watched.forEach(peer -> Futures.detach(env, look(folder, peer).exceptionally(_ -> Done.DONE)));
    env.schedule(ROUND, this::watch);
  }

  /** A failure only leaves a gap longer than it was. */
  private CompletableFuture<Done> look(String folder, RpcClient peer) {
    long asked = env.nanoTime();
    return peer.call(Incarnation.METHOD, Done.DONE, PATIENCE)
        .exceptionallyCompose(
            error ->
                RpcClient.isRefusal(error)
                    ? CompletableFuture.completedFuture("")
                    : CompletableFuture.failedFuture(error))
        .thenCompose(
            life -> {
              long now = env.wallMicros();
              if (life.isEmpty()) {
                absences
                    .computeIfAbsent(peer.address(), _ -> new Absences())
                    .refused(asked, env.nanoTime(), now);
              }
              String before = lastSeen.put(peer, life);
              return before == null || before.isEmpty() || before.equals(life)
                  ? Futures.done()
                  : lives.markGone(folder, before, now);
            });
  }
}
