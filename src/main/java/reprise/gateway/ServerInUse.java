package reprise.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.UUID;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Cluster;
import reprise.runtime.Method;
import reprise.runtime.Node;

/** Which test server a running gateway was started for, since the settings may have changed. */
public final class ServerInUse {
  /** Answers with {@link #of} the gateway's own settings. */
  public static final Method<Done, String> METHOD =
      Method.of("gateway.test-server", Codec.DONE, Codec.STRING);

  private ServerInUse() {}

  /** A hash of the URLs and passwords of the test server and the control. */
  public static String of(Cluster cluster) {
    String url = cluster.postgresUrl(Node.Side.TEST) + Objects.toString(cluster.controlUrl(), "");
    return UUID.nameUUIDFromBytes((cluster.password() + url).getBytes(UTF_8)).toString();
  }
}
