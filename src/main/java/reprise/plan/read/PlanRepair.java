package reprise.plan.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.model.Done;
import reprise.model.Failure;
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

  private final Env env;
  private final Cluster cluster;
  private final Vault vault;
  private CompletableFuture<Done> building = Futures.done();

  /** For one plan at a time. */
  public PlanRepair(Env env, Cluster cluster, Vault vault) {
    this.env = env;
    this.cluster = cluster;
    this.vault = vault;
  }

  /** A reader that repairs what it finds lost, and goes on. */
  public Plans plans() {
    return new Plans(env, vault, cluster, this);
  }

  /** Joins the build that is under way, if there is one. */
  public CompletableFuture<Done> rebuild(Plan plan) {
    if (building.isDone()) {
      LOG.warn("part of the plan is lost: building it again");
      building =
          Futures.retry(env, PATIENCE, () -> buildOrShare(plan, TRIES))
              .thenCompose(
                  rebuilt ->
                      rebuilt.digest().equals(plan.digest())
                          ? Futures.done()
                          : failedFuture(
                              Failure.failed(
                                  "the plan is lost, and this release plans differently")));
    }
    return building;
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
