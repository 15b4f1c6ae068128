package reprise.faults.simulation;

import java.time.Duration;
import java.util.List;
import reprise.capture.Manifest;
import reprise.capture.block.Block;
import reprise.faults.Witness;
import reprise.faults.check.Promise;
import reprise.model.Request;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/**
 * Asks what would be left of a capture if, at this instant, all recorders lost power and one its
 * disk. For each disk in turn, it boots the other two's synced bytes in a world of their own.
 */
record Survivors(World world, DiskGroup recorders) {

  void checkHold(Manifest confirmed) {
    for (Machine lost : recorders.members) {
      if (recorders.maySpoil(lost)) {
        world.count("captures read without one disk");
        try {
          read(confirmed, without(lost));
        } catch (RuntimeException error) {
          throw new AssertionError(
              "%s: %s without the disk of %s".formatted(world.sim, Promise.CAPTURE_SURVIVES, lost),
              error);
        }
      }
    }
  }

  private Simulation without(Machine lost) {
    var sim = new Simulation(world.random.nextLong());
    for (Machine copy : new SimCluster(sim, world.cluster).boot(Node.Role.RECORDER)) {
      copy.disk().wipe();
      if (!copy.host().equals(lost.host())) {
        copy.disk().putBack(world.sim.machine(copy.host()).disk().saveSynced());
      }
    }
    sim.healAll();
    sim.runFor(Duration.ofMillis(100));
    return sim;
  }

  private void read(Manifest confirmed, Simulation sim) {
    Env env = sim.client("reader");
    if (confirmed.state() != Manifest.State.RECORDING) {
      sim.await(new Witness(env, world.cluster, world.observer).capture(confirmed.name(), false));
      return;
    }
    Vault vault = Vaults.connect(env, world.cluster);
    long left = 0;
    for (String key : sim.await(vault.keys(confirmed.folder(), "block/"))) {
      List<Request> block =
          Block.decode(sim.await(vault.get(confirmed.folder(), key)).orElseThrow());
      left += block.stream().filter(it -> it.kind() != Request.Kind.AUXILIARY).count();
    }
    if (left < confirmed.requests()) {
      throw new IllegalStateException(
          left + " requests are left of the " + confirmed.requests() + " shown");
    }
  }
}
