package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.build.PlannerCalls.Name;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Method;
import reprise.runtime.RpcClient;

/** Bulk transfers with planners. Each fails soon after its planner falls silent. */
final class PlannerLinks {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Heartbeats have a connection of their own, so that a long queue of transfers is no silence. */
  private final class Peer {
    final RpcClient transfers;
    final RpcClient heartbeats;
    int waiting;
    boolean watching;
    long avoidUntil = env.nanoTime();

    Peer(Address address) {
      transfers = new RpcClient(env, address);
      heartbeats = new RpcClient(env, address);
    }

    <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request) {
      if (env.nanoTime() - avoidUntil < 0) {
        return failedFuture(Failure.unreachable("the planner has fallen silent"));
      }
      waiting++;
      watch();
      return transfers.call(method, request, TIMEOUT).whenComplete((_, _) -> waiting--);
    }

    void watch() {
      if (!watching && waiting > 0) {
        watching = true;
        heartbeats
            .call(PlannerCalls.CORES, Done.DONE, PlannerCalls.SILENCE)
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    avoid();
                  }
                  env.schedule(PlannerCalls.HEARTBEAT, this::watchAgain);
                });
      }
    }

    void avoid() {
      avoidUntil = env.nanoTime() + PlannerCalls.SILENCE.toNanos();
      transfers.close();
    }

    void watchAgain() {
      watching = false;
      watch();
    }
  }

  private final Env env;
  private final Map<Address, Peer> peers = new HashMap<>();

  PlannerLinks(Env env) {
    this.env = env;
  }

  /** Empty if the planner lacks it, or does not answer. */
  CompletableFuture<Optional<byte[]>> read(Name name, Address from) {
    return TaskRun.orLost(peer(from).call(PlannerCalls.READ, name));
  }

  CompletableFuture<Done> send(PlannerCalls.Copy copy, Address to) {
    return peer(to).call(PlannerCalls.COPY, copy);
  }

  /** Gives up the transfers with a planner, and those of the next moments. */
  Done avoid(Address planner) {
    peer(planner).avoid();
    return Done.DONE;
  }

  void close() {
    for (Peer peer : List.copyOf(peers.values())) {
      peer.transfers.close();
      peer.heartbeats.close();
    }
  }

  private Peer peer(Address planner) {
    return peers.computeIfAbsent(planner, Peer::new);
  }
}
