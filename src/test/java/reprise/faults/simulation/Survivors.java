package reprise.faults.simulation;

import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import reprise.capture.Manifest;
import reprise.capture.Streams;
import reprise.faults.Witness;
import reprise.faults.check.Promise;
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

  /** A stopped capture must be left whole. The checker compares what is read. */
  void checkHold(Manifest stopped) {
    withoutEachDisk(
        sim ->
            sim.await(
                new Witness(sim.client("reader"), world.cluster, world.observer)
                    .capture(stopped.name(), false)));
  }

  /** Of one that is recording, each stream must keep as many requests as were confirmed. */
  void checkHold(Manifest shown, Map<String, Long> confirmed) {
    withoutEachDisk(
        sim -> {
          Vault vault = Vaults.connect(sim.client("reader"), world.cluster);
          Map<String, Long> left = sim.await(Streams.stored(vault, shown.folder()));
          if (left.values().stream().mapToLong(it -> it).sum() < shown.requests()
              || confirmed.keySet().stream()
                  .anyMatch(it -> left.getOrDefault(it, 0L) < confirmed.get(it))) {
            throw new IllegalStateException(
                left + " are left of " + confirmed + ", with " + shown.requests() + " shown");
          }
        });
  }

  private void withoutEachDisk(Consumer<Simulation> read) {
    for (Machine lost : recorders.members) {
      if (recorders.maySpoil(lost)) {
        world.count("captures read without one disk");
        try {
          read.accept(without(lost));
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
}
