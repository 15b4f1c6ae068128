package reprise.plan.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.model.Touch.Mode.READ;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.plan.build.FlakyVault;
import reprise.plan.build.Histories;
import reprise.plan.build.Histories.Style;
import reprise.plan.build.PlanRig;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.Step;
import reprise.vault.MemoryVault;

class PlansTest {
  private final FlakyVault vault = new FlakyVault();
  private final PlanRig rig = new PlanRig(1, vault);

  @Test
  void aLostPageIsRefusedUntilThePlanIsBuiltAgain() {
    Request read = Histories.request(1, 1, true, true, List.of(Touch.row(READ, "t", 1)), List.of());
    Manifest capture = rig.capture("c", List.of(read));
    Plan plan = rig.plan(capture, 1);
    vault.lose(plan.folder(), PlanFolders.pageKey(0, Step.laneOf(1), 0));
    assertThatThrownBy(() -> rig.page(plan, 1, 0))
        .matches(error -> Failure.is(Failure.Kind.REFUSED, error))
        .hasMessageContaining("plan the capture again");
    rig.plan(capture, 1);
    assertThat(rig.page(plan, 1, 0).last()).isTrue();
  }

  @Test
  void aDescriptionWithNoGoodCopyDoesNotBlockPlanning() {
    var damaged = new MemoryVault();
    var own = new PlanRig(1, damaged);
    Manifest capture = own.capture("c", Histories.of(3, Style.PLAIN, 100));
    Plan lost = own.plan(capture, 2);
    damaged.damage(lost.folder(), "plan");
    var plans = new Plans(own.env, damaged);
    assertThat(own.sim.await(plans.find(capture))).isEmpty();
    Plan again = own.plan(capture, 2);
    assertThat(again.folder()).isNotEqualTo(lost.folder());
    assertThat(own.sim.await(plans.find(capture))).contains(again);
  }

  @Test
  void aRepairingReaderBuildsALostPartAgainAndGoesOn() {
    Manifest capture = rig.capture("c", Histories.of(3, Style.PLAIN, 100));
    Plan plan = rig.plan(capture, 2);
    vault.lose(plan.folder(), PlanFolders.graphKey(1));
    var targets = new ArrayList<Long>();
    Plans plans = new PlanRepair(rig.env, rig.cluster, vault).plans();
    rig.sim.await(plans.edges(plan, (_, to) -> targets.add(to)));
    assertThat(targets).isNotEmpty().hasSize((int) plan.edges());
  }

  @Test
  void theLatestPlanIsFoundAndEarlierOnesStayUntilDeleted() {
    Manifest capture = rig.capture("c", Histories.of(3, Style.PLAIN, 100));
    assertThat(rig.sim.await(new Plans(rig.env, vault).find(capture))).isEmpty();
    Plan first = rig.plan(capture, 2);
    Plan second = rig.plan(capture, 3);
    assertThat(rig.sim.await(new Plans(rig.env, vault).find(capture))).contains(second);
    assertThat(rig.edges(first)).isEqualTo(rig.edges(second));
    Plan third = rig.plan(capture, 4);
    rig.sim.await(new Plans(rig.env, vault).deleteEarlier(third, Set.of(second.digest())));
    assertThat(rig.sim.await(vault.folders(capture.folder() + "/")))
        .containsExactly(second.folder(), third.folder());
    assertThatThrownBy(() -> rig.traces(second, capture, 101))
        .hasMessageContaining("there is no request 101");
  }
}
