package reprise.vault;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import reprise.sim.Machine;
import reprise.sim.SimDisk;
import reprise.sim.Simulation;

/** Draws overlapping faults for recorders. One recorder, the victim, also loses data. */
public final class RecorderFaults {

  private final Simulation sim;
  private final RandomGenerator random;
  private final List<Machine> targets;
  public final Machine victim;
  private SimDisk.Image old;

  private boolean stopped;

  /** With {@code onlyOne}, the other two recorders are left alone. */
  public RecorderFaults(SimVault vault, boolean onlyOne) {

    sim = vault.sim;
    random = sim.random();
    victim = vault.recorder(random.nextInt(3));
    targets = onlyOne ? List.of(victim) : vault.recorders;
    old = victim.disk().save();
    next(random.nextInt(100, 3000));
  }

  public void stop() {
    stopped = true;
  }

  private void next(int meanMillis) {
    sim.after(
        Duration.ofMillis(random.nextInt(2 * meanMillis)),
        () -> {
          if (!stopped) {
            strike(targets.get(random.nextInt(targets.size())));
            next(meanMillis);
          }
        });
  }

  private void strike(Machine target) {
    Machine other = sim.machines().get(random.nextInt(sim.machines().size()));
    switch (random.nextInt(14)) {
      case 0 -> target.killFor(length());
      case 1 -> target.losePowerFor(length());
      case 2 -> target.pauseFor(length());
      case 3 -> during(() -> sim.network().isolate(target), () -> sim.network().heal(target));
      case 4 ->
          during(() -> sim.network().cutOneWay(target, other), () -> sim.network().heal(target));
      case 5 ->
          during(() -> sim.network().cutOneWay(other, target), () -> sim.network().heal(target));
      case 6 -> during(() -> target.disk().setFull(true), () -> target.disk().setFull(false));
      case 7 ->
          during(
              () -> target.disk().setDelay(Duration.ofMillis(random.nextInt(1, 500))),
              () -> target.disk().setDelay(Duration.ZERO));
      case 8 -> {
        sim.network().resetLinks(target);
        target.jumpClock(Duration.ofHours(random.nextInt(-5, 5)));
      }
      case 9 -> victim.disk().flipByte(_ -> true);
      case 10 -> during(victim.disk()::wipe, victim::start);
      case 11 -> old = victim.disk().save();
      case 12 -> during(() -> victim.disk().putBack(old), victim::start);
      default ->
          during(() -> targets.forEach(Machine::losePower), () -> targets.forEach(Machine::start));
    }
  }

  private void during(Runnable fault, Runnable end) {
    fault.run();
    sim.after(length(), end);
  }

  /** Most faults are brief, and some outlast every timeout. */
  private Duration length() {
    int longest = List.of(20, 500, 3000, 25_000).get(random.nextInt(4));
    return Duration.ofMillis(random.nextInt(longest));
  }
}
