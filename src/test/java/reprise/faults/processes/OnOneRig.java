package reprise.faults.processes;

import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.TestInstance;
import reprise.harness.LocalCluster;

/** Tests that take turns on one cluster, which is healed after each. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class OnOneRig {
  static final String CAPTURE = "peak";

  final Rig rig;
  final LocalCluster cluster;

  OnOneRig(Rig rig) {
    this.rig = rig;
    cluster = rig.cluster;
  }

  @AfterEach
  void heal() {
    rig.endTest();
  }

  @AfterAll
  void down() {
    rig.close();
  }
}
