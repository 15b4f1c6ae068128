package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.plan.build.PlannerCalls.Intermediate;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.RpcClient;

/** Fetches intermediates from the planners that made them. */
final class Shuffle {
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  /** Heartbeats have a connection of their own, so that a long queue of reads is no silence. */
  private final class Peer {
    final RpcClient reads;
    final RpcClient heartbeats;
    int waiting;
    boolean watching;
    long avoidUntil = env.nanoTime();

    Peer(Address address) {
      reads = new RpcClient(env, address);
      heartbeats = new RpcClient(env, address);
    }

    CompletableFuture<Optional<byte[]>> read(Intermediate name) {
      if (env.nanoTime() - avoidUntil < 0) {
        return completedFuture(Optional.empty());
      }
      waiting++;
      watch();
      return TaskRun.orLost(reads.call(PlannerCalls.READ, name, READ_TIMEOUT))
          .whenComplete((_, _) -> waiting--);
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
      reads.close();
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

  /** Gives up the reads from a planner, and those of the next moments. */
  Done avoid(Address planner) {
    peers.computeIfAbsent(planner, Peer::new).avoid();
    return Done.DONE;
  }

  /** Empty if none of the holders gives it. */
  CompletableFuture<Optional<byte[]>> read(Intermediate name, List<Address> holders) {
    CompletableFuture<Optional<byte[]>> found = completedFuture(Optional.empty());
    for (Address holder : holders) {
      found =
          found.thenCompose(blob -> blob.isPresent() ? completedFuture(blob) : read(name, holder));
    }
    return found;
  }

  private CompletableFuture<Optional<byte[]>> read(Intermediate name, Address holder) {
    return holder.equals(self)
        ? spill.read(name)
        : peers.computeIfAbsent(holder, Peer::new).read(name);
  }
}
