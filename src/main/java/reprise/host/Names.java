package reprise.host;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.Arrays;
import java.util.List;
import reprise.model.Failure;
import reprise.runtime.Address;

/** Looks up host names as libpq does. */
public final class Names {
  private Names() {}

  /**
   * Leaves caching to the system, which knows each record's time to live. A failover moves a name.
   * Call it before the process's first look-up.
   */
  public static void neverCache() {
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
  }

  /** All of a name's addresses. It blocks. */
  static List<InetSocketAddress> resolve(Address address) {
    try {
      return Arrays.stream(InetAddress.getAllByName(address.host()))
          .map(it -> new InetSocketAddress(it, address.port()))
          .toList();
    } catch (UnknownHostException _) {
      throw Failure.badInput("unknown host");
    }
  }
}
