package reprise.plan.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.block.BlockReader;
import reprise.model.Done;
import reprise.model.Request;
import reprise.plan.build.DraftPages;
import reprise.plan.build.GrowingPlan;
import reprise.plan.format.Page;
import reprise.plan.format.PageBuilder;
import reprise.plan.format.PathSample;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.PlanIndex;
import reprise.plan.input.RequestLookup;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.vault.Vault;

/** Reads plans. Keep one for a whole replay: it remembers where a plan's pages are. */
public final class Plans {
  /** Takes a plan's edges. Join and snapshot nodes have IDs above the last request's. */
  public interface EdgeConsumer {
    void accept(long from, long to);
  }

  /** A plan, and what gives its requests by their sorted IDs. */
  record Traceable(
      PlanBlobs blobs, Function<List<Long>, CompletableFuture<List<Request>>> requests) {}

  private final Env env;
  private final Vault vault;
  private final @Nullable PlanRepair repair;
  private final @Nullable Cluster cluster;
  private @Nullable PlanBlobs recent;

  /** By folder, the plans of recording captures, as far as they were when first read. */
  private final Map<String, CompletableFuture<Traceable>> prefixes = new HashMap<>();

  public Plans(Env env, Vault vault) {
    this(env, vault, null, null);
  }

  /** A reader that also finds the pages of a draft, on the cluster's planners. */
  public Plans(Env env, Cluster cluster, Vault vault) {
    this(env, vault, cluster, null);
  }

  Plans(Env env, Vault vault, @Nullable Cluster cluster, @Nullable PlanRepair repair) {
    this.cluster = cluster;
    this.repair = repair;
    this.env = env;
    this.vault = vault;
  }

  /** The capture's plan that was built last. */
  public CompletableFuture<Optional<Plan>> find(Manifest capture) {
    return new PlanFolders(vault, capture.folder()).latest(_ -> true);
  }

  /** That of a plan, or of a draft's finished plan. It is 0 if there is none. */
  public CompletableFuture<Long> criticalPath(Plan plan) {
    return plan.criticalPath() != 0
        ? completedFuture(plan.criticalPath())
        : new PlanFolders(vault, plan.capture())
            .finished(plan.folder())
            .thenApply(finished -> finished.map(Plan::criticalPath).orElse(0L));
  }

  /** It may come from a later build with the same bytes, which has replaced this plan. */
  public CompletableFuture<PathDescription> describePath(Plan plan, Manifest capture) {
    if (capture.closing() == null) {
      return completedFuture(PathDescription.NONE);
    } else if (plan.growing()) {
      return finished(plan).thenCompose(whole -> describePath(whole, capture));
    }
    var captures = new Captures(env, vault);
    return new PlanFolders(vault, plan.capture())
        .latest(twin -> twin.digest().equals(plan.digest()))
        .thenCompose(twin -> vault.get(twin.orElse(plan).folder(), PlanFolders.PATH_KEY))
        .thenApply(blob -> blob.map(PathSample.CODEC::decode).orElse(PathSample.NONE))
        .thenCompose(
            sample ->
                RequestLookup.of(env, captures, capture)
                    .thenCompose(requests -> PathDescription.of(sample, requests)));
  }

  /** How many requests it has, which is more than it says if it has grown since. */
  public CompletableFuture<Long> requests(Plan plan, Manifest capture) {
    return traceable(plan, capture).thenApply(it -> it.blobs.plan.requests());
  }

  private CompletableFuture<Traceable> traceable(Plan plan, Manifest capture) {
    if (capture.closing() == null) {
      return prefixes.computeIfAbsent(plan.folder(), _ -> prefix(plan));
    }
    return finished(plan)
        .thenApply(
            whole ->
                new Traceable(
                    blobsOf(whole),
                    ids ->
                        RequestLookup.of(env, new Captures(env, vault), capture)
                            .thenCompose(
                                it ->
                                    it.read(
                                        ids, BlockReader.Need.EVERYTHING, BlockReader::requests))));
  }

  private CompletableFuture<Traceable> prefix(Plan growing) {
    GrowingPlan source = GrowingPlan.of(env, requireNonNull(cluster), vault, growing);
    return source
        .catchUp()
        .thenApply(_ -> new Traceable(new PlanBlobs(env, vault, source, repair), source::requests));
  }

  /** The plan itself, or what a growing one has become. Refused while its capture records. */
  public CompletableFuture<Plan> finished(Plan plan) {
    return !plan.growing()
        ? completedFuture(plan)
        : new PlanFolders(vault, plan.capture())
            .finished(plan.folder())
            .thenCompose(
                found ->
                    found.isPresent()
                        ? completedFuture(found.get())
                        : GrowingPlan.of(env, requireNonNull(cluster), vault, plan).finish());
  }

  /**
   * As {@link #page}, of a plan that grows. Empty if the page lies past {@code lastChunk}, which is
   * the number of chunks once no more will come.
   */
  public CompletableFuture<Optional<Page>> pageSoFar(
      Plan plan, int lastChunk, int lane, long fromNumber, int maxBytes) {
    return blobsOf(plan).growing.page(plan, lastChunk, lane, fromNumber, maxBytes);
  }

  public CompletableFuture<PlanIndex> index(Plan plan) {
    return blobsOf(plan).index();
  }

  /**
   * The lane's first page whose number is at least {@code fromNumber}. Past the lane's end, that is
   * an empty last page.
   */
  public CompletableFuture<Page> page(Plan plan, int lane, long fromNumber) {
    return page(plan, lane, fromNumber, Integer.MAX_VALUE);
  }

  /** The same, with its bytes cut off after {@code maxBytes}. */
  public CompletableFuture<Page> page(Plan plan, int lane, long fromNumber, int maxBytes) {
    PlanBlobs blobs = blobsOf(plan);
    return blobs
        .index()
        .thenCompose(
            index -> {
              long number = index.pageFrom(lane, fromNumber);
              if (number < 0) {
                return completedFuture(new Page(fromNumber, true, PageBuilder.empty()));
              }
              boolean last = index.pageFrom(lane, number + 1) < 0;
              return blobs
                  .page(lane, number, maxBytes)
                  .thenApply(bytes -> new Page(number, last, bytes));
            });
  }

  /**
   * Hands over a trace for each ID, in order, on the loop. Memory is bounded, and one call with
   * many IDs is much cheaper than many calls.
   */
  public CompletableFuture<Done> trace(
      Plan plan, Manifest capture, long[] sortedIds, Consumer<Trace> consumer) {
    return traceable(plan, capture).thenCompose(it -> Tracer.trace(env, it, sortedIds, consumer));
  }

  /** The steps with which these sessions connected. It takes a request's ID for each session. */
  public CompletableFuture<List<Request>> connects(
      Plan plan, Manifest capture, Map<Long, Long> requestBySession) {
    return traceable(plan, capture)
        .thenCompose(
            it ->
                ConnectSearch.run(env, it.blobs, requestBySession)
                    .thenCompose(
                        found -> it.requests.apply(found.values().stream().sorted().toList())))
        .thenApply(all -> all.stream().filter(it -> it.kind() == Request.Kind.AUXILIARY).toList());
  }

  /** Hands over every edge, by target and then source, off the loop and one at a time. */
  public CompletableFuture<Done> edges(Plan plan, EdgeConsumer consumer) {
    PlanBlobs blobs = blobsOf(plan);
    return blobs.index().thenCompose(index -> new EdgeListing(env, blobs, index, consumer).run());
  }

  /** Deletes the capture's plans from before this one, but for those with these digests. */
  public CompletableFuture<Done> deleteEarlier(Plan plan, Set<String> keptDigests) {
    return new PlanFolders(vault, plan.capture())
        .deleteEarlier(plan, digest -> !keptDigests.contains(digest));
  }

  private PlanBlobs blobsOf(Plan plan) {
    if (recent == null
        || !recent.plan.folder().equals(plan.folder())
        || recent.plan.growing() != plan.growing()) {
      if (recent != null) {
        recent.disconnect();
      }
      boolean isDraft = plan.criticalPath() == 0 && !plan.growing();
      recent =
          new PlanBlobs(
              env,
              vault,
              plan,
              repair,
              isDraft && cluster != null ? new DraftPages(env, cluster, vault, plan) : null);
    }
    return recent;
  }
}
