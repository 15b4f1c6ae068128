package reprise.postgres.replay.execute;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import reprise.model.Codec;
import reprise.postgres.raw.RecordCodecs;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

/** Finds the requests behind the server processes that hold locks, on whichever test gateway. */
public final class LockHolders {
  /** Gives each process's latest request, or 0 if the gateway has no session there. */
  private static final Method<List<Integer>, List<Long>> REQUESTS =
      Method.of(
          "postgres.requests",
          RecordCodecs.listOf(RecordCodecs.NATURAL),
          RecordCodecs.listOf(Codec.LONG));

  private static final Duration ANSWER = Duration.ofMillis(500);

  private final List<Node> gateways;

  /** The open ones of all this gateway's loops. */
  final Set<ReplayConnection> connections = ConcurrentHashMap.newKeySet();

  public LockHolders(Cluster cluster, RpcServer control) {
    gateways = cluster.nodes(Node.Role.GATEWAY, Node.Side.TEST);
    control.answer(REQUESTS, this::requestsHere);
  }

  /** The same waits, with their holders' requests. */
  CompletableFuture<Map<Integer, LockWait>> identify(Env env, Map<Integer, LockWait> waits) {
    if (waits.isEmpty()) {
      return CompletableFuture.completedFuture(waits);
    }
    List<Integer> holders = waits.values().stream().map(LockWait::holder).distinct().toList();
    Map<Integer, Long> requests = ownRequests();
    List<CompletableFuture<Boolean>> answered =
        gateways.stream().map(gateway -> ask(env, gateway, holders, requests)).toList();
    return Futures.all(answered)
        .thenApply(
            _ -> {
              long others =
                  answered.stream().allMatch(CompletableFuture::join) ? 0 : LockWait.UNKNOWN;
              requests.values().removeIf(request -> request == 0);
              waits.replaceAll(
                  (_, it) ->
                      new LockWait(
                          it.lock(), it.holder(), requests.getOrDefault(it.holder(), others)));
              return waits;
            });
  }

  private static CompletableFuture<Boolean> ask(
      Env env, Node gateway, List<Integer> processes, Map<Integer, Long> requests) {
    var client = new RpcClient(env, gateway.control());
    return client
        .call(REQUESTS, processes, ANSWER)
        .handle(
            (found, silent) -> {
              env.execute(client::close);
              for (int i = 0; silent == null && i < processes.size(); i++) {
                requests.merge(processes.get(i), found.get(i), Math::max);
              }
              return silent == null;
            });
  }

  private List<Long> requestsHere(List<Integer> processes) {
    Map<Integer, Long> requests = ownRequests();
    return processes.stream().map(process -> requests.getOrDefault(process, 0L)).toList();
  }

  private Map<Integer, Long> ownRequests() {
    var requests = new HashMap<Integer, Long>();
    connections.forEach(link -> requests.put(link.process, link.owner.position()));
    return requests;
  }
}
