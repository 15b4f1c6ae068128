package reprise.plan.build;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.plan.build.Histories.Style;
import reprise.plan.format.Plan;
import reprise.plan.read.PlanRepair;
import reprise.plan.read.Plans;
import reprise.sim.Machine;

/** A repair beside other builds. */
class RepairTest {
  private final FlakyVault vault = new FlakyVault();
  private final PlanRig rig = new PlanRig(1, vault);
  private final Manifest capture = rig.capture("c", Histories.of(1, Style.PLAIN, 600));
  private final Plan plan = rig.plan(capture, 2);

  @Test
  void itStartsAgainIfAnotherPlanDeletesItsBuild() {
    rig.planners.forEach(Machine::pause);
    CompletableFuture<Done> repair = repair(plan);
    rig.sim.runUntil(() -> folders().join().size() == 2, ofSeconds(1));
    rig.sim.await(vault.delete(folders().join().getLast()));
    rig.planners.forEach(Machine::resume);
    rig.sim.await(repair);
    assertThat(current().digest()).isEqualTo(plan.digest());
    assertThat(current().folder()).isNotEqualTo(plan.folder());
  }

  @Test
  void oneThatComesOutDifferentlyLeavesNoPlan() {
    var other =
        new Plan(plan.folder(), plan.capture(), plan.objects(), 3, "other", 600, 0, 0, List.of());
    assertThatThrownBy(() -> rig.sim.await(repair(other)))
        .hasMessageContaining("this release plans differently");
    assertThat(rig.sim.await(folders())).containsExactly(plan.folder());
  }

  private CompletableFuture<Done> repair(Plan lost) {
    return new PlanRepair(rig.env, rig.cluster, vault).rebuild(lost);
  }

  private CompletableFuture<List<String>> folders() {
    return vault.folders(capture.folder() + "/");
  }

  private Plan current() {
    return rig.sim.await(new Plans(rig.env, vault).find(capture)).orElseThrow();
  }
}
