package reprise.plan.stages;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.BlockInfo;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.block.Block;
import reprise.capture.block.BlockReader;
import reprise.host.Host;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.model.Request;
import reprise.plan.build.Planning;
import reprise.plan.format.Chunks;
import reprise.plan.format.Plan;
import reprise.plan.input.BlockFetch;
import reprise.plan.input.MergedBlocks;
import reprise.plan.input.Ranks;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/**
 * Times the planning of a capture on a running cluster against just reading and decoding it, and
 * then, on one core, against {@link BackwardScans}. {@code tools/plan-benchmark} runs it.
 */
final class PlanBenchmark {
  private static final int ROUNDS = 3;

  private final Env env;
  private final Cluster cluster;
  private final Vault vault;
  private final Captures captures;
  private final Manifest capture;
  private final List<BlockInfo> blocks;

  private PlanBenchmark(Env env, Cluster cluster, String name) {
    this.env = env;
    this.cluster = cluster;
    vault = await(() -> completedFuture(Vaults.connect(env, cluster)));
    captures = new Captures(env, vault);
    capture = await(() -> captures.requireComplete(name));
    blocks = await(() -> captures.blocks(capture));
  }

  /** Takes the cluster folder, the capture's name and the seconds that a baseline run may take. */
  public static void main(String[] arguments) {
    Deployment deployment = new ClusterFolder(Path.of(arguments[0])).load();
    Path folder = deployment.folder().path().resolve("commands");
    try (var host = new Host(folder, deployment.credentials(null), Duration.ZERO)) {
      var benchmark =
          new PlanBenchmark(host.startLoop("bench"), deployment.cluster(), arguments[1]);
      benchmark.againstReading();
      benchmark.againstBackwardScans(Double.parseDouble(arguments[2]));
    }
  }

  private void againstReading() {
    for (int round = 0; round < ROUNDS; round++) {
      long start = System.nanoTime();
      await(
          () ->
              Futures.forEach(
                  blocks, 2 * Runtime.getRuntime().availableProcessors(), this::decode));
      double reading = secondsSince(start);
      start = System.nanoTime();
      Plan plan =
          await(
              () ->
                  Planning.build(
                      env, cluster, vault, capture, Planning.Options.DEFAULT, Progress.NONE));
      double planning = secondsSince(start);
      System.out.printf(
          "%,d requests: read and decode %.2f s, plan %.2f s (%.1f times as long)%n",
          plan.requests(), reading, planning, planning / reading);
    }
  }

  private CompletableFuture<List<Request>> decode(BlockInfo block) {
    return captures
        .readBlock(capture.folder(), block.key())
        .thenCompose(bytes -> env.offload(() -> Block.decode(bytes)));
  }

  /** Grows a prefix of the capture until the baseline, which is nearly cubic, takes its limit. */
  private void againstBackwardScans(double limitSeconds) {
    var ranks = new Ranks(blocks);
    double seconds = 0;
    for (int size = 20_000; size <= ranks.requests() && seconds < 0.9 * limitSeconds; ) {
      Ranks.Slice slice = ranks.slice(1, size);
      List<BlockReader> prefix =
          await(
              () -> BlockFetch.of(captures, capture.folder(), slice, BlockReader.Need.EVERYTHING));
      var baseline = new BackwardScans();
      MergedBlocks.visit(
          slice,
          prefix,
          (block, _, _) -> {
            List<Request> requests = block.requests();
            return (_, index) -> baseline.add(requests.get(index));
          });
      long start = System.nanoTime();
      BackwardScans.Counts counts = baseline.run(size);
      seconds = secondsSince(start);
      start = System.nanoTime();
      long edges = planOnThisThread(slice, prefix);
      double planning = secondsSince(start);
      System.out.printf(
          "%,d requests on one core: backward scans %.1f s (%,d edges, reduced to %,d),"
              + " planner %.3f s (%,d edges): %.0f times faster%n",
          size, seconds, counts.generated(), counts.kept(), planning, edges, seconds / planning);
      size = (int) (size * Math.min(Math.sqrt(2), Math.cbrt(limitSeconds / seconds)));
    }
  }

  /** Every stage, from blocks to pages. The baseline is spared the decoding and the pages. */
  private static long planOnThisThread(Ranks.Slice slice, List<BlockReader> blocks) {
    var job =
        new StageJob("", "", new Chunks(slice.last(), 1), 1, Plan.Granularity.ROW, false, false);
    Task.Output ordered = ChunkOrder.run(job, 0, slice, blocks);
    byte[] stamps = ordered.work().get(new Task.Id(Stage.SCAN, 0));
    Task.Output scanned = ChunkScan.run(job, 0, ordered.result().survey(), stamps);
    byte[] edges = scanned.work().get(new Task.Id(Stage.SESSIONS, 0));
    Task.Output kept = SessionSeam.run(job, 0, List.of(edges));
    return ChunkLayout.run(job, 0, slice, blocks, List.copyOf(kept.work().values()))
        .result()
        .laidOut()
        .edges();
  }

  private <T> T await(Supplier<CompletableFuture<T>> work) {
    return Futures.done().thenComposeAsync(_ -> work.get(), env).join();
  }

  private static double secondsSince(long start) {
    return (System.nanoTime() - start) / 1e9;
  }
}
