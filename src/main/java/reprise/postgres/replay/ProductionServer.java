package reprise.postgres.replay;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import reprise.model.Failure;
import reprise.postgres.server.Database;
import reprise.postgres.server.ServerUrl;
import reprise.runtime.Address;

/** Keeps restores and replays off production: the server that was captured, and today's. */
public final class ProductionServer {
  private ProductionServer() {}

  /**
   * A physical copy shares its source's identifier, but not its start time. Production may have
   * been restarted or replaced since the capture, so it is asked who it is. It may be away, unless
   * only it can tell the test server from the captured one.
   *
   * @param captured the identity of the server that was captured
   */
  public static void requireOther(Database test, ServerUrl production, String captured) {
    String identity = test.serverIdentity();
    boolean same = identity.equals(captured) || areSame(test.url().address(), production.address());
    if (!same) {
      boolean alike = identity.startsWith(captured.substring(0, captured.indexOf('/') + 1));
      try (Database live =
          alike
              ? new Database(production)
              : Database.ifAnswering(production, _ -> {}).orElse(null)) {
        same = live != null && identity.equals(live.serverIdentity());
      }
    }
    if (same) {
      throw Failure.refused("the test URL leads to production's own server: " + test.url());
    }
  }

  private static boolean areSame(Address one, Address other) {
    return one.equals(other)
        || (one.port() == other.port() && !Collections.disjoint(resolve(one), resolve(other)));
  }

  private static List<InetAddress> resolve(Address address) {
    try {
      return Arrays.asList(InetAddress.getAllByName(address.host()));
    } catch (UnknownHostException unknown) {
      return List.of();
    }
  }
}
