package reprise.runtime;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/**
 * Calls one {@link RpcServer}, and connects whenever it has to. A call sends its message once.
 * Those on one connection arrive in order, but an old connection's may arrive after a new one's. A
 * call that times out or loses its connection fails as {@link Failure.Kind#UNREACHABLE}.
 */
public final class RpcClient {
  public static final String OTHER_BUILD = "runs another build of Reprise";

  private static final Duration SWEEP = Duration.ofMillis(50);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /**
   * A connection that is this silent when a call times out is replaced. One that is still being
   * made is not: that takes several turns of both loops, so with a busy peer no new one would get
   * further.
   */
  private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Env env;
  private final Address address;
  private final @Nullable String identity;
  private @Nullable Connection connection;
  private long lastCall;

  private record Pending<R>(Method<?, R> method, CompletableFuture<R> reply, long deadline) {
    void complete(ByteReader in) {
      reply.complete(method.reply().reader().apply(in));
    }
  }

  public RpcClient(Env env, Address address) {
    this(env, address, null);
  }

  /** Any other node at that address is unreachable, and takes no call. */
  public RpcClient(Env env, Callee callee) {
    this(env, callee.address(), callee.identity());
  }

  private RpcClient(Env env, Address address, @Nullable String identity) {
    this.env = env;
    this.address = address;
    this.identity = identity;
  }

  public Address address() {
    return address;
  }

  public <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request, Duration timeout) {
    var reply = new CompletableFuture<R>();
    long call = ++lastCall;
    Connection current = connection();
    try {
      current.send(call, method, request);
      current.await(call, new Pending<>(method, reply, env.nanoTime() + timeout.toNanos()));
    } catch (Failure tooLarge) {
      reply.completeExceptionally(tooLarge);
    }
    return reply;
  }

  /**
   * Waits this long for a peer that is slow or cut off, and repeats the message if its connection
   * is lost meanwhile. It fails at once if the peer {@linkplain #isRefusal does not run}.
   */
  public <Q, R> CompletableFuture<R> callPatiently(
      Method<Q, R> method, Q request, Duration patience) {
    long deadline = env.nanoTime() + patience.toNanos();
    return call(method, request, patience)
        .exceptionallyCompose(
            error -> {
              Duration left = Duration.ofNanos(deadline - env.nanoTime()).minus(RETRY_PAUSE);
              return isSilence(error) && left.compareTo(RETRY_PAUSE) > 0
                  ? Futures.sleep(env, RETRY_PAUSE)
                      .thenCompose(_ -> callPatiently(method, request, left))
                  : CompletableFuture.failedFuture(error);
            });
  }

  /** Whether a call failed because nothing listens on the peer's port. */
  public static boolean isRefusal(Throwable error) {
    return Failure.is(Failure.Kind.UNREACHABLE, error)
        && Failure.describe(error).contains("onnection refused");
  }

  /** Whether a call reached a program that is not of this cluster, or has another secret. */
  public static boolean isStranger(Throwable error) {
    return Failure.describe(error).contains(": the other end ");
  }

  /** Whether a call failed in a way that says nothing about the peer. */
  public static boolean isSilence(Throwable error) {
    return Failure.is(Failure.Kind.UNREACHABLE, error)
        && !isRefusal(error)
        && !isStranger(error)
        && !Failure.describe(error).endsWith(OTHER_BUILD);
  }

  /** Sends a message that gets no reply, and may be lost. */
  public <Q> void tell(Method<Q, ?> method, Q request) {
    connection().send(RpcServer.NO_REPLY, method, request);
  }

  /** False while the peer is behind in reading what was sent. */
  public boolean writable() {
    return connection == null || connection.link == null || connection.link.writable();
  }

  /** Whether the peer has lately answered on the current connection, in time or not. */
  public boolean isInTouch() {
    return connection != null
        && connection.answered
        && env.nanoTime() - connection.lastHeard <= SILENCE_NANOS;
  }

  /** Fails the calls under way. A later call connects again. */
  public void close() {
    if (connection != null) {
      connection.drop("the connection was closed");
    }
  }

  private Connection connection() {
    if (connection == null) {
      connection = new Connection();
      if (identity != null) {
        connection.send(RpcServer.NO_REPLY, RpcServer.EXPECT, identity);
      }
      env.execute(connection::connect);
    }
    return connection;
  }

  private final class Connection {
    private final Long2ObjectLinkedOpenHashMap<Pending<?>> pending =
        new Long2ObjectLinkedOpenHashMap<>();
    private final List<byte[]> unsent = new ArrayList<>();
    private @Nullable Link link;
    private @Nullable Frames frames;
    private long lastHeard;
    private boolean answered;
    private boolean sweeping;
    private boolean dropped;

    void connect() {
      env.network()
          .connect(address, Network.Trust.CLUSTER)
          .whenComplete(
              (opened, error) -> {
                if (error != null) {
                  drop(Failure.describe(error));
                } else if (dropped) {
                  opened.close();
                } else {
                  start(opened);
                }
              });
    }

    private void start(Link opened) {
      var started =
          new Frames(env, opened, false, this::received, () -> drop("the connection was lost"));
      link = opened;
      lastHeard = env.nanoTime();
      frames = started;
      unsent.forEach(message -> started.send(out -> out.raw(message)));
      unsent.clear();
      opened.receive(started);
    }

    <Q> void send(long call, Method<Q, ?> method, Q request) {
      Consumer<ByteWriter> body =
          out -> method.request().writer().accept(request, out.varint(call).int32(method.id()));
      if (frames != null) {
        frames.send(body);
      } else {
        var out = new ByteWriter();
        body.accept(out);
        if (!Frames.fits(out.size())) {
          throw Frames.tooLarge();
        }
        unsent.add(out.toArray());
      }
    }

    void await(long call, Pending<?> waiting) {
      pending.put(call, waiting);
      keepSweeping();
    }

    private void received(ByteReader in) {
      lastHeard = env.nanoTime();
      answered = true;
      Pending<?> waiting = pending.remove(in.varint());
      int status = in.int8();
      if (waiting == null) {
        return;
      }
      if (status == RpcServer.SUCCESS) {
        waiting.complete(in);
      } else {
        waiting.reply.completeExceptionally(
            failure(waiting.method, Failure.Kind.values()[status - 1], in));
      }
    }

    /** Nodes wait for one of another build as for one that is down, until it is upgraded. */
    private Failure failure(Method<?, ?> method, Failure.Kind kind, ByteReader in) {
      String why = in.string();
      // Another build may send no code, or one that is new.
      int code = in.hasMore() ? in.int8() : 0;
      Failure.Code[] codes = Failure.Code.values();
      if (method.anyBuild() || !why.equals(RpcServer.UNKNOWN)) {
        return new Failure(kind, code < codes.length ? codes[code] : Failure.Code.NONE, why);
      }
      env.network().metOtherBuild(address);
      return Failure.unreachable(address + " " + OTHER_BUILD);
    }

    private void keepSweeping() {
      if (!sweeping && !pending.isEmpty()) {
        sweeping = true;
        env.schedule(SWEEP, this::sweep);
      }
    }

    private void sweep() {
      sweeping = false;
      long now = env.nanoTime();
      var expired = new ArrayList<Pending<?>>();
      pending.values().removeIf(waiting -> now - waiting.deadline >= 0 && expired.add(waiting));
      if (!expired.isEmpty()
          && pending.isEmpty()
          && link != null
          && now - lastHeard > SILENCE_NANOS) {
        drop("no answer in time");
      }
      fail(expired, "no answer in time");
      keepSweeping();
    }

    void drop(String why) {
      if (dropped) {
        return;
      }
      dropped = true;
      connection = null;
      if (link != null) {
        link.close();
      }
      var lost = new ArrayList<>(pending.values());
      pending.clear();
      fail(lost, why);
    }

    private void fail(List<Pending<?>> calls, String why) {
      calls.forEach(
          waiting ->
              waiting.reply.completeExceptionally(Failure.unreachable(address + ": " + why)));
    }
  }
}
