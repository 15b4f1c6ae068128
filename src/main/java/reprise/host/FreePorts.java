package reprise.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import reprise.model.Failure;

/**
 * A block of free loopback ports, below those that systems give to outgoing connections. Listening
 * on the port before the block claims it against other users of this class, in any process.
 */
public final class FreePorts implements AutoCloseable {
  public static final int COUNT = 127;

  /** A system that gives these to outgoing connections needs a lower start. */
  private static final int LOWEST = Integer.getInteger("reprise.lowestPort", 20_000);

  private static final int BLOCKS = 96;

  private final ServerSocket claim;

  private FreePorts(ServerSocket claim) {
    this.claim = claim;
  }

  public static FreePorts claim() {
    int start = ThreadLocalRandom.current().nextInt(BLOCKS);
    for (int tried = 0; tried < BLOCKS; tried++) {
      int port = LOWEST + (start + tried) % BLOCKS * (COUNT + 1);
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
    throw Failure.failed("found no " + COUNT + " free ports from " + LOWEST + " on");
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
