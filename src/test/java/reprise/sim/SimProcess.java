package reprise.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import reprise.runtime.Link;
import reprise.runtime.Metrics;

/** One start of a machine, and what its loops share. */
final class SimProcess implements Metrics {
  final Machine machine;
  long nanoOrigin;
  final Map<Integer, Listener> listeners = new HashMap<>();
  final Set<SimLink> links = new LinkedHashSet<>();

  /** The first is the one that boots. */
  final List<SimLoop> loops = new ArrayList<>();

  boolean alive = true;
  boolean paused;

  /** The loop whose task is running now, if it is one of these. */
  SimLoop running;

  private final Map<String, List<LongSupplier>> metrics = new HashMap<>();
  private final Map<String, LongAdder> events = new HashMap<>();

  record Listener(SimLoop loop, Consumer<Link> accepted) {}

  SimProcess(Simulation sim, Machine machine) {
    this.machine = machine;
    nanoOrigin = sim.random.nextLong(-1L << 50, 1L << 50);
    loops.add(new SimLoop(sim, this));
  }

  void resume() {
    paused = false;
    loops.forEach(SimLoop::resume);
  }

  void end(boolean silently) {
    alive = false;
    loops.forEach(SimLoop::end);
    List.copyOf(links).forEach(link -> link.abandon(silently));
  }

  long metric(String name) {
    Objects.requireNonNull(metrics.get(name), () -> "no metric named " + name);
    return sum(name);
  }

  /** Zero for a metric that it does not have. */
  long sum(String name) {
    return metrics.getOrDefault(name, List.of()).stream().mapToLong(LongSupplier::getAsLong).sum();
  }

  @Override
  public void counter(String name, String help, LongSupplier value) {
    gauge(name, help, value);
  }

  @Override
  public LongAdder events(String name, String help) {
    return events.computeIfAbsent(
        name,
        _ -> {
          var count = new LongAdder();
          counter(name, help, count::sum);
          return count;
        });
  }

  @Override
  public void gauge(String name, String help, LongSupplier value) {
    metrics.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }
}
