package reprise.store.consensus;

import java.time.Duration;

/**
 * When a follower gives its leader up, and the times that must fit with that. Safety rests only on
 * {@link #LEASE} and {@link #PROMISE}. All else counts ticks of the node's own loop, so that a
 * stall of its own is not blamed on the leader. See journal/sequencer-failover.md.
 */
final class Timeouts {
  static final Duration TICK = Duration.ofMillis(25);
  static final int TICKS_PER_HEARTBEAT = 2;

  /** For this long after hearing from a leader, a voter helps to elect no other. */
  static final Duration PROMISE = Duration.ofMillis(300);

  /** Shorter than the promise, with slack for clocks that run at different rates. */
  static final Duration LEASE = PROMISE.multipliedBy(4).dividedBy(5);

  /** By then the other follower's promise has ended too. */
  private static final int SHORTEST = ticks(PROMISE) + TICKS_PER_HEARTBEAT;

  static final int LONGEST = ticks(Duration.ofMillis(950));

  /** A silence counts half as much after about 5 s. */
  private static final double FADING = 0.9965;

  private final int shortest;
  private int silence;

  /** The longest recent silence after which a leader spoke again. A cold JVM stalls often. */
  private double usualSilence = LONGEST / 2.0;

  Timeouts(boolean eager) {
    shortest = eager ? SHORTEST : LONGEST;
  }

  static int ticks(Duration time) {
    return (int) time.dividedBy(TICK);
  }

  void tick() {
    silence++;
    usualSilence *= FADING;
  }

  /** A leader spoke. {@code again} says that it is the one that spoke last. */
  void heard(boolean again) {
    if (again) {
      usualSilence = Math.max(usualSilence, Math.min(silence, LONGEST / 2));
    }
    silence = 0;
  }

  /** True for one tick of a silence, at the first moment when an election could succeed. */
  boolean justOverdue() {
    return silence == SHORTEST;
  }

  /** Twice the usual silence, so that a leader on a crowded machine is not taken for lost. */
  int ticksToSuspect() {
    return Math.clamp((int) (2 * usualSilence), shortest, LONGEST);
  }
}
