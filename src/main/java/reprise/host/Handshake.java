package reprise.host;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.runtime.Link;

/**
 * Both ends of a link prove that they know the cluster's secret, without sending it. Each sends the
 * protocol's version and a nonce, then an HMAC of its role, the server's port and both nonces. The
 * role stops a proof from being reflected, and the port from being relayed to another node.
 */
final class Handshake extends ByteToMessageDecoder {
  private static final int PROTOCOL = 0x52505201;
  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;

  /** A server waits longer, since a client may be one of hundreds that are starting. */
  private static final int SERVER_SECONDS = 30;

  private final Loop loop;
  private final Credentials credentials;
  private final boolean server;
  private final int port;
  private final CompletableFuture<Link> result;
  private final byte[] nonce = Secrets.bytes(NONCE_BYTES);
  private final byte[] peerNonce = new byte[NONCE_BYTES];
  private boolean greeted;

  Handshake(
      Loop loop,
      Credentials credentials,
      boolean server,
      int port,
      CompletableFuture<Link> result) {
    this.loop = loop;
    this.credentials = credentials;
    this.server = server;
    this.port = port;
    this.result = result;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    int seconds = server ? SERVER_SECONDS : NettyNetwork.CONNECT_SECONDS;
    Future<?> timeout =
        context.executor().schedule(() -> fail(context, "no answer in time"), seconds, SECONDS);
    result.whenComplete((_, _) -> timeout.cancel(false));
    send(context, new ByteWriter().int32(PROTOCOL).raw(nonce).toArray());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (result.isDone()) {
      in.skipBytes(in.readableBytes());
    } else if (!greeted && in.readableBytes() >= Integer.BYTES + NONCE_BYTES) {
      greeted = true;
      if (in.readInt() == PROTOCOL) {
        in.readBytes(peerNonce);
        send(context, proof(server, nonce, peerNonce));
      } else {
        fail(context, "the other end is not this version of Reprise");
      }
    } else if (greeted && in.readableBytes() >= PROOF_BYTES) {
      var proof = new byte[PROOF_BYTES];
      in.readBytes(proof);
      if (MessageDigest.isEqual(proof, proof(!server, peerNonce, nonce))) {
        var link = new NettyLink(loop, context.channel());
        context.pipeline().remove(this);
        loop.guard(() -> result.complete(link));
      } else {
        fail(context, "the other end has another cluster's secret");
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(context, "the connection was closed before it was authenticated");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    fail(context, String.valueOf(error.getMessage()));
  }

  private byte[] proof(boolean ofServer, byte[] first, byte[] second) {
    return credentials.sign(
        new ByteWriter().bool(ofServer).int32(port).raw(first).raw(second).toArray());
  }

  private static void send(ChannelHandlerContext context, byte[] bytes) {
    context.writeAndFlush(Unpooled.wrappedBuffer(bytes));
  }

  private void fail(ChannelHandlerContext context, String why) {
    loop.guard(() -> result.completeExceptionally(Failure.unreachable(why)));
    context.close();
  }
}
