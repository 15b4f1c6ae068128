package reprise.gateway;

import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.runtime.Cluster;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Node;

/**
 * One life of a gateway, from its start to its end.
 *
 * @param name never used again: names its entry on a capture's roster, and its stream
 * @param slot the low bits of its session IDs and tie-breaks, which keep them apart from those of
 *     other gateways and of this gateway's last 255 lives
 */
public record Incarnation(String name, int slot) {
  static final int SLOT_BITS = 16;
  private static final int MAX_GATEWAYS = 256;
  private static final int LIVES = 256;
  private static final String FOLDER = "incarnation";

  public static Incarnation begin(Env env, Cluster cluster, Node node) {
    int index = cluster.nodes(Node.Role.GATEWAY, node.side()).indexOf(node);
    if (index < 0 || index >= MAX_GATEWAYS) {
      throw Failure.badInput(
          node.name() + " is not among the first " + MAX_GATEWAYS + " gateways of its side");
    }
    String name = node.name() + "." + HexFormat.of().toHexDigits(env.random().nextLong());
    return new Incarnation(name, nextLife(env) * MAX_GATEWAYS + index);
  }

  /** The name of the gateway that an incarnation's name belongs to. */
  public static String gatewayOf(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('.')));
  }

  /** The ID of this incarnation's {@code number}th session. */
  public long session(long number) {
    return number << SLOT_BITS | slot;
  }

  /** Counts lives in an empty file's name. Without one, any number is as good as another. */
  private static int nextLife(Env env) {
    Disk disk = env.disk();
    int life = env.random().nextInt(LIVES);
    try {
      List<String> last = disk.list(FOLDER);
      if (last.size() == 1 && last.getFirst().matches("[0-9]{1,3}")) {
        life = (Integer.parseInt(last.getFirst()) + 1) % LIVES;
        disk.rename(FOLDER + "/" + last.getFirst(), FOLDER + "/" + life);
      } else {
        disk.delete(FOLDER);
        disk.open(FOLDER + "/" + life).close();
      }
    } catch (UncheckedIOException failure) {
      LoggerFactory.getLogger(Incarnation.class)
          .warn("cannot count this start on disk: {}", failure.getMessage());
    }
    return life;
  }
}
