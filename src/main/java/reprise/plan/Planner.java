package reprise.plan;

import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;

/** A node that runs planning tasks. */
public final class Planner {
  private Planner() {}

  /** Adds its handlers to {@code control}, and completes once the node may listen. */
  public static CompletableFuture<Done> start(
      Env env, Cluster cluster, Node node, RpcServer control) {
    throw new UnsupportedOperationException("not built yet");
  }
}
