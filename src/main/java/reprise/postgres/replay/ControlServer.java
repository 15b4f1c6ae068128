package reprise.postgres.replay;

import java.util.Optional;
import reprise.model.Failure;
import reprise.postgres.base.Beginning;
import reprise.postgres.server.Database;
import reprise.postgres.server.ServerUrl;
import reprise.runtime.Cluster;

/** What a server must be to serve as the control. One that shares a change would excuse it. */
public final class ControlServer {
  private ControlServer() {}

  public static Optional<ServerUrl> urlOf(Cluster cluster) {
    return Optional.ofNullable(cluster.controlUrl()).map(ServerUrl::parse);
  }

  /** Refused unless it is a third server, of the very version that production runs now. */
  public static void requireFit(ServerUrl url, ServerUrl productionUrl, ServerUrl testUrl) {
    try (var control = new Database(url);
        var production = new Database(productionUrl);
        var test = new Database(testUrl)) {
      String identity = control.serverIdentity();
      if (identity.equals(production.serverIdentity()) || identity.equals(test.serverIdentity())) {
        throw Failure.refused(
            "the control must be a server of its own, not production or the test server: " + url);
      }
      if (version(control) != version(production)) {
        throw Failure.refused(
            "the control runs PostgreSQL %s, and production runs %s"
                .formatted(name(version(control)), name(version(production))));
      }
    }
  }

  /** Production may have been upgraded since the capture. */
  static void requireVersionOf(Beginning capture, Database control) {
    Integer major = capture.moment().catalog().majorVersion();
    if (major == null) {
      throw Failure.refused("a capture from an earlier release does not name production's version");
    }
    if (major != version(control) / 10_000) {
      throw Failure.refused(
          "the control runs PostgreSQL %s, and the capture is from %d"
              .formatted(name(version(control)), major));
    }
  }

  private static long version(Database server) {
    return server.number("SHOW server_version_num");
  }

  private static String name(long version) {
    return version / 10_000 + "." + version % 10_000;
  }
}
