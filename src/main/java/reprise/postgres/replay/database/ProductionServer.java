package reprise.postgres.replay.database;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.runtime.Address;

/** Keeps restores and replays off production: the server that was captured, and today's. */
public final class ProductionServer {
  private ProductionServer() {}

  /**
   * A physical copy shares its source's identifier, but not its start time. Production may have
   * been restarted or replaced since the capture, so it is asked who it is. It may be away, unless
   * only it can tell the test server from the captured one.
   *
   * @param production null in a cluster that only replays
   * @param captured the identity of the server that was captured
   */
  public static void requireOther(Database test, @Nullable ServerUrl production, String captured) {
    String identity = test.serverIdentity();
    boolean same =
        identity.equals(captured)
            || (production != null
                && production.addresses().stream()
                    .anyMatch(it -> areSame(test.url().address(), it)));
    if (!same && production != null) {
      try (Database live =
          areAlike(identity, captured)
              ? new Database(production)
              : Database.ifAnswering(production, _ -> {}).orElse(null)) {
        same = live != null && identity.equals(live.serverIdentity());
      }
    }
    if (same) {
      throw Failure.refused("the test URL leads to production's own server: " + test.url());
    }
  }

  /**
   * Where production cannot be asked, nothing tells a copy of its files from itself after a
   * restart.
   */
  public static void requireUnrelated(Database test, String captured) {
    if (areAlike(test.serverIdentity(), captured)) {
      throw Failure.refused(
          test.url()
              + " is production or a physical copy of it, and this cluster cannot tell which: use a"
              + " server that initdb made");
    }
  }

  private static boolean areAlike(String identity, String captured) {
    return identity.startsWith(captured.substring(0, captured.indexOf('/') + 1));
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
