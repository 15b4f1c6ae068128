package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;

/** A replay at production's pace, whose faults are timed by its progress and not by the clock. */
final class PacedReplay {
  private final Rig rig;
  private final long requests;
  private final Tally executed;
  private final Driver.Replay replay;

  PacedReplay(Rig rig, String capture, String... flags) {
    this.rig = rig;
    requests = rig.driver.manifest(capture).requests();
    executed = new Tally(rig, "test-gateway", "reprise_replayed_requests_total");
    replay = rig.driver.new Replay(capture, List.of(flags));
  }

  /** Strikes once the test gateways have executed that share of the requests, repeats included. */
  void at(int percent, Runnable fault) {
    LocalCluster.awaitUntil(
        percent + "% is replayed",
        () ->
            executed.sinceStart() * 100 >= requests * percent
                || !rig.driver.commands.latest().isAlive());
    assertThat(rig.driver.commands.latest().isAlive())
        .as("the replay is running at %d%%: %s", percent, rig.driver.commands.latest().errSoFar())
        .isTrue();
    fault.run();
  }

  void killAndResume() {
    rig.driver.commands.latest().close();
    resume();
  }

  /** Does nothing if the command that it follows ended the run. */
  void resume() {
    if (Commands.isCutShort(rig.driver.commands.await())) {
      replay.resume();
    }
  }

  Ran finish() {
    return replay.finish();
  }
}
