package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.capture.Segments;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.format.PlanFolders;
import reprise.plan.stages.Task;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.vault.Vault;

/**
 * Has a planner plan its share of each recording capture's chunks as they are published. It only
 * saves time: the command that needs the plan hands out whatever is missing.
 */
final class LivePlanner {
  private static final Logger LOG = LoggerFactory.getLogger(LivePlanner.class);
  private static final Duration IDLE_PAUSE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Env env;
  private final Vault vault;
  private final int place;
  private final int planners;
  private final Function<Task, CompletableFuture<Task.Result>> run;
  private final Map<String, Share> shares = new TreeMap<>();

  /** How far it is with one generation. */
  private final class Share {
    final SegmentChunks chunks;
    final String folder;
    int next = place;

    Share(Segments segments, int generation) {
      chunks = new SegmentChunks(segments, generation);
      folder = new PlanFolders(vault, segments.folder()).live(generation);
    }

    CompletableFuture<Done> catchUp() {
      return chunks.readOn().thenCompose(_ -> Futures.repeat(this::planNext));
    }

    private CompletableFuture<Boolean> planNext() {
      return next >= chunks.count()
          ? completedFuture(false)
          : run.apply(chunks.task(folder, next, false))
              .thenApply(
                  _ -> {
                    next += planners;
                    return true;
                  });
    }
  }

  LivePlanner(
      Env env,
      Cluster cluster,
      Vault vault,
      Node self,
      Function<Task, CompletableFuture<Task.Result>> run) {
    this.env = env;
    this.vault = vault;
    this.run = run;
    List<Node> all = cluster.nodes(Node.Role.PLANNER);
    place = all.indexOf(self);
    planners = all.size();
  }

  /** Goes on for the life of the node. */
  void start() {
    Futures.detach(
        env,
        Futures.repeat(
            () ->
                Futures.sleep(env, shares.isEmpty() ? IDLE_PAUSE : PAUSE)
                    .thenCompose(_ -> round())
                    .handle(
                        (_, error) -> {
                          if (error != null) {
                            LOG.debug("live planning waits: {}", Failure.describe(error));
                          }
                          return true;
                        })));
  }

  private CompletableFuture<Done> round() {
    return new Captures(env, vault)
        .openFolders()
        .thenCompose(
            open -> {
              shares.keySet().retainAll(open);
              return Futures.forEach(open, 1, this::catchUp);
            });
  }

  private CompletableFuture<Done> catchUp(String capture) {
    var segments = new Segments(env, vault, capture);
    return segments
        .generation()
        .thenCompose(
            generation ->
                shares
                    .compute(
                        capture,
                        (_, known) ->
                            known != null && known.chunks.generation == generation
                                ? known
                                : new Share(segments, generation))
                    .catchUp());
  }
}
