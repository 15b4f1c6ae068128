package reprise.runtime;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.ByteReader;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;

/**
 * Answers {@link RpcClient}s. A handler's {@link Failure} reaches the caller. Any other error is a
 * bug: it stops the node, whose state can no longer be trusted.
 */
public final class RpcServer {
  /** The call number of a message that wants no reply. */
  static final long NO_REPLY = 0;

  /** A reply's status byte. Otherwise it is a failure's kind plus one. */
  static final int SUCCESS = 0;

  /** Every build gives these words, and callers know them. */
  static final String UNKNOWN = "the node does not know this request: check its role and version";

  /** A connection's first message, from a caller with a {@link Callee}. */
  static final Method<String, Done> EXPECT = Method.of("rpc.expect", Codec.STRING);

  private static final String MISTAKEN = "a host name or cluster.toml is wrong or out of date: ";

  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

  private final Env env;
  private final LargeAnswers largeAnswers;
  private final Int2ObjectMap<Handler<?, ?>> handlers = new Int2ObjectOpenHashMap<>();
  private final Set<String> identities = new LinkedHashSet<>();

  private record Handler<Q, R>(
      Method<Q, R> method,
      @Nullable ToLongFunction<Q> size,
      Function<Q, CompletableFuture<R>> work) {}

  public RpcServer(Env env) {
    this.env = env;
    largeAnswers = new LargeAnswers(env);
  }

  public <Q, R> RpcServer on(Method<Q, R> method, Function<Q, CompletableFuture<R>> work) {
    return add(new Handler<>(method, null, work));
  }

  /**
   * For a handler whose answers can be large. Its calls wait for room, and others overtake them.
   */
  public <Q, R> RpcServer onLarge(
      Method<Q, R> method, ToLongFunction<Q> size, Function<Q, CompletableFuture<R>> work) {
    return add(new Handler<>(method, size, work));
  }

  private RpcServer add(Handler<?, ?> handler) {
    if (handlers.put(handler.method.id(), handler) != null) {
      throw new IllegalStateException("two handlers for " + handler.method.name());
    }
    return this;
  }

  /** For a handler that answers at once. */
  public <Q, R> RpcServer answer(Method<Q, R> method, Function<Q, R> work) {
    return on(method, request -> CompletableFuture.completedFuture(work.apply(request)));
  }

  /** A caller that expects none of its identities finds it unreachable. */
  public RpcServer answerAs(String identity) {
    identities.add(identity);
    return this;
  }

  /** Whether a call reached another node than its {@link Callee}. */
  public static boolean isMistakenIdentity(Throwable error) {
    return Failure.describe(error).contains(MISTAKEN);
  }

  /** Whether a call that is meant for any build reached one that does not have it. */
  public static boolean isUnknownMethod(Throwable error) {
    return Failure.describe(error).equals(UNKNOWN);
  }

  public CompletableFuture<Done> listen(Address address) {
    return env.network().listen(address, Network.Trust.CLUSTER, Caller::new);
  }

  private final class Caller implements Link.Receiver {
    private final LargeAnswers.Queue large;
    private final Frames frames;
    private @Nullable Failure mistake;

    Caller(Link link) {
      large = largeAnswers.new Queue(link);
      frames = new Frames(env, link, true, this::dispatch, large::closed);
      link.receive(this);
    }

    @Override
    public void received(byte[] bytes, int offset, int length) {
      frames.received(bytes, offset, length);
    }

    @Override
    public void drained() {
      frames.drained();
      large.drained();
    }

    @Override
    public void closed() {
      frames.closed();
    }

    private void dispatch(ByteReader in) {
      long call = in.varint();
      int method = in.int32();
      Handler<?, ?> handler = handlers.get(method);
      if (method == EXPECT.id()) {
        expect(in.string());
      } else if (mistake != null) {
        fail(call, mistake);
      } else if (handler == null) {
        fail(call, Failure.failed(UNKNOWN));
      } else {
        run(handler, call, in);
      }
    }

    private void expect(String identity) {
      if (!identities.contains(identity)) {
        String own = identities.isEmpty() ? "another node" : String.join(", or ", identities);
        mistake = Failure.unreachable(MISTAKEN + "a call for " + identity + " reached " + own);
      }
    }

    private <Q, R> void run(Handler<Q, R> handler, long call, ByteReader in) {
      Q request;
      try {
        request = handler.method.request().reader().apply(in);
      } catch (Failure failure) {
        fail(call, failure);
        return;
      }
      if (handler.size == null) {
        reply(handler, call, request);
      } else {
        large.add(handler.size.applyAsLong(request), () -> reply(handler, call, request));
      }
    }

    private <Q, R> CompletableFuture<?> reply(Handler<Q, R> handler, long call, Q request) {
      CompletableFuture<R> result;
      try {
        result = handler.work.apply(request);
      } catch (Failure failure) {
        fail(call, failure);
        return Futures.done();
      }
      return result
          .thenAccept(
              reply -> {
                if (call != NO_REPLY) {
                  frames.send(
                      out ->
                          handler
                              .method
                              .reply()
                              .writer()
                              .accept(reply, out.varint(call).int8(SUCCESS)));
                }
              })
          .whenComplete(
              (_, error) -> {
                if (error != null) {
                  fail(call, Failure.unwrap(error));
                }
              });
    }

    private void fail(long call, Throwable error) {
      if (!(error instanceof Failure failure)) {
        Futures.crash(env, error);
      } else if (call == NO_REPLY) {
        LOG.debug("dropped a message: {}", failure.getMessage());
      } else {
        frames.send(
            out ->
                out.varint(call)
                    .int8(failure.kind.ordinal() + 1)
                    .string(Failure.describe(failure))
                    .int8(failure.code.ordinal()));
      }
    }
  }
}
