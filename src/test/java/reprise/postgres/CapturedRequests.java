package reprise.postgres;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.host.Host;
import reprise.host.deploy.ClusterFolder;
import reprise.model.Request;
import reprise.postgres.connection.OffLoop;
import reprise.runtime.Futures;
import reprise.vault.Vaults;

/** Reads a stopped capture. */
final class CapturedRequests {
  private CapturedRequests() {}

  static List<Request> of(Rig rig, String name) {
    var credentials = new ClusterFolder(rig.cluster.folder()).load().credentials(null);
    try (var host = new Host(rig.cluster.folder().resolve("reader"), credentials, Duration.ZERO)) {
      var loop = new OffLoop(host.startLoop("reader"));
      var captures = new Captures(loop.env(), Vaults.connect(loop.env(), rig.cluster.cluster()));
      Manifest capture = loop.call(() -> captures.get(name));
      var requests = new ArrayList<Request>();
      loop.call(
          () ->
              captures.read(
                  capture,
                  (_, batch) -> Futures.done().thenRun(() -> batch.forEach(requests::add))));
      return requests;
    }
  }
}
