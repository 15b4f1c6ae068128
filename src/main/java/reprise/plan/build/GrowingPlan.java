package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.Segments;
import reprise.capture.block.BlockReader;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.plan.format.Chunks;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.PlanIndex;
import reprise.plan.input.Ranks;
import reprise.plan.input.RequestLookup;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** Keeps up with the plan of one generation of a capture, until the capture has stopped. */
public final class GrowingPlan {
  /** How long to wait after an {@link #advance} that has caught up. */
  public static final Duration PAUSE = Duration.ofMillis(400);

  /** A late follower starts with the first chunks, while later ones are being planned. */
  private static final int CHUNKS_AT_ONCE = 32;

  private final Captures captures;
  private final Segments segments;
  private final SegmentChunks chunks;
  private final SegmentedBuild build;
  private @Nullable Manifest complete;

  private GrowingPlan(
      Env env, Cluster cluster, Vault vault, String capture, int generation, String folder) {
    captures = new Captures(env, vault);
    segments = new Segments(env, vault, capture);
    chunks = new SegmentChunks(segments, generation);
    chunks.earlierLayout = !folder.equals(new PlanFolders(vault, capture).live(generation));
    build = new SegmentedBuild(env, cluster, vault, capture, folder, chunks, 0);
  }

  /** Takes up a plan that {@link #awaitFirst} gave. It has no chunks until it has advanced. */
  public static GrowingPlan of(Env env, Cluster cluster, Vault vault, Plan growing) {
    int generation = new PlanFolders(vault, growing.capture()).generationOf(growing);
    return new GrowingPlan(env, cluster, vault, growing.capture(), generation, growing.folder());
  }

  /** Waits for the first chunks of a recording capture's plan. Empty if it stops before that. */
  public static CompletableFuture<Optional<Plan>> awaitFirst(
      Env env, Cluster cluster, Vault vault, Manifest capture, Runnable onWait) {
    var first = new ArrayList<Plan>();
    Supplier<CompletableFuture<Boolean>> look =
        () ->
            new Segments(env, vault, capture.folder())
                .generation()
                .thenCompose(
                    generation -> {
                      String folder = new PlanFolders(vault, capture.folder()).live(generation);
                      var plan =
                          new GrowingPlan(
                              env, cluster, vault, capture.folder(), generation, folder);
                      return plan.advance()
                          .thenApply(_ -> plan.build.planned() > 0 && first.add(plan.soFar()));
                    });
    var captures = new Captures(env, vault);
    return Futures.repeat(
            () ->
                captures
                    .completed(capture.folder())
                    .thenCompose(
                        stopped -> stopped.isPresent() ? completedFuture(true) : look.get())
                    .exceptionallyCompose(
                        error ->
                            Failure.is(Failure.Kind.UNREACHABLE, error)
                                    || Failure.codeOf(error) == Failure.Code.START_OVER
                                ? completedFuture(false)
                                : failedFuture(error))
                    .thenCompose(
                        over -> {
                          if (over) {
                            return completedFuture(false);
                          }
                          onWait.run();
                          return Futures.sleep(env, PAUSE).thenApply(_ -> true);
                        }))
        .thenApply(_ -> first.stream().findAny());
  }

  /**
   * Gets some more chunks planned, if any have been published. It fails as {@link #requireStanding}
   * does, and may be repeated after any other failure. One call at a time.
   */
  public CompletableFuture<Done> advance() {
    return readOn()
        .thenCompose(
            _ ->
                build.extendTo(
                    Math.min(chunks.count(), build.planned() + CHUNKS_AT_ONCE), Progress.NONE));
  }

  /**
   * Refused if the capture has a gap or is gone, and fails with {@link Failure.Code#START_OVER} if
   * the generation has been withdrawn. Gives the capture once it is complete.
   */
  public CompletableFuture<Optional<Manifest>> requireStanding() {
    // A stop publishes and withdraws before it completes the capture, so this reads in reverse.
    return captures
        .completed(segments.folder())
        .thenCompose(
            stopped ->
                segments
                    .withdrawal(chunks.generation)
                    .thenApply(
                        why -> {
                          if (why.isPresent()) {
                            throw withdrawn(why.get());
                          }
                          return stopped;
                        }));
  }

  /** As {@link #advance}, for all that has been published. */
  public CompletableFuture<Done> catchUp() {
    return readOn().thenCompose(_ -> build.extendTo(chunks.count(), Progress.NONE));
  }

  /** Does, in the background, what it can of {@link #finish} for the chunks so far. */
  public void finishAhead() {
    build.measureAhead();
  }

  public PlanIndex indexSoFar() {
    return build.index();
  }

  public Plan soFar() {
    return build.soFar();
  }

  public int chunks() {
    return build.planned();
  }

  /** Whether every chunk that it has heard of is planned. */
  public boolean isCaughtUp() {
    return build.planned() == chunks.count();
  }

  /** The capture, once it is complete. It has then heard of every chunk. */
  public Optional<Manifest> complete() {
    return Optional.ofNullable(complete);
  }

  /** The time in production up to which the order has been published. */
  public Instant until() {
    return chunks.until();
  }

  /** Reads requests of the chunks so far. The IDs are sorted. */
  public CompletableFuture<List<Request>> requests(List<Long> ids) {
    Chunks known = chunks.first(chunks.count());
    var byChunk = new TreeMap<Integer, List<Long>>();
    ids.forEach(id -> byChunk.computeIfAbsent(known.holding(id), _ -> new ArrayList<>()).add(id));
    var found = new ArrayList<Request>();
    return Futures.forEach(
            byChunk.entrySet(),
            1,
            some -> {
              Ranks.Slice slice = chunks.slice(some.getKey());
              return new RequestLookup(
                      segments.env(), captures, segments.folder(), new Ranks(slice.blocks()))
                  .read(
                      some.getValue().stream().map(id -> id - slice.skipped()).toList(),
                      BlockReader.Need.EVERYTHING,
                      BlockReader::requests)
                  .thenApply(found::addAll);
            })
        .thenApply(_ -> found);
  }

  /** Makes the finished plan, in the same folder. Refused while the capture records. */
  public CompletableFuture<Plan> finish() {
    return readOn()
        .thenCompose(
            _ -> {
              if (complete == null) {
                String name = Captures.nameOf(segments.folder());
                throw Failure.refused(
                    "capture %s is still recording, and a run that follows it can be read only after 'reprise capture stop %s'"
                        .formatted(name, name));
              }
              return build.finish(null, Progress.NONE);
            });
  }

  /** Plans again the chunks of which the recorders have lost a blob. */
  public CompletableFuture<Done> mend() {
    return catchUp().thenCompose(_ -> build.mend());
  }

  private CompletableFuture<Done> readOn() {
    return complete != null
        ? Futures.done()
        : requireStanding()
            .thenCompose(
                stopped ->
                    chunks
                        .readOn()
                        .thenCompose(_ -> stopped.map(this::addRest).orElseGet(Futures::done)));
  }

  private CompletableFuture<Done> addRest(Manifest capture) {
    return captures
        .blocks(capture)
        .thenCompose(chunks::addRest)
        .thenApply(
            fits -> {
              if (!fits) {
                throw withdrawn("the complete capture does not begin with it");
              }
              complete = capture;
              return Done.DONE;
            });
  }

  private static Failure withdrawn(String why) {
    return Failure.failed(Failure.Code.START_OVER, "the order so far was withdrawn, since " + why);
  }
}
