package reprise.vault;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Callee;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/** A recorder as its callers see it. One that is down gets only pings, so nothing piles up. */
final class Remote {
  static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final long PING_PAUSE_NANOS = Duration.ofMillis(50).toNanos();
  private static final long SILENT_NANOS = Duration.ofMillis(400).toNanos();
  private static final long AVOID_NANOS = Duration.ofSeconds(3).toNanos();

  /** A call may take this many times the allowed silence while other calls are answered. */
  private static final int BUSY_FACTOR = 10;

  final String name;
  private final Env env;
  private final RpcClient rpc;
  private @Nullable Failure down;
  private boolean pinging;
  private long nextPing;
  private long avoidUntil;
  private long lastHeard;

  /** When the first ping went out that nothing from the recorder has followed. */
  private @Nullable Long silentSince;

  /** Bytes sent to it that the other two have confirmed already. */
  long laggingBytes;

  Remote(Env env, Node node) {
    this.env = env;
    name = node.name();
    rpc = new RpcClient(env, new Callee(node.control(), name));
    nextPing = avoidUntil = lastHeard = env.nanoTime();
  }

  static List<Remote> all(Env env, Cluster cluster) {
    List<Node> nodes = cluster.nodes(Node.Role.RECORDER);
    if (nodes.size() != Protocol.RECORDERS) {
      throw Failure.badInput("a cluster needs exactly 3 recorders, and this has " + nodes.size());
    }
    return nodes.stream().map(node -> new Remote(env, node)).toList();
  }

  /** Round robin from {@code first}, with those that were lately slow or down at the end. */
  static List<Remote> inTurn(List<Remote> remotes, int first) {
    var order = new ArrayList<>(remotes);
    Collections.rotate(order, -first);
    long now = remotes.getFirst().env.nanoTime();
    order.sort(Comparator.comparing(remote -> !remote.isHealthy(now)));
    return order;
  }

  boolean isSilent() {
    return silentSince != null && env.nanoTime() - silentSince > SILENT_NANOS;
  }

  private boolean isHealthy(long now) {
    return down == null && now - avoidUntil >= 0;
  }

  <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request) {
    return call(method, request, TIMEOUT);
  }

  <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request, Duration timeout) {
    if (down != null) {
      ping();
      return failedFuture(down);
    }
    return rpc.call(method, request, timeout)
        .whenComplete(
            (_, error) -> {
              if (error != null && Failure.is(Failure.Kind.UNREACHABLE, error)) {
                suspect();
              } else {
                lastHeard = env.nanoTime();
                silentSince = null;
              }
            });
  }

  /** Runs {@code overdue} if the recorder falls silent, or takes very long, over a new call. */
  void watch(CompletableFuture<?> call, Duration silence, Runnable overdue) {
    watch(call, silence, BUSY_FACTOR, overdue);
  }

  private void watch(CompletableFuture<?> call, Duration silence, int turns, Runnable overdue) {
    if (call.isDone()) {
      return;
    }
    long heard = lastHeard;
    long start = env.nanoTime();
    Env.Timer timer =
        env.schedule(
            silence,
            () -> {
              // After a stall of this loop, the answer may be waiting in the socket.
              boolean stalled = env.nanoTime() - start > silence.toNanos() * 5 / 4;
              if ((lastHeard != heard || stalled) && turns > 1) {
                watch(call, silence, turns - 1, overdue);
              } else {
                suspect();
                overdue.run();
              }
            });
    call.whenComplete((_, _) -> timer.cancel());
  }

  private void suspect() {
    avoidUntil = env.nanoTime() + AVOID_NANOS;
    ping();
  }

  private void ping() {
    if (pinging || env.nanoTime() - nextPing < 0) {
      return;
    }
    pinging = true;
    silentSince = requireNonNullElse(silentSince, env.nanoTime());
    long heard = lastHeard;
    rpc.call(Protocol.PING, Done.DONE, PING_TIMEOUT)
        .whenComplete(
            (_, error) -> {
              pinging = false;
              silentSince = error == null ? null : silentSince;
              nextPing = env.nanoTime() + PING_PAUSE_NANOS;
              down =
                  error == null || lastHeard != heard
                      ? null
                      : Failure.unreachable(Failure.describe(error));
            });
  }
}
