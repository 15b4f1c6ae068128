package reprise.plan.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.plan.build.DraftPages;
import reprise.plan.build.GrowingPlan;
import reprise.plan.format.ChunkGraph;
import reprise.plan.format.Chunks;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.PlanIndex;
import reprise.runtime.Env;
import reprise.vault.Vault;

/** Reads one plan's blobs, and follows the plan if a build with the same bytes has replaced it. */
final class PlanBlobs {
  final Plan plan;
  final Chunks chunks;
  final GrowingPages growing = new GrowingPages(this);
  private final Env env;
  private final Vault vault;
  private final @Nullable PlanRepair repair;
  private final @Nullable DraftPages drafts;
  private String folder;
  private @Nullable CompletableFuture<PlanIndex> index;

  PlanBlobs(
      Env env, Vault vault, Plan plan, @Nullable PlanRepair repair, @Nullable DraftPages drafts) {
    this.drafts = drafts;
    this.repair = repair;
    this.env = env;
    this.vault = vault;
    this.plan = plan;
    chunks = Chunks.of(plan);
    folder = plan.folder();
  }

  /** For the chunks that are planned so far, which have no stored index. */
  PlanBlobs(Env env, Vault vault, GrowingPlan source, @Nullable PlanRepair repair) {
    this(env, vault, source.soFar(), repair, null);
    index = completedFuture(source.indexSoFar());
  }

  CompletableFuture<PlanIndex> index() {
    if (index == null || index.isCompletedExceptionally()) {
      index = decoded(PlanFolders.INDEX_KEY, PlanIndex::decode);
    }
    return index;
  }

  CompletableFuture<byte[]> page(int lane, long number, int maxBytes) {
    String key = PlanIndex.pageKey(lane, number);
    return drafts == null
        ? get(key, maxBytes)
        : drafts
            .read((int) (number >> 32), key, maxBytes)
            .thenCompose(
                page -> page.isPresent() ? completedFuture(page.get()) : get(key, maxBytes));
  }

  void disconnect() {
    if (drafts != null) {
      drafts.disconnect();
    }
  }

  CompletableFuture<ChunkGraph> graph(int chunk) {
    return decoded(PlanFolders.graphKey(chunk), ChunkGraph::new);
  }

  <T> CompletableFuture<T> decoded(String key, Function<byte[], T> decode) {
    return get(key).thenCompose(blob -> env.offload(() -> decode.apply(blob)));
  }

  CompletableFuture<byte[]> get(String key) {
    return get(key, Integer.MAX_VALUE);
  }

  private CompletableFuture<byte[]> get(String key, int maxBytes) {
    String tried = folder;
    return vault
        .get(tried, key, maxBytes)
        .thenCompose(
            blob ->
                blob.isPresent() ? completedFuture(blob.get()) : fromTwin(key, maxBytes, tried));
  }

  private CompletableFuture<byte[]> fromTwin(String key, int maxBytes, String tried) {
    return new PlanFolders(vault, plan.capture())
        .latest(other -> other.digest().equals(plan.digest()))
        .thenCompose(
            twin -> {
              if (twin.isEmpty() || twin.get().folder().compareTo(tried) <= 0) {
                if (repair != null) {
                  return repair.rebuild(plan).thenCompose(_ -> get(key, maxBytes));
                }
                throw Failure.refused(
                    "a part of the plan (%s) is lost: plan the capture again".formatted(key)
                        + (plan.bySegment()
                            ? ""
                            : ", with --chunks %d --objects %s"
                                .formatted(
                                    plan.chunks(),
                                    plan.objects().name().toLowerCase(Locale.ROOT))));
              }
              folder = twin.get().folder();
              return get(key, maxBytes);
            });
  }
}
