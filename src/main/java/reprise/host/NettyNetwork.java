package reprise.host;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.util.NetUtil;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Link;
import reprise.runtime.Network;

/**
 * One loop's TCP, on epoll where there is that and on NIO elsewhere. A node that polls reaches
 * those on loopback by Unix sockets, on which a send costs a quarter as much.
 */
final class NettyNetwork implements Network {
  static final int CONNECT_SECONDS = 5;

  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final boolean EPOLL = Epoll.isAvailable();
  private static final WriteBufferWaterMark SEND_LIMIT =
      new WriteBufferWaterMark(512 << 10, 1 << 20);

  /** With the probes below, a peer that vanished is noticed within about a minute. */
  private static final int KEEPALIVE_IDLE_SECONDS = 30;

  private static final int KEEPALIVE_INTERVAL_SECONDS = KEEPALIVE_IDLE_SECONDS / 3;
  private static final int KEEPALIVE_PROBES = 4;

  private final Loop loop;
  private final Credentials credentials;

  NettyNetwork(Loop loop, Credentials credentials) {
    this.loop = loop;
    this.credentials = credentials;
  }

  static IoHandlerFactory ioHandler() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  @Override
  public CompletableFuture<Done> listen(Address address, Trust trust, Consumer<Link> accepted) {
    var bootstrap =
        new ServerBootstrap()
            .group(loop.netty())
            .childHandler(initializer(channel -> accept(channel, address, trust, accepted)));
    var tcp =
        bootstrap
            .clone()
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true);
    return resolve(address)
        .thenCompose(resolved -> loop.outcome(tcp.bind(resolved.getFirst())))
        .thenCompose(
            _ ->
                hasUnixSocket(address, trust)
                    ? loop.outcome(
                        bootstrap
                            .channel(EpollServerDomainSocketChannel.class)
                            .bind(unixSocket(address)))
                    : completedFuture(Done.DONE))
        .handle(
            (_, error) -> {
              if (error != null) {
                throw Failure.badInput("cannot listen on " + address + ": " + reason(error));
              }
              return Done.DONE;
            });
  }

  private void accept(Channel channel, Address address, Trust trust, Consumer<Link> accepted) {
    if (trust == Trust.FOREIGN) {
      var link = new NettyLink(loop, channel);
      loop.execute(() -> accepted.accept(link));
      return;
    }
    var authenticated = new CompletableFuture<Link>();
    authenticate(channel, address, credentials::clusterServerTls, true, authenticated);
    authenticated.whenComplete(
        (link, error) -> {
          if (error == null) {
            loop.execute(() -> accepted.accept(link));
          } else {
            LOG.info("turned {} away: {}", channel.remoteAddress(), reason(error));
          }
        });
  }

  @Override
  public CompletableFuture<Link> connect(Address address, Trust trust) {
    CompletableFuture<Link> connected =
        loop.host.polling.isPositive() && hasUnixSocket(address, trust)
            ? open(address, trust, unixSocket(address))
            : resolve(address).thenCompose(all -> connectToAny(address, trust, all));
    return connected.exceptionally(
        error -> {
          throw Failure.unreachable("cannot connect to " + address + ": " + reason(error));
        });
  }

  /** Tries each in turn, and fails as the first did. */
  private CompletableFuture<Link> connectToAny(
      Address address, Trust trust, List<InetSocketAddress> all) {
    CompletableFuture<Link> first = open(address, trust, all.getFirst());
    return all.size() == 1
        ? first
        : first
            .exceptionallyCompose(_ -> connectToAny(address, trust, all.subList(1, all.size())))
            .exceptionallyCompose(_ -> first);
  }

  private CompletableFuture<Link> open(Address address, Trust trust, SocketAddress socket) {
    var authenticated = new CompletableFuture<Link>();
    var bootstrap =
        new Bootstrap()
            .group(loop.netty())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_SECONDS * 1000)
            .option(ChannelOption.AUTO_READ, trust == Trust.CLUSTER)
            .handler(
                initializer(
                    channel -> {
                      if (trust == Trust.CLUSTER) {
                        Supplier<SSLEngine> tls = () -> credentials.clusterClientTls(address);
                        authenticate(channel, address, tls, false, authenticated);
                      } else {
                        authenticated.complete(new NettyLink(loop, channel));
                      }
                    }));
    if (socket instanceof DomainSocketAddress) {
      bootstrap.channel(EpollDomainSocketChannel.class);
    } else {
      bootstrap.channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class);
    }
    return loop.outcome(bootstrap.connect(socket)).thenCompose(_ -> authenticated);
  }

  @Override
  public void metOtherBuild(Address node) {
    loop.host.otherBuild().complete(node);
  }

  @Override
  public long socketLimit() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  @Override
  public @Nullable SSLEngine serverTls() {
    return credentials.sqlTls();
  }

  private void authenticate(
      Channel channel,
      Address address,
      Supplier<SSLEngine> tls,
      boolean server,
      CompletableFuture<Link> result) {
    if (!address.isLoopback()) {
      channel.pipeline().addLast(NettyLink.tlsHandler(tls.get()));
    }
    channel.pipeline().addLast(new Handshake(loop, credentials, server, address.port(), result));
  }

  private static boolean hasUnixSocket(Address address, Trust trust) {
    return EPOLL && trust == Trust.CLUSTER && address.isLoopback();
  }

  /** An abstract name: it needs no file, and reaches exactly as far as loopback does. */
  private static DomainSocketAddress unixSocket(Address address) {
    return new DomainSocketAddress("\0reprise " + address);
  }

  private CompletableFuture<List<InetSocketAddress>> resolve(Address address) {
    return NetUtil.isValidIpV4Address(address.host())
        ? completedFuture(List.of(new InetSocketAddress(address.host(), address.port())))
        : loop.offload(() -> Names.resolve(address));
  }

  /** The system's own words, without the call and the address that Netty puts around them. */
  private static String reason(Throwable error) {
    return String.valueOf(Failure.unwrap(error).getMessage())
        .replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "")
        .replaceFirst(": \\S*/\\S+$", "");
  }

  private ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        var config = channel.config();
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        // Each transport has its own names for these, and ignores the other's.
        config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
        config.setOption(
            NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_IDLE_SECONDS);
        config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
        config.setOption(
            NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
            KEEPALIVE_INTERVAL_SECONDS);
        config.setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_PROBES);
        config.setOption(
            NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), KEEPALIVE_PROBES);
        config.setWriteBufferWaterMark(SEND_LIMIT);
        config.setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(1024, 2048, loop.input.length).maxMessagesPerRead(4));
        setUp.accept(channel);
      }
    };
  }
}
