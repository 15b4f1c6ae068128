package reprise.gateway;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

/** Production's other gateways. Each capture's start brings the list up to date. */
public final class GatewayPeers {
  public static final Method<Members, Done> UPDATE =
      Method.of("gateway.peers", Codec.json(Members.class));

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
  }

  /** Call it on the node's loop. */
  public List<RpcClient> clients() {
    return List.copyOf(clients.values());
  }

  /** Takes a gateway that joins a capture. Call it on the node's loop. */
  public void add(Address gateway) {
    clients.computeIfAbsent(gateway, _ -> new RpcClient(env, gateway));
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
