package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.Plan;
import reprise.plan.Planning;
import reprise.runtime.Futures;
import reprise.runtime.Progress;

/**
 * Builds a run's plan again when the recorders have lost part of it. The bytes come out the same.
 */
final class PlanRepair {
  private static final Logger LOG = LoggerFactory.getLogger(PlanRepair.class);

  /** Time for the agents to ask again, so that their old complaints start no second build. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  private final Job job;
  private CompletableFuture<Done> building = Futures.done();

  PlanRepair(Job job) {
    this.job = job;
  }

  /** Joins the build that is under way, if there is one. */
  CompletableFuture<Done> rebuild() {
    if (building.isDone()) {
      LOG.warn("part of the plan is lost: building it again");
      Plan plan = job.info().plan();
      var options = new Planning.Options(0, plan.chunks(), plan.objects());
      building =
          Futures.retry(
                  job.env(),
                  Job.PATIENCE,
                  () ->
                      Planning.build(
                          job.env(),
                          job.cluster(),
                          job.vault(),
                          job.capture(),
                          options,
                          Progress.NONE))
              .thenCompose(
                  rebuilt ->
                      rebuilt.digest().equals(plan.digest())
                          ? Futures.sleep(job.env(), GRACE)
                          : failedFuture(
                              Failure.failed(
                                  "its plan is lost, and this release plans differently")));
    }
    return building;
  }
}
