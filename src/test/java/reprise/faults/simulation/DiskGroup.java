package reprise.faults.simulation;

import java.util.List;
import reprise.sim.Machine;

/** Three nodes that hold copies of the same data, of which one at a time may have a wrong disk. */
final class DiskGroup {
  final List<Machine> members;
  private final String caughtUpGauge;
  private Machine spoiled;
  private boolean flipped;

  DiskGroup(List<Machine> members, String caughtUpGauge) {
    this.members = members;
    this.caughtUpGauge = caughtUpGauge;
  }

  /** Another's disk is wrong until it has caught up, or for good after a flip, which may hide. */
  boolean maySpoil(Machine member) {
    return spoiled == null || spoiled.equals(member) || (!flipped && isCaughtUp(spoiled));
  }

  void spoil(Machine member, boolean flip) {
    spoiled = member;
    flipped |= flip;
  }

  boolean isCaughtUp() {
    return members.stream().allMatch(this::isCaughtUp);
  }

  private boolean isCaughtUp(Machine member) {
    return member.isReady() && member.metric(caughtUpGauge) == 1;
  }
}
