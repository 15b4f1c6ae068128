package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.Comparator;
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

/** Moves intermediates between planners. */
final class Shuffle {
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
  private final Address self;
  private final Spill spill;
  private final Map<Address, Peer> peers = new HashMap<>();

  Shuffle(Env env, Address self, Spill spill) {
    this.env = env;
    this.self = self;
    this.spill = spill;
  }

  /** Gives up the transfers with a planner, and those of the next moments. */
  Done avoid(Address planner) {
    peer(planner).avoid();
    return Done.DONE;
  }

  /** Empty if none of the holders gives it. */
  CompletableFuture<Optional<byte[]>> read(Name name, List<Address> holders) {
    CompletableFuture<Optional<byte[]>> found = completedFuture(Optional.empty());
    for (Address holder :
        holders.stream().sorted(Comparator.comparing(holder -> !holder.equals(self))).toList()) {
      found =
          found.thenCompose(blob -> blob.isPresent() ? completedFuture(blob) : read(name, holder));
    }
    return found;
  }

  private CompletableFuture<Optional<byte[]>> read(Name name, Address holder) {
    return holder.equals(self)
        ? spill.read(name)
        : TaskRun.orLost(peer(holder).call(PlannerCalls.READ, name));
  }

  CompletableFuture<Done> send(PlannerCalls.Copy copy, Address to) {
    return peer(to).call(PlannerCalls.COPY, copy);
  }

  private Peer peer(Address planner) {
    return peers.computeIfAbsent(planner, Peer::new);
  }
}
