package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;

/** A replay at production's pace, whose faults are timed by its progress and not by the clock. */
final class PacedReplay {
  private static final String EXECUTED = "reprise_replayed_requests_total";

  private final Rig rig;
  private final long requests;
  private final Tally executed;
  private final Driver.Replay replay;

  PacedReplay(Rig rig, String capture, String... flags) {
    this.rig = rig;
    requests = rig.driver.manifest(capture).requests();
    executed =
        new Tally(rig, rig.nodes("test-store").isEmpty() ? "test-gateway" : "test-store", EXECUTED);
    replay = rig.driver.new Replay(capture, List.of(flags));
  }

  /** Strikes once the gates have executed that share of the requests, repeats included. */
  void at(int percent, Runnable fault) {
    LocalCluster.awaitUntil(
        percent + "% is replayed",
        () ->
            executed.sinceStart() * 100 >= requests * percent
                || !rig.driver.commands.latest().isAlive());
    strike(percent + "%", fault);
  }

  /**
   * Pauses the test store's sequencer, and wakes it once another is at work on a later attempt. It
   * cannot wait for a share: the run is late by then, and catches up faster than a paused node can
   * be asked.
   */
  void pauseSequencerUntilGivenUp() {
    String paused = rig.sequencer("test");
    Running command = rig.driver.commands.latest();
    int said = command.errSoFar().length();
    rig.cluster.pause(paused);
    LocalCluster.awaitUntil(
        paused + " is given up",
        () -> command.errSoFar().indexOf("was lost", said) >= 0 || !command.isAlive());
    String other = rig.sequencer("test");
    var later = new Tally(rig, other, EXECUTED);
    LocalCluster.awaitUntil(other + " goes on", () -> later.sinceStart() > 0 || !command.isAlive());
    strike("its next attempt", () -> rig.cluster.resume(paused));
  }

  private void strike(String moment, Runnable fault) {
    assertThat(rig.driver.commands.latest().isAlive())
        .as("the replay is running at %s: %s", moment, rig.driver.commands.latest().errSoFar())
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
