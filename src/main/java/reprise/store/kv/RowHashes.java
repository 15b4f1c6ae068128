package reprise.store.kv;

import reprise.model.ByteWriter;
import reprise.model.Hashes;

/** The hashes that digests and write-set hashes add up, for rows outside the store. */
public final class RowHashes {
  private final ByteWriter scratch = new ByteWriter();

  /** What a row adds to its table's digest. It must be what {@link Leaf#digest} adds. */
  public long ofRow(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
    scratch.truncate(0);
    scratch.int32(Integer.reverseBytes(keyLength));
    scratch.raw(bytes, keyAt, keyLength).raw(bytes, valueAt, valueLength);
    return Hashes.of(scratch.array(), 0, scratch.size());
  }

  /** What a key adds to a write-set hash, as does the hash of its table's name. */
  public static long ofKey(long table, byte[] bytes, int keyAt, int keyLength) {
    return Hashes.of(table, Hashes.of(bytes, keyAt, keyLength));
  }

  /** The part of a sum of hashes that a capture keeps. */
  public static int brief(long sum) {
    return (int) (sum >>> 32);
  }
}
