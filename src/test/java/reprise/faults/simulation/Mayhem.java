package reprise.faults.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import reprise.runtime.Node.Role;
import reprise.runtime.Node.Side;
import reprise.sim.Machine;
import reprise.sim.SimDisk;
import reprise.sim.Simulation;

/**
 * Strikes machines, and mends each a while later. Faults overlap freely, within the one limit of
 * {@link DiskGroup}. Each seed uses its own subset of the kinds.
 */
final class Mayhem {
  enum Fault {
    KILL,
    POWER_LOSS,
    PAUSE,
    /** Holds one loop of the victim, while its others run. */
    STALLED_LOOP,
    ISOLATE,
    ONE_WAY,
    RESET_LINKS,
    FULL_DISK,
    SLOW_DISK,
    FLIPPED_BYTE,
    OLD_DISK,
    EMPTY_DISK,
    CLOCK_JUMP,
    /** Lasts long enough for a sequencer to hand over. */
    CROWDED,
    /** Cuts the victim off from the gateways alone. */
    NO_GATEWAYS,
    /** Splits the targets in two. */
    SPLIT,
    /** Every target loses power at once. */
    BLACKOUT
  }

  final DiskGroup recorders;
  private final World world;
  private final Simulation sim;
  private final List<Machine> nodes;
  private final List<DiskGroup> groups;
  private final List<Fault> kinds = new ArrayList<>();
  private final List<Wound> wounds = new ArrayList<>();
  private final Map<Machine, SimDisk.Image> oldDisks = new HashMap<>();
  private int round;
  private long lastMended;

  Mayhem(World world) {
    this.world = world;
    sim = world.sim;
    nodes = sim.machines();
    recorders = new DiskGroup(world.machines(Role.RECORDER, null), "recorder_current");
    groups = List.of(recorders, voters(Side.PRODUCTION), voters(Side.TEST));
    int oneIn = world.pick(List.of(1, 2, 4));
    List.of(Fault.values()).stream().filter(_ -> world.oneIn(oneIn)).forEach(kinds::add);
    kinds.add(world.pick(List.of(Fault.KILL, Fault.POWER_LOSS, Fault.ISOLATE)));
    kinds.add(Fault.PAUSE);
    supervise();
  }

  /** Draws up to {@code most} faults over about that time, until the next {@link #cease}. */
  void spread(int most, Duration time, Supplier<List<Machine>> targets) {
    for (int left = world.random.nextInt(most + 1); left > 0; left--) {
      Duration delay =
          world.oneIn(2)
              ? Duration.ofNanos(world.random.nextLong(time.toNanos() + 1))
              : world.millisBetween(0.2, 1.0 + time.toMillis());
      strikeAfter(delay, targets);
    }
  }

  /** One time in three, a further fault falls while the cluster recovers from this one. */
  void strikeAfter(Duration delay, Supplier<List<Machine>> targets) {
    int drawnIn = round;
    sim.after(
        delay,
        () -> {
          if (round == drawnIn) {
            strike(world.pick(kinds), targets.get());
            if (world.oneIn(3)) {
              strikeAfter(world.millisBetween(1, 3000), targets);
            }
          }
        });
  }

  /** Ends a fault early, so that a node that was given up wakes while work is under way. */
  void mendOneNow() {
    if (!wounds.isEmpty()) {
      Wound wound = world.pick(wounds);
      world.tell("early end of a fault of " + wound.victim);
      sim.after(Duration.ZERO, wound::heal);
    }
  }

  /** Drops the faults that have not struck yet. Those under way last their time. */
  void cease() {
    round++;
    world.onRequest = () -> {};
  }

  /** Since when no fault has been under way, on the world's clock. */
  long calmSince() {
    return wounds.isEmpty() ? lastMended : Long.MAX_VALUE;
  }

  /** Lets every fault end, and demands that every node comes back by itself. */
  void settle() {
    cease();
    sim.runUntil(wounds::isEmpty, Duration.ofMinutes(10));
    sim.runUntil(
        () ->
            nodes.stream().allMatch(Machine::isReady)
                && groups.stream().allMatch(DiskGroup::isCaughtUp),
        Duration.ofMinutes(1));
  }

  private DiskGroup voters(Side side) {
    return new DiskGroup(world.machines(Role.STORE, side).subList(0, 3), "store_trusted");
  }

  /** As systemd would, starts nodes that stopped themselves. */
  private void supervise() {
    for (Machine node : nodes) {
      if (!node.isUp() && !isWounded(node)) {
        world.tell(node + " had stopped itself");
        node.start();
        lastMended = world.now();
      }
    }
    sim.after(Duration.ofSeconds(1), this::supervise);
  }

  private void strike(Fault fault, List<Machine> targets) {
    Machine victim = world.pick(targets);
    Duration length = length();
    world.tell(fault + " of " + victim + " for " + length);
    world.count("fault " + fault);
    Machine copied = world.pick(targets);
    oldDisks.put(copied, copied.disk().save());
    switch (fault) {
      case KILL -> victim.kill();
      case POWER_LOSS -> victim.losePower();
      case PAUSE -> victim.pause();
      case STALLED_LOOP -> victim.stallOneLoop();
      case ISOLATE -> sim.network().isolate(victim);
      case ONE_WAY -> cutOneWay(victim);
      case RESET_LINKS -> sim.network().resetLinks(victim);
      case FULL_DISK -> victim.disk().setFull(true);
      case SLOW_DISK -> victim.disk().setDelay(world.millisBetween(1, 1000));
      case FLIPPED_BYTE, OLD_DISK, EMPTY_DISK -> spoilDisk(fault, victim);
      case CLOCK_JUMP -> victim.jumpClock(jump());
      case CROWDED -> victim.crowdFor(4 + (int) length.toSeconds());
      case NO_GATEWAYS -> cutFromGateways(victim);
      case SPLIT -> split(targets, length);
      case BLACKOUT -> targets.forEach(machine -> blackOut(machine, length));
    }
    mendAfter(length, victim);
  }

  Duration jump() {
    return world.millisBetween(1, 200_000_000).multipliedBy(world.oneIn(2) ? 1 : -1);
  }

  /** Most faults are brief, and a few outlast every timeout. */
  private Duration length() {
    if (world.oneIn(150)) {
      return world.millisBetween(45_000, 200_000);
    }
    return world.oneIn(8) ? world.millisBetween(3000, 45_000) : world.millisBetween(10, 5000);
  }

  private void blackOut(Machine machine, Duration length) {
    machine.losePower();
    mendAfter(length.plus(world.millisBetween(1, 1000)), machine);
  }

  private void split(List<Machine> targets, Duration length) {
    List<Machine> side = targets.stream().filter(_ -> world.oneIn(2)).toList();
    sim.network().partition(side, targets.stream().filter(it -> !side.contains(it)).toList());
    side.forEach(machine -> mendAfter(length, machine));
  }

  private void cutFromGateways(Machine victim) {
    for (Side side : Side.values()) {
      var gateways = new ArrayList<>(world.machines(Role.GATEWAY, side));
      gateways.remove(victim);
      sim.network().partition(List.of(victim), gateways);
    }
  }

  private void cutOneWay(Machine victim) {
    boolean deaf = world.oneIn(2);
    int oneIn = world.pick(List.of(1, 2));
    for (Machine other : sim.machines()) {
      if (world.oneIn(oneIn)) {
        sim.network().cutOneWay(deaf ? other : victim, deaf ? victim : other);
      }
    }
  }

  private void spoilDisk(Fault fault, Machine victim) {
    for (DiskGroup group : groups) {
      if (group.members.contains(victim)) {
        if (!group.maySpoil(victim)) {
          world.tell("withheld: another disk of its group is still wrong");
          world.count("disk faults withheld");
          return;
        }
        group.spoil(victim, fault == Fault.FLIPPED_BYTE);
      }
    }
    if (fault == Fault.FLIPPED_BYTE) {
      victim.disk().flipWrittenBytes();
      if (world.oneIn(2)) {
        victim.kill();
      }
    } else if (fault == Fault.OLD_DISK && oldDisks.containsKey(victim)) {
      victim.disk().putBack(oldDisks.get(victim));
    } else {
      victim.disk().wipe();
    }
  }

  private void mendAfter(Duration length, Machine victim) {
    var wound = new Wound(victim);
    wounds.add(wound);
    sim.after(length, wound::heal);
  }

  private boolean isWounded(Machine machine) {
    return wounds.stream().anyMatch(wound -> wound.victim.equals(machine));
  }

  /** A command's machine has its power back, but nothing starts the command again. */
  private void mend(Machine victim) {
    boolean wasUp = victim.isUp();
    victim.mend();
    if (!wasUp && !nodes.contains(victim)) {
      victim.kill();
    }
  }

  /** A fault under way. A machine is mended when its last one ends. */
  private final class Wound {
    final Machine victim;

    Wound(Machine victim) {
      this.victim = victim;
    }

    void heal() {
      if (wounds.remove(this)) {
        lastMended = world.now();
        if (!isWounded(victim)) {
          mend(victim);
        }
      }
    }
  }
}
