package reprise.host;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Link;

/** A socket. What one turn of the loop sends on it goes out in one system call. */
final class NettyLink extends ChannelInboundHandlerAdapter implements Link {
  private static final Logger LOG = LoggerFactory.getLogger(NettyLink.class);
  private static final int BATCH_BYTES = 128 << 10;

  /** How long a closed link keeps trying to send the rest to a peer that does not read. */
  private static final int LINGER_SECONDS = 60;

  /** As long as PostgreSQL waits for a login. Netty's own limit is 10 s. */
  private static final int TLS_HANDSHAKE_SECONDS = 60;

  private final Channel channel;
  private final ArrayDeque<ByteBuf> undelivered = new ArrayDeque<>(1);
  private Loop loop;
  private @Nullable Receiver receiver;
  private @Nullable ByteBuf batch;
  private boolean reading = true;
  private boolean flushDue;
  private boolean closed;
  private boolean closeTold;
  private boolean outputShut;

  NettyLink(Loop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
    channel.config().setAutoRead(false);
    channel.pipeline().addLast(this);
  }

  @Override
  public void receive(Receiver next) {
    receiver = next;
    channel.config().setAutoRead(reading);
    if (closed || !undelivered.isEmpty()) {
      loop.execute(this::catchUp);
    }
  }

  @Override
  public void send(byte[] bytes, int offset, int length) {
    if (closed || outputShut) {
      return;
    }
    for (int sent = 0; sent < length; ) {
      if (batch == null) {
        batch = channel.alloc().ioBuffer(Math.clamp(length - sent, 512, BATCH_BYTES));
      }
      int part = Math.min(length - sent, BATCH_BYTES - batch.writerIndex());
      batch.writeBytes(bytes, offset + sent, part);
      sent += part;
      if (batch.writerIndex() == BATCH_BYTES) {
        handOverBatch();
      }
    }
    if (!flushDue) {
      flushDue = true;
      loop.flushAfterTurn(this);
    }
  }

  void flush() {
    flushDue = false;
    handOverBatch();
    channel.flush();
  }

  private void handOverBatch() {
    ByteBuf full = batch;
    batch = null;
    if (full != null) {
      channel.write(full, channel.voidPromise());
    }
  }

  @Override
  public boolean writable() {
    return closed || channel.isWritable();
  }

  @Override
  public void limitUnsent(int bytes) {
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(bytes / 2, bytes));
  }

  @Override
  public void reading(boolean on) {
    reading = on;
    channel.config().setAutoRead(on && receiver != null);
  }

  @Override
  public CompletableFuture<Done> startTls(SSLEngine engine, byte[] received) {
    flush();
    var tls = tlsHandler(engine);
    channel.pipeline().addFirst(tls);
    if (received.length > 0) {
      channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(received));
    }
    return loop.outcome(tls.handshakeFuture());
  }

  static SslHandler tlsHandler(SSLEngine engine) {
    var tls = new SslHandler(engine);
    tls.setHandshakeTimeout(TLS_HANDSHAKE_SECONDS, SECONDS);
    return tls;
  }

  /** Each step goes through the loop's queue, behind whatever the link still has waiting there. */
  @Override
  public void moveTo(Env target, Runnable arrived) {
    Runnable join =
        () -> {
          if (channel.isActive()) {
            var next = (Loop) target;
            loop = next;
            next.netty().register(channel).addListener(_ -> next.execute(arrived));
          } else {
            closed = true;
            catchUp();
            target.execute(arrived);
          }
        };
    loop.execute(
        () -> {
          flush();
          channel.deregister().addListener(_ -> loop.execute(join));
        });
  }

  @Override
  public boolean isLoopback() {
    return channel.remoteAddress() instanceof InetSocketAddress peer
        && peer.getAddress().isLoopbackAddress();
  }

  @Override
  public Optional<Address> peerAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress peer
        ? Optional.of(new Address(peer.getAddress().getHostAddress(), peer.getPort()))
        : Optional.empty();
  }

  @Override
  public void allowHalfClose() {
    if (channel.isActive()) {
      channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }
  }

  @Override
  public void shutdownOutput() {
    if (!closed && !outputShut) {
      outputShut = true;
      handOverBatch();
      channel
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
    }
  }

  @Override
  public void close() {
    while (!undelivered.isEmpty()) {
      undelivered.remove().release();
    }
    if (!closed) {
      closed = true;
      handOverBatch();
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      Future<?> linger = loop.netty().schedule(() -> channel.close(), LINGER_SECONDS, SECONDS);
      channel.closeFuture().addListener(_ -> linger.cancel(false));
      loop.execute(this::catchUp);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    if (closed) {
      bytes.release();
    } else {
      undelivered.add(bytes);
      loop.guard(this::deliver);
    }
  }

  private void deliver() {
    while (receiver != null && !undelivered.isEmpty()) {
      ByteBuf bytes = undelivered.element();
      int length = Math.min(bytes.readableBytes(), loop.input.length);
      bytes.readBytes(loop.input, 0, length);
      if (!bytes.isReadable()) {
        undelivered.remove().release();
      }
      receiver.received(loop.input, 0, length);
    }
  }

  private void catchUp() {
    deliver();
    if (closed && receiver != null && !closeTold) {
      closeTold = true;
      receiver.closed();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      loop.execute(
          () -> {
            if (receiver != null && !closed && channel.isWritable()) {
              receiver.drained();
            }
          });
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      loop.execute(
          () -> {
            if (receiver != null && !closed) {
              receiver.inputEnded();
            }
          });
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closed = true;
    loop.execute(this::catchUp);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    LOG.debug("closing the link to {}: {}", channel.remoteAddress(), error.toString());
    channel.close();
  }
}
