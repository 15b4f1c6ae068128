package reprise.store.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import reprise.sim.Machine;
import reprise.sim.SimDisk;
import reprise.sim.Simulation;

/**
 * Strikes a store with faults for a while, then heals it. Some seeds use one kind of fault and the
 * rest mix all. Faults overlap freely, except that only one disk at a time holds wrong data.
 */
final class Havoc {
  static final Duration LENGTH = Duration.ofSeconds(20);

  private enum Fault {
    KILL,
    POWER_LOSS,
    BLACKOUT,
    PAUSE,
    ISOLATE,
    ONE_WAY,
    RESET_LINKS,
    FULL_DISK,
    SLOW_DISK,
    FLIPPED_BYTE,
    OLD_DISK,
    EMPTY_DISK,
    CLOCK_JUMP
  }

  private final SimStore store;
  private final Simulation sim;
  private final RandomGenerator random;
  private final List<Fault> faults;
  private final long meanGapMillis;
  private final Map<Machine, SimDisk.Image> oldDisks = new HashMap<>();
  private Machine badDisk;

  /** A flipped byte may go unnoticed, so that disk stays the bad one. */
  private boolean flipped;

  private boolean over;

  Havoc(SimStore store) {
    this.store = store;
    this.sim = store.sim;
    this.random = sim.random();
    List<Fault> all = List.of(Fault.values());
    this.faults = random.nextInt(3) == 0 ? List.of(pick(all)) : all;
    this.meanGapMillis = pick(List.of(400, 1200, 2500));
    sim.after(LENGTH, this::end);
    if (random.nextBoolean()) {
      sim.after(Duration.ofSeconds(2), this::crowdSequencer);
    }
    next();
  }

  boolean isOver() {
    return over;
  }

  private void end() {
    over = true;
    sim.healAll();
    // A disk error from just before the end may still stop its node.
    sim.after(Duration.ofSeconds(2), sim::healAll);
  }

  private void next() {
    sim.after(
        Duration.ofMillis(random.nextLong(2 * meanGapMillis)),
        () -> {
          if (!over) {
            Machine sequencer = store.sequencer();
            strike(pick(faults), sequencer != null && random.nextBoolean() ? sequencer : any());
            next();
          }
        });
  }

  private void strike(Fault fault, Machine victim) {
    if (random.nextInt(3) == 0) {
      oldDisks.put(victim, victim.disk().save());
    }
    switch (fault) {
      case KILL -> victim.kill();
      case POWER_LOSS -> victim.losePower();
      case BLACKOUT -> store.machines.forEach(this::blackOut);
      case PAUSE -> victim.pause();
      case ISOLATE -> sim.network().isolate(victim);
      case ONE_WAY -> cutOneWay(victim);
      case RESET_LINKS -> sim.network().resetLinks(victim);
      case FULL_DISK -> victim.disk().setFull(true);
      case SLOW_DISK -> victim.disk().setDelay(Duration.ofMillis(random.nextInt(300)));
      case FLIPPED_BYTE, OLD_DISK, EMPTY_DISK -> spoilDisk(fault, victim);
      case CLOCK_JUMP -> victim.jumpClock(Duration.ofHours(random.nextInt(-48, 48)));
    }
    mendLater(victim);
  }

  /** It lasts, so that a hand-over falls among the other faults. */
  private void crowdSequencer() {
    Objects.requireNonNullElseGet(store.sequencer(), this::any).crowdFor(14);
  }

  private void blackOut(Machine machine) {
    machine.losePower();
    mendLater(machine);
  }

  private void cutOneWay(Machine victim) {
    boolean deaf = random.nextBoolean();
    for (Machine other : store.machines) {
      if (!other.equals(victim) && random.nextInt(4) > 0) {
        sim.network().cutOneWay(deaf ? other : victim, deaf ? victim : other);
      }
    }
  }

  private void spoilDisk(Fault fault, Machine victim) {
    if (!store.voters.contains(victim)) {
      return;
    }
    if (badDisk == null || (!flipped && SimStore.shows(badDisk, "store_trusted"))) {
      badDisk = victim;
    }
    if (fault == Fault.FLIPPED_BYTE) {
      flipped = true;
      badDisk.disk().flipWrittenBytes();
      // Another node's restart makes it read the damage, and its own makes it scan for it.
      Machine restarted = any();
      restarted.kill();
      mendLater(restarted);
    } else if (fault == Fault.OLD_DISK && oldDisks.containsKey(badDisk)) {
      badDisk.disk().putBack(oldDisks.get(badDisk));
    } else {
      badDisk.disk().wipe();
    }
    if (random.nextInt(3) == 0) {
      store.machines.forEach(this::blackOut);
    }
    mendLater(badDisk);
  }

  private void mendLater(Machine victim) {
    sim.after(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 300 : 3000)), victim::mend);
  }

  private Machine any() {
    return pick(store.machines);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
