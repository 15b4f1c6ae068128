package reprise.store.consensus;

import java.util.random.RandomGenerator;

/**
 * A term's high bits are its era. An election that takes all three votes may follow a fresh start
 * or a restore of all disks, so it begins a random era, and no two histories share a term.
 */
final class Eras {
  private static final int ELECTION_BITS = 20;
  private static final long LONGEST_STEP = 1 << 24;

  private Eras() {}

  static long of(long term) {
    return term >>> ELECTION_BITS;
  }

  /** The low bits go on counting from era to era. */
  static long elections(long term) {
    return term - (of(term) << ELECTION_BITS);
  }

  static long inNewEra(long term, RandomGenerator random) {
    return term + ((1 + random.nextLong(LONGEST_STEP)) << ELECTION_BITS);
  }
}
