package reprise.plan.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.build.GrowingPlan;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Builds a plan again when the recorders have lost part of it. The bytes come out the same. */
public final class PlanRepair {
  private static final Logger LOG = LoggerFactory.getLogger(PlanRepair.class);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int TRIES = 5;

  /** Time for the agents to ask again, so that their old complaints start no second build. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  private final Env env;
  private final Cluster cluster;
  private final Vault vault;

  /** The one that builds, if that is on another loop. */
  private final @Nullable PlanRepair builder;

  private CompletableFuture<Done> building = Futures.done();
  private long graceEndsNanos;

  /** For one plan at a time. */
  public PlanRepair(Env env, Cluster cluster, Vault vault) {
    this(env, cluster, vault, null);
  }

  private PlanRepair(Env env, Cluster cluster, Vault vault, @Nullable PlanRepair builder) {
    this.builder = builder;
    graceEndsNanos = env.nanoTime();
    this.env = env;
    this.cluster = cluster;
    this.vault = vault;
  }

  /** For another loop, with its own vault. They share this one's builds. */
  public PlanRepair on(Env loop, Vault ofLoop) {
    return new PlanRepair(loop, cluster, ofLoop, this);
  }

  /** A reader that repairs what it finds lost, and goes on. */
  public Plans plans() {
    return new Plans(env, vault, cluster, this);
  }

  /** Takes up a plan that grows. */
  public GrowingPlan grow(Plan growing) {
    return GrowingPlan.of(env, cluster, vault, growing);
  }

  /** For a part that an agent has missed, which may have been before the last build ended. */
  public CompletableFuture<Done> takeComplaint(Plan plan) {
    if (builder != null) {
      return ask(builder, it -> it.takeComplaint(plan));
    }
    return env.nanoTime() - graceEndsNanos < 0 ? Futures.done() : rebuild(plan);
  }

  /** Joins the build that is under way, if there is one. */
  public CompletableFuture<Done> rebuild(Plan plan) {
    if (builder != null) {
      return ask(builder, it -> it.rebuild(plan));
    }
    if (building.isDone()) {
      LOG.warn("part of the plan is lost: building it again");
      building =
          Futures.retry(
                  env,
                  PATIENCE,
                  () ->
                      plan.growing()
                          ? grow(plan).mend().thenApply(_ -> plan)
                          : buildOrShare(plan, TRIES))
              .thenCompose(
                  rebuilt ->
                      rebuilt.digest().equals(plan.digest())
                          ? Futures.done()
                          : failedFuture(
                              Failure.failed(
                                  "the plan is lost, and this release plans differently")))
              .whenComplete((_, _) -> graceEndsNanos = env.nanoTime() + GRACE.toNanos());
    }
    return building;
  }

  private CompletableFuture<Done> ask(
      PlanRepair other, Function<PlanRepair, CompletableFuture<Done>> work) {
    return completedFuture(other)
        .thenComposeAsync(work, other.env)
        .whenCompleteAsync((_, _) -> {}, env);
  }

  /**
   * A command that publishes or discards a plan may delete this build. Then its plan is taken, if
   * that is a new twin, and otherwise the build starts again.
   */
  private CompletableFuture<Plan> buildOrShare(Plan plan, int tries) {
    return twin(plan)
        .thenCompose(
            before ->
                build(plan)
                    .exceptionallyCompose(
                        error ->
                            twin(plan)
                                .thenCompose(
                                    now -> {
                                      if (now.isPresent() && !now.equals(before)) {
                                        return completedFuture(now.get());
                                      }
                                      return Failure.isRejection(error) && tries > 1
                                          ? buildOrShare(plan, tries - 1)
                                          : failedFuture(error);
                                    })));
  }

  private CompletableFuture<Optional<Plan>> twin(Plan plan) {
    return new PlanFolders(vault, plan.capture()).latest(it -> it.digest().equals(plan.digest()));
  }

  private CompletableFuture<Plan> build(Plan plan) {
    return new Captures(env, vault)
        .list()
        .thenApply(
            all ->
                all.stream()
                    .filter(capture -> capture.folder().equals(plan.capture()))
                    .findFirst()
                    .orElseThrow(() -> Failure.failed("the plan's capture has been deleted")))
        .thenCompose(capture -> Planning.rebuild(env, cluster, vault, capture, plan));
  }
}
