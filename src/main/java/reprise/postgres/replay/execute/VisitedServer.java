package reprise.postgres.replay.execute;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/**
 * A server that takes the test server's place for one run, so that the same warm gateways can time
 * several. They keep it only in memory, since its URL has a password.
 */
public record VisitedServer(String run, String url) {
  static final Method<VisitedServer, Done> METHOD =
      Method.of("postgres.visit", Codec.json(VisitedServer.class), Codec.DONE);

  private static final Duration ANSWER = Duration.ofSeconds(20);

  /** Has every test gateway send the run to the server that this cluster has as its test side. */
  public static CompletableFuture<?> announce(Env env, Cluster cluster, String run) {
    var visit = new VisitedServer(run, cluster.postgresUrl(Node.Side.TEST));
    return Futures.forEach(
        cluster.gates(),
        1,
        gateway -> {
          var client = new RpcClient(env, gateway.control());
          return client
              .call(METHOD, visit, ANSWER)
              .whenComplete((_, _) -> env.execute(client::close));
        });
  }

  @Override
  public String toString() {
    return "the server of run " + run;
  }
}
