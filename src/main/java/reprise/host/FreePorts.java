package reprise.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import reprise.model.Failure;
import reprise.runtime.Address;

/**
 * A block of free loopback ports, outside the {@link OutgoingPorts} if there is room. Listening on
 * the port before the block claims it against other users of this class, in any process.
 */
public final class FreePorts implements AutoCloseable {
  public static final int COUNT = 127;

  private static final int STRIDE = COUNT + 1;

  /** Lower ports are more likely to be those of a server that is stopped for now. */
  private static final int PREFERRED_FROM = 20_000;

  private final ServerSocket claim;

  private FreePorts(ServerSocket claim) {
    this.claim = claim;
  }

  public static FreePorts claim() {
    return claim(OutgoingPorts.ofThisMachine());
  }

  static FreePorts claim(OutgoingPorts outgoing) {
    for (int port : blocks(outgoing)) {
      try {
        ServerSocket claim = bind(port);
        if (IntStream.rangeClosed(port + 1, port + COUNT).allMatch(FreePorts::isFree)) {
          return new FreePorts(claim);
        }
        claim.close();
      } catch (IOException _) {
        // Claimed by another process: try the next block.
      }
    }
    throw Failure.failed("found no " + COUNT + " free ports in a row");
  }

  /** Each block's claim port, the best first. Equally good ones come in random order. */
  private static List<Integer> blocks(OutgoingPorts outgoing) {
    var blocks = new ArrayList<Integer>();
    for (int port = PREFERRED_FROM % STRIDE; port + COUNT <= Address.LAST_PORT; port += STRIDE) {
      if (port >= OutgoingPorts.FIRST_UNPRIVILEGED) {
        blocks.add(port);
      }
    }
    Collections.shuffle(blocks);
    blocks.sort(
        Comparator.<Integer>comparingInt(port -> outgoing.overlap(port, STRIDE) ? 1 : 0)
            .thenComparingInt(port -> Math.max(0, PREFERRED_FROM - port)));
    return blocks;
  }

  public static boolean isFree(int port) {
    try (var _ = bind(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  public int first() {
    return claim.getLocalPort() + 1;
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static ServerSocket bind(int port) throws IOException {
    var socket = new ServerSocket();
    try {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return socket;
    } catch (IOException error) {
      socket.close();
      throw error;
    }
  }
}
