package reprise.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.LoggerFactory;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

/** Production's other gateways. Each capture's start brings the list up to date. */
public final class GatewayPeers {
  public static final Method<Members, Done> UPDATE =
      Method.of("gateway.peers", Codec.json(Members.class));

  private static final Method<Members, Done> INTRODUCE =
      Method.of("gateway.introduce", Codec.json(Members.class));
  private static final Method<Done, Members> LIST =
      Method.of("gateway.list-peers", Codec.DONE, Codec.json(Members.class));
  private static final Duration BETWEEN_INTRODUCTIONS = Duration.ofSeconds(1);

  /** All of production's gateways. */
  public record Members(List<Address> gateways) {
    public static Members of(Cluster cluster) {
      return new Members(
          cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION).stream()
              .map(Node::control)
              .toList());
    }
  }

  private final Env env;
  private final Address self;
  private Map<Address, RpcClient> clients = new LinkedHashMap<>();

  public GatewayPeers(Env env, Cluster cluster, Node node, RpcServer control) {
    this.env = env;
    self = node.control();
    update(Members.of(cluster));
    control.answer(UPDATE, this::update);
    control.answer(LIST, _ -> new Members(List.copyOf(clients.keySet())));
    control.answer(
        INTRODUCE,
        newcomer -> {
          newcomer.gateways.forEach(this::add);
          return Done.DONE;
        });
  }

  /**
   * For a peer that was silent when this gateway joined, or has since started from older settings.
   */
  public void keepIntroducingWhile(BooleanSupplier recording) {
    var me = new Members(List.of(self));
    Futures.every(
        env,
        BETWEEN_INTRODUCTIONS,
        () -> {
          for (RpcClient peer : recording.getAsBoolean() ? clients() : List.<RpcClient>of()) {
            Futures.detach(
                env, peer.call(INTRODUCE, me, BETWEEN_INTRODUCTIONS).exceptionally(_ -> Done.DONE));
          }
        });
  }

  /** Call it on the node's loop. */
  public List<RpcClient> clients() {
    return List.copyOf(clients.values());
  }

  /**
   * Tells every peer, and then each that only they know, which joined while this gateway was
   * silent. One that joins later asks them. It never fails. Call it on the node's loop.
   */
  public <T> CompletableFuture<Done> tell(Method<T, Done> news, T body, Duration patience) {
    return tellRest(peer -> peer.call(news, body, patience), patience, new HashSet<>());
  }

  private CompletableFuture<Done> tellRest(
      Function<RpcClient, CompletableFuture<Done>> tell, Duration patience, Set<Address> told) {
    var answers = new ArrayList<CompletableFuture<Done>>();
    clients.forEach(
        (address, peer) -> {
          if (told.add(address)) {
            answers.add(
                tell.apply(peer)
                    .thenCompose(_ -> peer.call(LIST, Done.DONE, patience))
                    .thenCompose(
                        its -> {
                          its.gateways.forEach(this::add);
                          return tellRest(tell, patience, told);
                        })
                    .exceptionally(_ -> Done.DONE));
          }
        });
    return Futures.all(answers).thenApply(_ -> Done.DONE);
  }

  /** Takes a gateway that joins a capture. Call it on the node's loop. */
  public void add(Address gateway) {
    if (!gateway.equals(self) && !clients.containsKey(gateway)) {
      LoggerFactory.getLogger(GatewayPeers.class).info("{} is a peer from now on", gateway);
      clients.put(gateway, new RpcClient(env, gateway));
    }
  }

  private Done update(Members members) {
    var next = new LinkedHashMap<Address, RpcClient>();
    for (Address gateway : members.gateways) {
      if (!gateway.equals(self)) {
        RpcClient known = clients.remove(gateway);
        next.put(gateway, known == null ? new RpcClient(env, gateway) : known);
      }
    }
    clients.values().forEach(RpcClient::close);
    clients = next;
    return Done.DONE;
  }
}
