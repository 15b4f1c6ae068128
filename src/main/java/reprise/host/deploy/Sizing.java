package reprise.host.deploy;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.runtime.Node;
import reprise.runtime.Shape;

/**
 * Shares one machine among the nodes on it.
 *
 * @param neighbours every node on the machine
 * @param postgres whether the cluster is in front of PostgreSQL
 */
public record Sizing(List<Node> neighbours, int cores, long memoryMib, boolean postgres) {
  /** A fixed young generation stays in memory that is already mapped, and is collected seldom. */
  private static final int YOUNG_MIB = 512;

  /**
   * Each of a side's gateways wants a core, beside the store's six loops and their disk threads.
   */
  private static final int CORES_PER_GATEWAY = 5;

  private static final int MOST_GATEWAYS = 6;

  /** Heaps may take this share of the machine. The rest is for the JVMs and the page cache. */
  private static final double HEAP_SHARE = 0.75;

  /** From this many on, agents save memory at some cost in speed. */
  private static final int MANY_AGENTS = 32;

  private static final int POLL_MICROS = 500;

  /** A replay's loops must stay awake through two syncs. See journal/store-critical-path.md. */
  private static final int TEST_STORE_POLL_MICROS = 2000;

  /**
   * A gateway's callbacks all lead into the same large methods, which would be compiled into each.
   * See journal/recording-floor.md and journal/lateness.md.
   */
  private static final List<String> SMALL_COMPILATIONS =
      List.of("-XX:FreqInlineSize=60", "-XX:InlineSmallCode=600", "-XX:MaxInlineLevel=5");

  /**
   * A role's heap, in MiB.
   *
   * @param each what one node gets on a large machine
   * @param together what all on one machine get at most
   * @param least what one gets however small the machine, since roles seldom peak at once
   */
  private record Heap(int each, int together, int least) {
    static Heap of(Node.Role role) {
      return switch (role) {
        case GATEWAY -> new Heap(4096, 32_768, 512);
        case STORE -> new Heap(8192, 65_536, 1024);
        case RECORDER -> new Heap(2048, 6144, 512);
        case PLANNER -> new Heap(8192, 8192, 384);
        case AGENT -> new Heap(2048, 24_576, 128);
      };
    }
  }

  public static Sizing ofThisMachine(Settings settings, Node node) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new Sizing(
        settings.nodes().stream().filter(other -> other.host().equals(node.host())).toList(),
        Runtime.getRuntime().availableProcessors(),
        system.getTotalMemorySize() >> 20,
        !settings.servers().isEmpty());
  }

  /** How many gateways production's store gets on this machine, unless it is told. */
  static int defaultGateways() {
    int cores = Runtime.getRuntime().availableProcessors();
    return Math.clamp(cores / CORES_PER_GATEWAY, Shape.DEFAULT.gateways(), MOST_GATEWAYS);
  }

  public List<String> jvmFlags(NodeSettings entry) {
    Node.Role role = entry.node().role();
    var flags = new ArrayList<String>();
    int heapMib = entry.heapMib().orElse(heapMib(role));
    flags.add("-Xmx" + heapMib + "m");
    flags.add("-Xms32m");
    flags.add("-XX:+UseCompactObjectHeaders");
    if (NodeProcesses.LINUX && role != Node.Role.RECORDER && role != Node.Role.AGENT) {
      flags.add("-XX:+UseTransparentHugePages");
    }
    if (postgres && (role == Node.Role.GATEWAY || role == Node.Role.AGENT)) {
      flags.addAll(SMALL_COMPILATIONS);
    }
    // Keeps start-up code out of the compilers' queues. See journal/compiling-later.md.
    // But a paced replay would fall behind meanwhile. See journal/start-of-a-paced-run.md.
    if (!postgres || role != Node.Role.GATEWAY) {
      flags.add("-XX:CompileThresholdScaling=5");
    }
    flags.addAll(
        switch (role) {
          case GATEWAY, STORE -> serving(heapMib, entry.node().side());
          case RECORDER -> recording(heapMib);
          case PLANNER -> throughput(role);
          case AGENT -> count(role) < MANY_AGENTS ? throughput(role) : frugal();
        });
    return flags;
  }

  /**
   * Polling cuts a round trip between loops from 37 to 78 µs to 16, for a core each while they are
   * busy. That serves a replay's commits and the store's clients. It is off on a crowded machine,
   * and beside PostgreSQL, whose answers take so long that a loop mostly spins. Set {@code
   * poll_micros} there if the node has cores of its own. See journal/waking-the-loop.md and
   * journal/cost-of-a-replayed-request.md.
   */
  public int pollMicros(NodeSettings entry) {
    Node.Role role = entry.node().role();
    boolean pays =
        ((role == Node.Role.GATEWAY && !postgres) || role == Node.Role.STORE)
            && hasSpareCores(entry.node().side());
    boolean replays = role == Node.Role.STORE && entry.node().side() == Node.Side.TEST;
    int micros = replays ? TEST_STORE_POLL_MICROS : POLL_MICROS;
    return entry.pollMicros().orElse(pays ? micros : 0);
  }

  int heapMib(Node.Role role) {
    long wanted = neighbours.stream().mapToLong(node -> wantedMib(node.role())).sum();
    double scale = Math.min(1, memoryMib * HEAP_SHARE / wanted);
    double shared = wantedMib(role) * scale;
    // Planning has the machine to itself for a while, so planners keep a third of it.
    double kept = role == Node.Role.PLANNER ? memoryMib / 3.0 / count(role) : 0;
    return (int) Math.max(Heap.of(role).least, Math.min(wantedMib(role), Math.max(shared, kept)));
  }

  private int wantedMib(Node.Role role) {
    Heap heap = Heap.of(role);
    return Math.min(heap.each, heap.together / count(role));
  }

  /** The sides are seldom busy together, and an idle loop does not poll. */
  private boolean hasSpareCores(Node.@Nullable Side side) {
    return cores >= 2 * neighbours.stream().filter(node -> node.side() == side).count();
  }

  private int count(Node.Role role) {
    return (int) neighbours.stream().filter(node -> node.role() == role).count();
  }

  /** The other nodes wait during a pause, so it may use their cores. A replay waits altogether. */
  private List<String> serving(int heapMib, Node.@Nullable Side side) {
    int youngMib = Math.min(YOUNG_MIB, heapMib / 4);
    var flags = new ArrayList<>(List.of("-XX:+UseG1GC", "-Xmn" + youngMib + "m"));
    flags.add("-Xms" + 2 * youngMib + "m");
    int threads = side == Node.Side.TEST ? cores : cores / 4;
    flags.add("-XX:ParallelGCThreads=" + Math.clamp(threads, Math.min(cores, 2), 8));
    return flags;
  }

  /** Its garbage is blobs that are passing through, so a larger young generation gains nothing. */
  private List<String> recording(int heapMib) {
    var flags = new ArrayList<>(throughput(Node.Role.RECORDER));
    flags.add("-XX:MaxNewSize=" + heapMib / 8 + "m");
    return flags;
  }

  private List<String> throughput(Node.Role role) {
    int threads = Math.clamp(cores / count(role), 1, role == Node.Role.PLANNER ? 16 : 4);
    return List.of("-XX:+UseG1GC", "-XX:ParallelGCThreads=" + threads);
  }

  private static List<String> frugal() {
    return List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1");
  }
}
