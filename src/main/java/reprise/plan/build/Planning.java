package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.BlockInfo;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.Segments;
import reprise.model.Failure;
import reprise.plan.format.Chunks;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.Step;
import reprise.plan.input.Ranks;
import reprise.plan.stages.StageJob;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** Builds a capture's plan on the cluster's planners. */
public final class Planning {
  private static final int MAX_CHUNKS = 10_000;
  static final long CHUNK_REQUESTS = 900_000;

  /** A capture with fewer chunks than this would leave cores idle, so it gets small ones. */
  private static final int FEW_CHUNKS = 16;

  private static final long SMALL_CHUNK_REQUESTS = 200_000;

  /** Of compressed requests, samples aside. It cuts captures of large requests finer. */
  static final long CHUNK_BYTES = 48 << 20;

  private static final long PART_REQUESTS = 1_500_000;

  /**
   * @param workers tasks at once over all planners, or 0 for as many as they have cores for
   * @param chunks 0 for at most about a million requests each, and by segment if the capture has
   *     several and the objects are rows
   */
  public record Options(int workers, int chunks, Plan.Granularity objects) {
    public static final Options DEFAULT = new Options(0, 0, Plan.Granularity.ROW);

    public Options {
      if (chunks > MAX_CHUNKS) {
        throw Failure.badInput("--chunks must be at most " + MAX_CHUNKS + ", not " + chunks);
      }
    }
  }

  /**
   * A plan whose pages can be read, though maybe only from the planners.
   *
   * @param stored completes once all of it is in the vault. If the command ends before that, the
   *     next one that needs the plan finishes it.
   */
  public record Draft(Plan plan, CompletableFuture<Plan> stored) {}

  private Planning() {}

  /** The capture's current plan, or else a new one as soon as a replay can begin with it. */
  public static CompletableFuture<Draft> findOrDraft(
      Env env, Cluster cluster, Vault vault, Manifest capture, Options options, Progress progress) {
    var drafted = new CompletableFuture<Plan>();
    CompletableFuture<Plan> stored =
        findOr(
            vault,
            capture,
            () ->
                build(
                    env,
                    cluster,
                    vault,
                    capture,
                    options,
                    progress,
                    null,
                    false,
                    build -> build.run(drafted::complete)));
    return drafted.applyToEither(stored, plan -> new Draft(plan, stored));
  }

  /** The capture's current plan, or one built with the default options if there is none. */
  public static CompletableFuture<Plan> findOrBuild(
      Env env, Cluster cluster, Vault vault, Manifest capture, Progress progress) {
    return findOr(
        vault, capture, () -> build(env, cluster, vault, capture, Options.DEFAULT, progress));
  }

  private static CompletableFuture<Plan> findOr(
      Vault vault, Manifest capture, Supplier<CompletableFuture<Plan>> build) {
    return new PlanFolders(vault, capture.folder())
        .latest(_ -> true)
        .thenCompose(plan -> plan.isPresent() ? completedFuture(plan.get()) : build.get());
  }

  /**
   * Builds the plan, and makes it the capture's current one. It carries on from a build with the
   * same options that was cut short. Refused unless the capture is complete.
   */
  public static CompletableFuture<Plan> build(
      Env env, Cluster cluster, Vault vault, Manifest capture, Options options, Progress progress) {
    return build(env, cluster, vault, capture, options, progress, null, false, StagedBuild::run);
  }

  /**
   * Builds a plan again that the recorders have lost part of, in today's layout or else in the
   * earlier one. The current plan stays current. A plan with another digest is not kept.
   */
  public static CompletableFuture<Plan> rebuild(
      Env env, Cluster cluster, Vault vault, Manifest capture, Plan lost) {
    var options = new Options(0, lost.bySegment() ? 0 : lost.chunks(), lost.objects());
    Function<Boolean, CompletableFuture<Plan>> repeat =
        earlierLayout ->
            build(
                env,
                cluster,
                vault,
                capture,
                options,
                Progress.NONE,
                lost,
                earlierLayout,
                build -> build.repeat(lost));
    return repeat
        .apply(false)
        .thenCompose(
            plan ->
                plan.digest().equals(lost.digest()) ? completedFuture(plan) : repeat.apply(true));
  }

  private static CompletableFuture<Plan> build(
      Env env,
      Cluster cluster,
      Vault vault,
      Manifest capture,
      Options options,
      Progress progress,
      @Nullable Plan lost,
      boolean earlierLayout,
      Function<StagedBuild, CompletableFuture<Plan>> run) {
    boolean bySegment =
        lost == null
            ? options.chunks == 0 && options.objects == Plan.Granularity.ROW
            : lost.bySegment();
    var segments = new Segments(env, vault, capture.folder());
    var folders = new PlanFolders(vault, capture.folder());
    return new Captures(env, vault)
        .blocks(capture)
        .thenCompose(
            blocks ->
                segments
                    .generation()
                    .thenCompose(
                        generation ->
                            folders.deleteLiveBefore(generation).thenApply(_ -> generation))
                    .thenCompose(
                        generation ->
                            bySegment
                                ? SegmentChunks.ofComplete(segments, generation, blocks)
                                : completedFuture(Optional.<SegmentChunks>empty()))
                    .thenCompose(
                        chunks ->
                            chunks.isPresent()
                                ? bySegment(
                                    env,
                                    cluster,
                                    vault,
                                    capture,
                                    options,
                                    progress,
                                    lost,
                                    earlierLayout,
                                    chunks.get())
                                : inStages(
                                    env,
                                    cluster,
                                    vault,
                                    capture,
                                    options,
                                    progress,
                                    lost,
                                    earlierLayout,
                                    run,
                                    blocks)));
  }

  static List<Node> planners(Cluster cluster) {
    List<Node> planners = cluster.nodes(Node.Role.PLANNER);
    if (planners.isEmpty()) {
      throw Failure.badInput("the cluster has no planner");
    }
    return planners;
  }

  private static CompletableFuture<Plan> bySegment(
      Env env,
      Cluster cluster,
      Vault vault,
      Manifest capture,
      Options options,
      Progress progress,
      @Nullable Plan lost,
      boolean earlierLayout,
      SegmentChunks chunks) {
    chunks.earlierLayout = earlierLayout;
    var folders = new PlanFolders(vault, capture.folder());
    return (lost == null
            ? folders.chooseBySegment(chunks.generation, env.random())
            : folders.chooseForRepair(lost, earlierLayout, env.random()))
        .thenCompose(
            chosen ->
                new SegmentedBuild(
                        env,
                        cluster,
                        vault,
                        capture.folder(),
                        chosen.folder(),
                        chunks,
                        options.workers)
                    .finish(lost, progress));
  }

  private static CompletableFuture<Plan> inStages(
      Env env,
      Cluster cluster,
      Vault vault,
      Manifest capture,
      Options options,
      Progress progress,
      @Nullable Plan lost,
      boolean earlierLayout,
      Function<StagedBuild, CompletableFuture<Plan>> run,
      List<BlockInfo> blocks) {
    List<Node> planners = planners(cluster);
    return env.offload(() -> new Ranks(blocks))
        .thenCompose(
            ranks -> {
              var chunks = new Chunks(ranks.requests(), chunks(capture, options, ranks.requests()));
              var folders = new PlanFolders(vault, capture.folder());
              return (lost == null
                      ? folders.choose(options.objects, chunks.count(), earlierLayout, env.random())
                      : folders.chooseForRepair(lost, earlierLayout, env.random()))
                  .thenCompose(
                      chosen -> {
                        StageJob job =
                            job(capture, options, chosen.folder(), chunks, earlierLayout);
                        var dispatcher = new Dispatcher(env, planners, options.workers);
                        var tasks = new Tasks(dispatcher, job, ranks, capture);
                        return (chosen.begunBefore()
                                ? dispatcher.carryOn(job.folder())
                                : Futures.done())
                            .thenCompose(
                                _ -> run.apply(new StagedBuild(env, vault, job, tasks, progress)))
                            .whenComplete(
                                (_, _) -> dispatcher.close(Failure.failed("planning has ended")));
                      });
            });
  }

  private static int chunks(Manifest capture, Options options, long requests) {
    long usual =
        Math.max(
            Math.ceilDiv(requests, CHUNK_REQUESTS),
            Math.ceilDiv(capture.bytes() - capture.rowBytes(), CHUNK_BYTES));
    long least = Math.min(FEW_CHUNKS, requests / SMALL_CHUNK_REQUESTS);
    return Math.clamp(
        options.chunks > 0 ? options.chunks : Math.max(usual, least),
        1,
        Math.clamp(requests, 1, MAX_CHUNKS));
  }

  private static StageJob job(
      Manifest capture, Options options, String folder, Chunks chunks, boolean earlierLayout) {
    return new StageJob(
        capture.folder(),
        folder,
        chunks,
        parts(chunks.requests(), chunks.count()),
        options.objects,
        capture.opening().backend().equals("import"),
        earlierLayout);
  }

  /** Parts grow with the capture, so that a seam task's memory does not. */
  private static int parts(long requests, int chunks) {
    return requests < PART_REQUESTS
        ? Math.min(chunks, 4)
        : (int) Math.min(Step.LANES, 32 * Math.ceilDiv(requests, 32 * PART_REQUESTS));
  }
}
