package reprise.postgres.connection;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** Gives the driver sockets that tell a {@link LinkWatch} when they wait. */
public final class WatchedSockets extends SocketFactory {
  /** The driver makes its factory by name, on the thread that logs in. */
  static final ScopedValue<Waits> WAITS = ScopedValue.newInstance();

  private static final int PROBE_SECONDS = 15;
  private static final int PROBES = 8;

  /** One connection's reads and writes. */
  static final class Waits implements Standstill.Link {
    private final AtomicLong calls = new AtomicLong();
    private volatile @Nullable Socket waiting;
    private final boolean watched;

    Waits(boolean watched) {
      this.watched = watched;
    }

    long current() {
      return waiting == null ? LinkWatch.NO_WAIT : calls.get();
    }

    @Override
    public void cut() {
      Socket socket = waiting;
      try {
        if (socket != null) {
          socket.close();
        }
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }

    private int during(Socket socket, Transfer transfer) throws IOException {
      calls.incrementAndGet();
      waiting = socket;
      try {
        return transfer.run();
      } finally {
        waiting = null;
      }
    }
  }

  private interface Transfer {
    int run() throws IOException;
  }

  private final Waits waits = WAITS.get();

  /** Without a watch, only keepalives end a wait for a machine that has lost its power. */
  @Override
  public Socket createSocket() throws IOException {
    Socket socket = reportingSocket();
    if (!waits.watched && socket.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_SECONDS);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_SECONDS);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBES);
    }
    return socket;
  }

  private Socket reportingSocket() {
    // The default kind times its connect by the wall clock, and fails if that jumps.
    return new Socket(Proxy.NO_PROXY) {
      @Override
      public InputStream getInputStream() throws IOException {
        Socket socket = this;
        return new FilterInputStream(super.getInputStream()) {
          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            return waits.during(socket, () -> in.read(bytes, offset, length));
          }
        };
      }

      @Override
      public OutputStream getOutputStream() throws IOException {
        Socket socket = this;
        return new FilterOutputStream(super.getOutputStream()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            waits.during(
                socket,
                () -> {
                  out.write(bytes, offset, length);
                  return length;
                });
          }
        };
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw connectsItself();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw connectsItself();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw connectsItself();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw connectsItself();
  }

  private static RuntimeException connectsItself() {
    return new UnsupportedOperationException("the driver connects its sockets itself");
  }
}
