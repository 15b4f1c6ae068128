package reprise.postgres.order.merge;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.PublishedSegment;
import reprise.capture.block.BlockBuilder;
import reprise.host.Host;
import reprise.host.TestHosts;
import reprise.host.deploy.ClusterFolder;
import reprise.model.Hashes;
import reprise.model.Request;
import reprise.postgres.capture.lifecycle.LiveRun;
import reprise.postgres.capture.lifecycle.OrderingInput;
import reprise.postgres.capture.lifecycle.Production;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.WorkQueue;
import reprise.runtime.Progress;
import reprise.vault.TappedVault;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/**
 * The Java half of {@code bench/postgres-order}.
 *
 * <ul>
 *   <li>{@code save CLUSTER CAPTURE FILE} stops a capture, and saves its {@link OrderingInput}.
 *   <li>{@code order FILE ROUNDS} orders that, and prints each round's speed and a hash of its
 *       output.
 *   <li>{@code live FILE ROUNDS} does so as a planner does, and has another take over near the end.
 * </ul>
 */
public final class OrderingBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Set it to sample the live heap every so many batches, which makes the times useless. */
  private static final int HEAP_EVERY = Integer.getInteger("heaps", 0);

  /** Set it to order in segments of that many milliseconds. */
  private static final int SEGMENT_MILLIS = Integer.getInteger("segment", 0);

  /** Set it to go on from a checkpoint, each time after so many segments. */
  private static final int RELOADS = Integer.getInteger("reloads", 0);

  private final LongAdder requests = new LongAdder();
  private final LongAdder hash = new LongAdder();
  private final WorkQueue backlog = new WorkQueue(WorkQueue.ofThisMachine());
  private final Map<Long, Long> nanosBefore = new TreeMap<>();
  private final Map<String, Long> serialNanos = new TreeMap<>();
  private final StringBuilder heaps = new StringBuilder();
  private long batches;

  private OrderingBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments[0].equals("save")) {
      save(Path.of(arguments[1]), arguments[2], Path.of(arguments[3]));
      return;
    }
    Path file = Path.of(arguments[1]);
    OrderingInput whole = OrderingInput.read(file);
    try (var hosts = new TestHosts()) {
      var loop = new OffLoop(hosts.loop(Files.createTempDirectory(file.getParent(), "host")));
      OrderingInput input =
          SEGMENT_MILLIS == 0
              ? whole
              : whole.inSegments(loop, Duration.ofMillis(SEGMENT_MILLIS), Integer.MAX_VALUE);
      input.reloadingEvery(RELOADS == 0 ? Integer.MAX_VALUE : RELOADS);
      for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
        String result =
            arguments[0].equals("live")
                ? live(input, loop)
                : new OrderingBenchmark().time(input, loop);
        System.out.println(file.getFileName() + ": " + result);
      }
    }
  }

  private static void save(Path folder, String name, Path file) throws IOException {
    var settings = new ClusterFolder(folder).load();
    try (var host = new Host(folder.resolve("stops"), settings.credentials(null), Duration.ZERO)) {
      var loop = new OffLoop(host.startLoop("stops"));
      Vault vault = Vaults.connect(loop.env(), settings.cluster());
      var keepsStreams = new TappedVault(vault, (_, _, _) -> {});
      var source = new Production(loop.env(), settings.cluster(), keepsStreams);
      Manifest capture =
          loop.call(() -> new Captures(loop.env(), vault).stop(name, source, Progress.NONE));
      OrderingInput.of(loop, vault, capture).write(file);
    }
  }

  /**
   * The rate is that of the first planner's later half, when the compiler has done most of its
   * work.
   */
  private static String live(OrderingInput input, OffLoop loop) {
    LiveRun run = input.live(loop, Duration.ofMillis(Integer.getInteger("roundTrip", 0)));
    int lost = run.size() - 2;
    long processorBefore = processorNanos();
    run.orderUpTo(lost);
    double processor = processorNanos() - processorBefore;
    long read = run.bytesRead.sum();
    List<PublishedSegment> segments = run.published();
    long count = segments.getLast().last();
    long later = count - segments.get(lost / 2 - 1).last();
    long millis = run.steps.stream().skip(lost / 2).mapToLong(it -> it.took().toMillis()).sum();
    run.orderUpTo(run.size());
    return "%d requests, %d a second in the later half, %.1f µs and %d bytes read for each. Output %s. Milliseconds for each manifest: %s"
        .formatted(
            count,
            1000 * later / millis,
            processor / 1e3 / count,
            read / count,
            run.stream(),
            run.steps.stream()
                .map(it -> it.manifest() + ":" + it.took().toMillis())
                .collect(joining(" ")));
  }

  private String time(OrderingInput input, OffLoop loop) {
    double window = input.window(loop).toMillis() / 1e3;
    for (long thread : THREADS.getAllThreadIds()) {
      nanosBefore.put(thread, THREADS.getThreadCpuTime(thread));
    }
    long processorBefore = processorNanos();
    long collectingBefore = collectingMillis();
    long began = System.nanoTime();
    OrderingInput.Findings found = input.run(loop, this::take, backlog::await);
    backlog.await();
    double seconds = (System.nanoTime() - began) / 1e9;
    double processor = processorNanos() - processorBefore;
    long count = requests.sum();
    return "%d requests in %.2f s, %.0f a second, %.1f times production's pace. µs a request: %.1f in all, %s. Pauses %.2f s. Output %016x%s%s"
        .formatted(
            count,
            seconds,
            count / seconds,
            window / seconds,
            processor / 1e3 / count,
            serialNanos.entrySet().stream()
                .map(it -> "%.1f %s".formatted(it.getValue() / 1e3 / count, it.getKey()))
                .collect(joining(", ")),
            (collectingMillis() - collectingBefore) / 1e3,
            Hashes.of(hash.sum(), Hashes.of(String.join("\n", found.lines()))),
            describeSegments(found.segments()),
            heaps.isEmpty() ? "" : ". Live MiB:" + heaps);
  }

  private static String describeSegments(List<OrderingInput.Published> segments) {
    return segments.isEmpty()
        ? ""
        : segments.stream()
            .map(
                it ->
                    "%d/%d%s"
                        .formatted(
                            it.took().toMillis(), it.lag().toMillis(), describe(it.checkpoint())))
            .collect(
                joining(
                    " ", ". Milliseconds that each segment took, and is behind its seam: ", ""));
  }

  private static String describe(OrderingInput.Checkpoint saved) {
    return saved == null
        ? ""
        : " (checkpoint of %d KiB, written in %d and read in %d)"
            .formatted(saved.bytes() >> 10, saved.writing().toMillis(), saved.reading().toMillis());
  }

  /** Encodes a batch on another thread, as a stop does. */
  private void take(Supplier<List<Request>> batch) {
    noteSerialThreads();
    if (HEAP_EVERY > 0 && ++batches % HEAP_EVERY == 0) {
      System.gc();
      heaps.append(
          " " + (ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20));
    }
    backlog.add(
        earlier ->
            CompletableFuture.allOf(
                earlier, CompletableFuture.runAsync(() -> encode(batch.get()))));
  }

  private void encode(List<Request> batch) {
    var block = new BlockBuilder();
    batch.forEach(block::add);
    requests.add(batch.size());
    hash.add(Hashes.of(block.finish().bytes()));
  }

  /** The stages' threads end with the pass, so each batch notes their times. */
  private void noteSerialThreads() {
    for (var thread : THREADS.getThreadInfo(THREADS.getAllThreadIds())) {
      if (thread != null && thread.getThreadName().matches("main|stamping|indexing")) {
        long nanos = THREADS.getThreadCpuTime(thread.getThreadId());
        serialNanos.merge(
            thread.getThreadName().replace("main", "merging"),
            nanos - nanosBefore.getOrDefault(thread.getThreadId(), 0L),
            Math::max);
      }
    }
  }

  private static long processorNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long collectingMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
