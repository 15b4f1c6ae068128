package reprise.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Link;

/** TCP between machines. A partition delays data, and never drops or reorders it within a link. */
public final class SimNetwork {
  private static final long CONNECT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long RETRANSMIT_NANOS = Duration.ofMillis(100).toNanos();

  private record Route(Machine from, Machine to) {}

  private final Simulation sim;
  private final Set<Route> cut = new HashSet<>();
  private final List<SimLink> stalled = new ArrayList<>();

  /** The mean one-way delay. */
  private final long typicalNanos;

  SimNetwork(Simulation sim) {
    this.sim = sim;
    typicalNanos = sim.random.nextLong(20_000, 500_000);
  }

  /** Holds back what {@code from} sends to {@code to}, and leaves the other direction open. */
  public void cutOneWay(Machine from, Machine to) {
    if (!from.equals(to)) {
      cut.add(new Route(from, to));
    }
  }

  public void partition(Collection<Machine> side, Collection<Machine> otherSide) {
    for (Machine one : side) {
      for (Machine other : otherSide) {
        cutOneWay(one, other);
        cutOneWay(other, one);
      }
    }
  }

  /** Cuts a machine off from all that exist now. */
  public void isolate(Machine machine) {
    partition(List.of(machine), sim.machines());
  }

  /** Ends every partition. A link that was stalled for seconds may be reset. */
  public void heal() {
    cut.clear();
    retryStalled();
  }

  /** Ends the partitions that involve one machine. */
  public void heal(Machine machine) {
    cut.removeIf(route -> route.from.equals(machine) || route.to.equals(machine));
    retryStalled();
  }

  /** Breaks a machine's connections, losing some of the data in flight. */
  public void resetLinks(Machine machine) {
    List.copyOf(machine.process.links).forEach(SimLink::reset);
  }

  long latency() {
    return sim.jitter(typicalNanos);
  }

  boolean isOpen(Machine from, Machine to) {
    return to.powered && (cut.isEmpty() || !cut.contains(new Route(from, to)));
  }

  void stall(SimLink link) {
    stalled.add(link);
  }

  void retryStalled() {
    stalled.forEach(link -> sim.schedule(sim.jitter(RETRANSMIT_NANOS), null, link::retransmit));
    stalled.clear();
  }

  CompletableFuture<Link> connect(SimLoop client, Address address) {
    var attempt = new Attempt(client, address);
    sim.schedule(latency(), null, attempt::arrive);
    return attempt.result;
  }

  private final class Attempt {
    final CompletableFuture<Link> result = new CompletableFuture<>();
    private final SimLoop client;
    private final Address address;
    private final Env.Timer timeout;

    Attempt(SimLoop client, Address address) {
      this.client = client;
      this.address = address;
      timeout = sim.schedule(CONNECT_NANOS, client, () -> fail("timed out"));
    }

    void arrive() {
      Machine host = sim.find(address.host());
      if (result.isDone() || !client.process.alive) {
        return;
      }
      if (host != null
          && !(isOpen(client.process.machine, host) && isOpen(host, client.process.machine))) {
        sim.schedule(10 * RETRANSMIT_NANOS, null, this::arrive);
        return;
      }
      SimProcess.Listener listener =
          host != null && host.isUp() ? host.process.listeners.get(address.port()) : null;
      if (listener == null) {
        sim.schedule(latency(), client, () -> fail("connection refused"));
      } else {
        sim.schedule(0, listener.loop(), () -> accept(listener.loop(), listener.accepted()));
      }
    }

    private void accept(SimLoop server, Consumer<Link> listener) {
      if (result.isDone() || !client.process.alive) {
        return;
      }
      SimLink near = SimLink.between(sim, client, server);
      sim.schedule(
          latency(),
          client,
          () -> {
            timeout.cancel();
            if (!result.complete(near)) {
              near.close();
            }
          });
      listener.accept(near.peer());
    }

    private void fail(String why) {
      timeout.cancel();
      result.completeExceptionally(
          Failure.unreachable("cannot connect to " + address + ": " + why));
    }
  }
}
