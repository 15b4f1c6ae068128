package reprise.store.kv;

import reprise.model.Codec;

/**
 * One try at a restore. A node that wakes from a pause may go on with a try that was given up, so
 * the store turns down every try but the latest that has emptied it.
 *
 * @param seen the store's timestamp as the restore began
 * @param number counts that restore's tries from 0
 */
public record RestoreTry(long seen, int number) {
  public static final Codec<RestoreTry> CODEC =
      new Codec<>(
          (it, out) -> out.varint(it.seen).varint(it.number),
          in -> new RestoreTry(in.varint(), in.smallVarint()));

  private static final int NUMBER_BITS = 12;

  public static RestoreTry first(long seen) {
    return new RestoreTry(seen, 0);
  }

  public RestoreTry next() {
    return new RestoreTry(seen, Math.min(number + 1, (1 << NUMBER_BITS) - 1));
  }

  /** Later tries have higher ranks, and none has 0. */
  long rank() {
    return (seen + 1) << NUMBER_BITS | number;
  }

  /** Whether a try that began before this timestamp can have that rank. */
  static boolean isRank(long rank, long timestamp) {
    return rank >= 0 && rank >> NUMBER_BITS <= timestamp;
  }
}
