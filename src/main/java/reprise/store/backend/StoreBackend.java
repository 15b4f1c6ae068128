package reprise.store.backend;

import java.util.concurrent.CompletableFuture;
import reprise.capture.CaptureSource;
import reprise.replay.ReplayBackend;
import reprise.replay.TestDatabase;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;

/** The parts that put Reprise in front of the store. */
public final class StoreBackend {
  private StoreBackend() {}

  /** Serves SQL clients on a gateway of either side, and returns what a test gateway replays on. */
  public static CompletableFuture<ReplayBackend> startGateway(
      Env env, Cluster cluster, Node node, RpcServer control) {
    throw new UnsupportedOperationException("not built yet");
  }

  public static CaptureSource captureSource(Env env, Cluster cluster) {
    throw new UnsupportedOperationException("not built yet");
  }

  public static TestDatabase testDatabase(Env env, Cluster cluster) {
    throw new UnsupportedOperationException("not built yet");
  }
}
