package reprise.postgres.changes.logical;

import java.util.BitSet;
import java.util.function.LongPredicate;

/** A set of transaction IDs, as a bit each from the lowest that it may have. */
public final class Xids implements LongPredicate {
  private final long lowest;
  private final BitSet bits = new BitSet();

  public Xids(long lowest) {
    this.lowest = lowest;
  }

  public void add(long xid) {
    bits.set(Math.toIntExact(xid - lowest));
  }

  public void remove(long xid) {
    if (test(xid)) {
      bits.clear(Math.toIntExact(xid - lowest));
    }
  }

  @Override
  public boolean test(long xid) {
    return xid >= lowest && bits.get(Math.toIntExact(xid - lowest));
  }

  public int count() {
    return bits.cardinality();
  }
}
