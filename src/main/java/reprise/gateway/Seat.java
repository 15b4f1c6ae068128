package reprise.gateway;

/**
 * A number that just one incarnation has in a capture. It is the low bits of that incarnation's
 * session IDs and tie-breaks, which keeps them apart from all others.
 */
public record Seat(int number) {
  static final int BITS = 16;
  public static final int COUNT = 1 << BITS;

  /** A count, with room for any seat in its low bits. */
  public static long unmarked(long count) {
    return count << BITS;
  }

  public long mark(long unmarked) {
    return unmarked | number;
  }
}
