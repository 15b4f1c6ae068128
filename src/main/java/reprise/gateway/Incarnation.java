package reprise.gateway;

import java.util.HexFormat;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Method;
import reprise.runtime.Node;

/**
 * One life of a gateway, from its start to its end.
 *
 * @param name never used again: names its entry on a capture's roster, and its stream
 */
public record Incarnation(String name) {
  /** A production gateway answers with its present life's name. */
  public static final Method<Done, String> METHOD = Method.ofAnyBuild("gateway.life", Codec.STRING);

  public static Incarnation begin(Env env, Node node) {
    return new Incarnation(node.name() + "." + HexFormat.of().toHexDigits(env.random().nextLong()));
  }

  /** The name of the gateway that an incarnation's name belongs to. */
  public static String gatewayOf(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('.')));
  }
}
