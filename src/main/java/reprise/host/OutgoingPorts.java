package reprise.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import reprise.runtime.Address;

/**
 * The ports that a system gives to outgoing connections. One of those can take a node's port at any
 * moment at which the node is not listening.
 */
public record OutgoingPorts(int lowest, int highest) {
  static final int FIRST_UNPRIVILEGED = 1024;

  private static final Path LINUX_SETTING = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final OutgoingPorts IANA = new OutgoingPorts(49_152, Address.LAST_PORT);

  public static OutgoingPorts ofThisMachine() {
    if (!Files.isReadable(LINUX_SETTING)) {
      return IANA;
    }
    try {
      // The kernel answers only a file's first read, and readString begins with one of one byte.
      String[] ends = Files.readAllLines(LINUX_SETTING).getFirst().split("\\s+", -1);
      return new OutgoingPorts(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  public boolean overlap(int first, int count) {
    return first <= highest && first + count > lowest;
  }

  /** The first of {@code count} other ports: the preferred one, if it does or if none does. */
  public int avoid(int preferred, int count) {
    return IntStream.of(preferred, FIRST_UNPRIVILEGED, highest + 1)
        .filter(first -> !overlap(first, count) && first + count - 1 <= Address.LAST_PORT)
        .findFirst()
        .orElse(preferred);
  }
}
