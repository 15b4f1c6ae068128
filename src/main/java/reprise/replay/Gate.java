package reprise.replay;

import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;

/** Holds each replayed request until its predecessors have finished. */
public final class Gate {
  private Gate() {}

  public static void start(
      Env env, Cluster cluster, Node node, RpcServer control, ReplayBackend backend) {
    throw new UnsupportedOperationException("not built yet");
  }
}
