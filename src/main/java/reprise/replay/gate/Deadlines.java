package reprise.replay.gate;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Which steps have a successor close behind them in the capture, and so no slack. A gate admits
 * steps long before they run, so it learns this from their edges, and the plan need not store it.
 * All of a gate's loops share one. It never decides what may run, so a wrong answer costs time.
 */
final class Deadlines {
  /** A successor that is further away than this many requests leaves time for a second sync. */
  private static final int NEAR = 256;

  private final AtomicLongArray urgent;

  /** {@code window} is about how many steps the gate holds. */
  Deadlines(int window) {
    urgent = new AtomicLongArray(Integer.highestOneBit(4 * Math.max(1, window)));
  }

  void noteEdge(long from, long to) {
    if (to - from <= NEAR) {
      urgent.setOpaque(slot(from), from);
    }
  }

  boolean isUrgent(long position) {
    return urgent.getOpaque(slot(position)) == position;
  }

  private int slot(long position) {
    return (int) position & (urgent.length() - 1);
  }
}
