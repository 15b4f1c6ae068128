package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;

/** A build of a plan in many tasks, whose faults are timed by its progress. */
final class PlanBuild {
  private static final int CHUNKS = 200;

  /** What an undisturbed build gave, and took. */
  record Calm(String capture, String digest, long tasks) {}

  private final Rig rig;
  private final Calm calm;
  private final Tally tasks;
  private final CompletableFuture<Ran> ended;

  static Calm calmly(Rig rig, String capture) {
    Tally tasks = tasks(rig);
    Ran ran = rig.driver.plan(capture, 1, CHUNKS);
    return new Calm(capture, digest(ran), tasks.sinceStart());
  }

  PlanBuild(Rig rig, Calm calm, int workers) {
    this.rig = rig;
    this.calm = calm;
    tasks = tasks(rig);
    ended =
        CompletableFuture.supplyAsync(
            () -> rig.driver.plan(calm.capture, workers, CHUNKS), Thread::startVirtualThread);
  }

  /** Strikes once that share of the tasks is done. A fast build may have ended by then. */
  void at(int percent, Runnable fault) {
    LocalCluster.awaitUntil(
        percent + "% is planned",
        () -> tasksDone() * 100 >= calm.tasks * percent || ended.isDone());
    System.out.printf("a fault at %d of %d tasks%n", tasksDone(), calm.tasks);
    fault.run();
  }

  void killCommand() {
    rig.driver.commands.latest().close();
  }

  long tasksDone() {
    return tasks.sinceStart();
  }

  void finish() {
    assertThat(digest(ended.join())).isEqualTo(calm.digest);
  }

  private static Tally tasks(Rig rig) {
    return new Tally(rig, "planner", "reprise_plan_tasks_total");
  }

  private static String digest(Ran ran) {
    return ran.expect(0).json().get("digest").asString();
  }
}
