package reprise.postgres.result;

import java.nio.ByteBuffer;
import reprise.model.ByteWriter;
import reprise.model.Hashes;

/**
 * A result's rows in their order: four bytes of each row's hash, up to a limit, and then one hash
 * of all the rest.
 */
public final class RowOrder {
  public static final int MAX_LISTED = 1 << 16;
  public static final byte[] NONE = {};

  private final ByteWriter listed = new ByteWriter(0);
  private long rows;
  private long rest;

  void add(long hash) {
    if (rows++ < MAX_LISTED) {
      listed.int32((int) hash);
    } else {
      rest = Hashes.of(rest, hash);
    }
  }

  byte[] toArray() {
    return rows <= MAX_LISTED
        ? listed.toArray()
        : new ByteWriter().raw(listed.toArray()).int64(rest).toArray();
  }

  /** A hash of some rows that ignores their order, if they are all listed. */
  public static long sum(byte[] order, long from, long to) {
    ByteBuffer hashes = ByteBuffer.wrap(order);
    long sum = 0;
    for (long row = from; row < to; row++) {
      sum += hashes.getInt((int) row * Integer.BYTES);
    }
    return sum;
  }

  /** The hash of the rows that are not listed. */
  public static long rest(byte[] order) {
    int listed = MAX_LISTED * Integer.BYTES;
    return order.length > listed ? ByteBuffer.wrap(order).getLong(listed) : 0;
  }
}
