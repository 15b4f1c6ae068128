package reprise.model;

/**
 * Places a table's rows on a 64-bit line, for {@link Touch}. Equal keys must get equal positions.
 * Unequal keys may collide, which only adds an edge.
 *
 * <p>A key's <em>head</em> is its first column: the value itself for an integer, so that ranges
 * stay ranges, and otherwise a hash of its canonical form. A one-column key sits at its head.
 */
public final class KeyLine {
  private static final int TAIL_BITS = 24;
  private static final long TAIL_MASK = (1L << TAIL_BITS) - 1;

  private KeyLine() {}

  /** The position of a key with several columns, given a hash of those after the first. */
  public static long composite(long head, long tailHash) {
    return head << TAIL_BITS | (tailHash & TAIL_MASK);
  }

  /** A read of every row whose head lies between the bounds, both included. */
  public static Touch heads(String table, boolean compositeKey, long low, long high) {
    if (!compositeKey) {
      return new Touch(Touch.Mode.READ, table, low, high);
    }
    return low == high || (keepsOrder(low) && keepsOrder(high))
        ? new Touch(Touch.Mode.READ, table, composite(low, 0), composite(high, TAIL_MASK))
        : Touch.wholeTable(Touch.Mode.READ, table);
  }

  private static boolean keepsOrder(long head) {
    return head << TAIL_BITS >> TAIL_BITS == head;
  }
}
